#include "frontend/fuse/operations/directory_stream.h"

#include "base/codec.h"
#include "frontend/fuse/operations/listing_offset.h"

namespace mayfly {

Task<Result<ListingReply>> DirectoryStream::read_entries(uint64_t offset, size_t max_size) {
  std::vector<DirectoryEntry> entries;
  if (retained_.empty() || offset == 0 ||
      get_listing_index(offset) < get_listing_index(first_offset_)) {
    entries = restart_listing(0, {});
  } else {
    entries = Decoder(retained_).read_value<std::vector<DirectoryEntry>>();
  }
  const bool has_spare_memory = charge_.get_memory().has_spare_space(max_size);
  cursor_.max_bytes = has_spare_memory ? max_size : std::min(max_size, kSmallReplyBytes);
  Status status = co_await seek_entries(entries, offset);
  if (status && first_offset_ != offset) {
    if (auto preceding_names = find_preceding_names(offset)) {
      const auto max_bytes = cursor_.max_bytes;
      entries = restart_listing(offset, *std::move(preceding_names));
      cursor_.max_bytes = max_bytes;
      status = co_await seek_entries(entries, offset);
    }
  }
  record_names(entries);
  retain_entries(entries);
  CO_RETURN_IF_ERROR(status);
  // Other entries precede the index by now, so the listing would skip or repeat some.
  if (first_offset_ != offset) co_return Error{EINVAL};

  const auto exceeds_size = [&, size = size_t{0}](const DirectoryEntry& entry) mutable {
    return (size += get_encoded_size(entry)) > max_size;
  };
  entries.erase(std::ranges::find_if(entries, exceeds_size), entries.end());
  co_return ListingReply{offset, std::move(entries)};
}

std::vector<DirectoryEntry> DirectoryStream::restart_listing(
    uint64_t offset, absl::flat_hash_set<uint64_t> omitted_names) {
  const FileId directory = get_directory();
  cursor_ = {.directory = directory, .is_from_program = true};
  first_offset_ = offset;
  omitted_names_ = std::move(omitted_names);
  std::vector<DirectoryEntry> entries = {{".", directory, FileType::kDirectory},
                                         {"..", parent_, FileType::kDirectory}};
  erase_omitted_entries(entries);
  return entries;
}

void DirectoryStream::erase_omitted_entries(std::vector<DirectoryEntry>& entries) const {
  std::erase_if(entries, [&](const DirectoryEntry& entry) {
    return omitted_names_.contains(hash_entry_name(entry.name));
  });
}

void DirectoryStream::record_names(const std::vector<DirectoryEntry>& entries) {
  uint64_t offset = first_offset_;
  for (const DirectoryEntry& entry : entries) {
    offset = advance_listing_offset(offset, entry.name);
    name_history_.emplace(offset, hash_entry_name(entry.name));
  }
  // The table's next growth needs twice its size.
  if (!charge_.get_memory().has_spare_space(2 * count_history_bytes()))
    name_history_ = decltype(name_history_)();
}

std::optional<absl::flat_hash_set<uint64_t>> DirectoryStream::find_preceding_names(
    uint64_t offset) const {
  absl::flat_hash_set<uint64_t> names;
  while (offset != 0) {
    const auto found = name_history_.find(offset);
    if (found == name_history_.end()) return std::nullopt;
    names.insert(found->second);
    offset = get_previous_listing_offset(offset, found->second);
  }
  return names;
}

uint64_t DirectoryStream::count_history_bytes() const {
  // Each slot has one control byte.
  return name_history_.capacity() * (2 * sizeof(uint64_t) + 1) +
         omitted_names_.capacity() * (sizeof(uint64_t) + 1);
}

Task<Status> DirectoryStream::seek_entries(std::vector<DirectoryEntry>& entries, uint64_t offset) {
  while (true) {
    auto entry = entries.begin();
    for (; entry != entries.end() && get_listing_index(first_offset_) < get_listing_index(offset);
         ++entry) {
      first_offset_ = advance_listing_offset(first_offset_, entry->name);
    }
    entries.erase(entries.begin(), entry);
    // The next call may fail, which must not hide the entries of the previous one.
    if (!entries.empty() && cursor_.has_started) co_return {};
    CO_ASSIGN_OR_RETURN(auto next_entries, co_await file_system_.read_directory(cursor_));
    if (next_entries.empty()) co_return {};
    erase_omitted_entries(next_entries);
    std::ranges::move(next_entries, std::back_inserter(entries));
  }
}

void DirectoryStream::retain_entries(const std::vector<DirectoryEntry>& entries) {
  retained_ = encode(entries).bytes;
  retained_.shrink_to_fit();
  uint64_t bytes = retained_.size() + count_history_bytes();
  for (const ListingRange& range : cursor_.remaining) {
    bytes += range.shards.capacity() * sizeof(ShardId) + range.last_name.capacity();
  }
  charge_.set_bytes(kMinChargeBytes - kSmallReplyBytes + std::max(bytes, kSmallReplyBytes));
}

}  // namespace mayfly
