#include "frontend/s3/key_walker.h"

#include "frontend/s3/key_tree.h"
#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

/// All levels together read ahead this far, and then by the minimum each.
constexpr size_t kMaxBufferedEntries = 2048;
constexpr size_t kMinEntriesPerRead = 8;

}  // namespace

KeyWalker::KeyWalker(FileSystem& file_system, FileId directory, std::string prefix)
    : file_system_(file_system), prefix_(std::move(prefix)), lowest_key_(prefix_) {
  const size_t last_slash = prefix_.rfind('/');
  if (last_slash == std::string::npos) {
    levels_.push_back({directory});
    return;
  }
  // The directory itself can be a marker, so it is the only entry of an artificial parent.
  const DirectoryEntry entry{prefix_.substr(0, last_slash), directory, FileType::kDirectory};
  levels_.push_back({.resume_after = std::nullopt, .entries = {entry}});
}

void KeyWalker::skip_to_key(std::string key) {
  if (key > lowest_key_) lowest_key_ = std::move(key);
}

Status KeyWalker::enter_directory(const WalkedEntry& directory) {
  if (directory.key.size() > kMaxReadableKeyLength) {
    return make_error(kKeyTooLongError, "the path of directory '{}' exceeds {} bytes",
                      directory.key, kMaxReadableKeyLength);
  }
  levels_.push_back({directory.entry.id, directory.key});
  return {};
}

Task<Result<std::optional<WalkedEntry>>> KeyWalker::read_next_entry(size_t expected_count) {
  while (!levels_.empty() && lowest_key_.starts_with(prefix_)) {
    Level& level = levels_.back();
    CO_ASSIGN_OR_RETURN(auto entry, co_await take_entry(level, expected_count));
    if (!entry) {
      levels_.pop_back();
      continue;
    }
    const bool is_directory = entry->type == FileType::kDirectory;
    WalkedEntry walked{level.key + entry->name + (is_directory ? "/" : ""), level.directory,
                       *std::move(entry)};
    if (walked.key >= lowest_key_) {
      if (walked.key.starts_with(prefix_)) co_return walked;
      levels_.clear();
    } else if (is_directory && lowest_key_.starts_with(walked.key)) {
      CO_RETURN_IF_ERROR(enter_directory(walked));
    }
  }
  co_return std::nullopt;
}

/// Returns the level's entry with the lowest key.
Task<Result<std::optional<DirectoryEntry>>> KeyWalker::take_entry(Level& level,
                                                                  size_t expected_count) {
  if (lowest_key_ > level.key && !lowest_key_.starts_with(level.key)) co_return std::nullopt;
  auto& [directory, key, resume_after, entries, deferred] = level;
  while (true) {
    while (entries.empty() && resume_after) {
      CO_RETURN_IF_ERROR(co_await read_entries(level, expected_count));
    }
    if (!deferred.empty() && (entries.empty() || deferred.back().name + '/' < entries[0].name)) {
      DirectoryEntry entry = std::move(deferred.back());
      deferred.pop_back();
      co_return entry;
    }
    if (entries.empty()) co_return std::nullopt;
    DirectoryEntry entry = std::move(entries.front());
    entries.pop_front();
    if (entry.type == FileType::kRegular) co_return entry;
    if (entry.type == FileType::kDirectory) deferred.push_back(std::move(entry));
  }
}

Task<Status> KeyWalker::read_entries(Level& level, size_t expected_count) {
  if (lowest_key_.starts_with(level.key)) {
    const std::string_view name =
        split_pair(std::string_view(lowest_key_).substr(level.key.size()), '/').first;
    if (name > *level.resume_after) co_return co_await seek_name(level, name);
  }
  size_t allowance = kMaxBufferedEntries;
  for (const Level& other : levels_) allowance -= std::min(allowance, other.entries.size());
  const size_t count = std::max(std::min(expected_count, allowance), kMinEntriesPerRead);
  auto page =
      co_await file_system_.read_sorted_entries(level.directory, *level.resume_after, count);
  if (page.get_code() == ESTALE) page = DirectoryPage{};  // The directory has been removed.
  CO_RETURN_IF_ERROR(page);
  std::ranges::move(page->entries, std::back_inserter(level.entries));
  level.resume_after = std::move(page->resume_after);
  co_return {};
}

/// Continues after `name`, and looks up those of the skipped names whose keys can still follow it.
Task<Status> KeyWalker::seek_name(Level& level, std::string_view name) {
  for (size_t length = 1; length <= std::min(name.size(), kMaxNameLength); ++length) {
    if (length < name.size() && static_cast<uint8_t>(name[length]) > '/') continue;
    const std::string skipped(name.substr(0, length));
    if (skipped <= *level.resume_after || !check_name(skipped)) continue;
    const Result<Attributes> found = co_await file_system_.look_up(level.directory, skipped);
    if (found.get_code() == ENOENT) continue;
    CO_RETURN_IF_ERROR(found);
    level.entries.push_back({skipped, found->id, found->type});
  }
  level.resume_after = name;
  co_return {};
}

}  // namespace mayfly::s3
