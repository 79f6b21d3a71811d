#include "frontend/s3/key_listing.h"

#include "base/task_group.h"
#include "frontend/s3/context.h"
#include "frontend/s3/key_tree.h"
#include "frontend/s3/key_walker.h"

namespace mayfly::s3 {
namespace {

/// Returns the lowest string that follows all that start with `prefix`, whose last byte is UTF-8.
std::string get_successor(std::string prefix) {
  prefix.back() = static_cast<char>(prefix.back() + 1);
  return prefix;
}

/// Returns up to `count` entries that may each yield a line of the listing.
Task<Result<std::vector<WalkedEntry>>> read_candidates(KeyWalker& walker, const KeyQuery& query,
                                                       size_t count) {
  std::vector<WalkedEntry> candidates;
  for (uint64_t key_bytes = 0; candidates.size() < count && key_bytes < query.max_key_bytes;) {
    CO_ASSIGN_OR_RETURN(auto walked, co_await walker.read_next_entry(count - candidates.size()));
    if (!walked) break;
    const std::optional<std::string> common_prefix = query.find_common_prefix(walked->key);
    if (walked->entry.type == FileType::kDirectory) {
      if (common_prefix != walked->key) CO_RETURN_IF_ERROR(walker.enter_directory(*walked));
    } else if (common_prefix) {
      walker.skip_to_key(get_successor(*common_prefix));
    }
    key_bytes += walked->key.size();
    candidates.push_back(*std::move(walked));
  }
  co_return candidates;
}

/// Sets `line` unless `candidate` has been deleted or is a directory that counts as absent.
Task<Status> resolve_candidate(FileSystem& file_system, const KeyQuery& query,
                               const WalkedEntry& candidate, std::optional<ListedKey>& line) {
  const auto& [key, parent, entry] = candidate;
  const std::optional<std::string> common_prefix = query.find_common_prefix(key);
  if (common_prefix && entry.type == FileType::kRegular) {
    line = {*common_prefix};
  } else if (common_prefix == key) {
    CO_ASSIGN_OR_RETURN(const bool has_object, co_await contains_object(file_system, entry.id));
    if (has_object) line = {key};
  } else {
    Result<Object> object = co_await find_listed_object(file_system, parent, entry);
    if (!object) co_return object.get_code() == kNoSuchKey ? Status() : object.get_error();
    object->metadata.headers = HeaderList();
    line = common_prefix ? ListedKey{*common_prefix} : ListedKey{key, *std::move(object)};
  }
  co_return {};
}

}  // namespace

std::optional<std::string> KeyQuery::find_common_prefix(const std::string& key) const {
  const size_t index = delimiter.empty() ? std::string::npos : key.find(delimiter, prefix.size());
  if (index == std::string::npos) return std::nullopt;
  return key.substr(0, index + delimiter.size());
}

Task<Result<KeyPage>> list_keys(FileSystem& file_system, FileId bucket, const KeyQuery& query) {
  KeyPage page;
  const Result<EntryName> start = co_await find_entry(file_system, bucket, query.prefix);
  if (start.get_code() == kNoSuchKey || query.max_count == 0) co_return page;
  CO_RETURN_IF_ERROR(start);
  KeyWalker walker(file_system, start->directory, query.prefix);
  walker.skip_to_key(query.after_key + '\0');
  if (query.after_key.starts_with(query.prefix)) {
    const std::optional<std::string> listed_prefix = query.find_common_prefix(query.after_key);
    if (listed_prefix) walker.skip_to_key(get_successor(*listed_prefix));
  }

  uint64_t key_bytes = 0;
  while (true) {
    // One key beyond the page proves that it is truncated.
    const size_t missing_count = query.max_count + 1 - page.keys.size();
    CO_ASSIGN_OR_RETURN(const std::vector<WalkedEntry> candidates,
                        co_await read_candidates(walker, query, missing_count));
    if (candidates.empty()) co_return page;
    std::vector<std::optional<ListedKey>> lines(candidates.size());
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(lines.size(), kLookupConcurrency, [&](size_t index) {
          return resolve_candidate(file_system, query, candidates[index], lines[index]);
        }));
    for (std::optional<ListedKey>& line : lines) {
      if (!line || (!page.keys.empty() && page.keys.back().key == line->key)) continue;
      page.is_truncated = page.keys.size() == query.max_count || key_bytes >= query.max_key_bytes;
      if (page.is_truncated) co_return page;
      key_bytes += line->key.size();
      page.keys.push_back(*std::move(line));
    }
  }
}

}  // namespace mayfly::s3
