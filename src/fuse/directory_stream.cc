#include "fuse/directory_stream.h"

#include "base/codec.h"
#include "fuse/listing_offset.h"

namespace mayfly {

Task<Result<ListingReply>> DirectoryStream::read_entries(uint64_t offset, size_t max_size) {
  const FileId directory = get_directory();
  std::vector<DirectoryEntry> entries;
  if (retained_.empty() || offset == 0 ||
      get_listing_index(offset) < get_listing_index(first_offset_)) {
    cursor_ = {directory};
    first_offset_ = 0;
    entries = {{".", directory, FileType::kDirectory}, {"..", parent_, FileType::kDirectory}};
  } else {
    entries = Decoder(retained_).read_value<std::vector<DirectoryEntry>>();
  }
  const bool has_spare_memory = charge_.get_memory().has_spare_space(max_size);
  cursor_.max_bytes = has_spare_memory ? max_size : std::min(max_size, kSmallReplyBytes);
  const Status status = co_await seek_entries(entries, offset);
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
    std::ranges::move(next_entries, std::back_inserter(entries));
  }
}

void DirectoryStream::retain_entries(const std::vector<DirectoryEntry>& entries) {
  retained_ = encode(entries).bytes;
  retained_.shrink_to_fit();
  uint64_t bytes = retained_.size();
  for (const ListingRange& range : cursor_.remaining) {
    bytes += range.shards.capacity() * sizeof(ShardId) + range.last_name.capacity();
  }
  charge_.set_bytes(kMinChargeBytes - kSmallReplyBytes + std::max(bytes, kSmallReplyBytes));
}

}  // namespace mayfly
