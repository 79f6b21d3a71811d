#include "fuse/directory_stream.h"

namespace mayfly {

Task<Result<ListingReply>> DirectoryStream::read_entries(uint64_t offset, size_t max_size) {
  if (!cursor_ || offset == 0 || offset < first_offset_) restart_listing();
  ListingReply reply = {offset};
  while (true) {
    for (; first_offset_ < offset && !entries_.empty(); ++first_offset_) entries_.pop_front();
    while (reply.entries.size() < entries_.size()) {
      const DirectoryEntry& entry = entries_[reply.entries.size()];
      const size_t size = get_encoded_size(entry);
      if (size > max_size) co_return reply;
      max_size -= size;
      reply.entries.push_back(entry);
    }
    // The next page may fail, which must not hide the entries of this one.
    const bool has_page_entries = !reply.entries.empty() && cursor_->has_started;
    if (is_at_end_ || has_page_entries) co_return reply;

    CO_ASSIGN_OR_RETURN(auto page, co_await file_system_.read_directory(*cursor_));
    is_at_end_ = page.empty();
    std::ranges::move(page, std::back_inserter(entries_));
  }
}

void DirectoryStream::restart_listing() {
  cursor_ = DirectoryCursor{directory_};
  is_at_end_ = false;
  first_offset_ = 0;
  entries_ = {{".", directory_, FileType::kDirectory}, {"..", parent_, FileType::kDirectory}};
}

}  // namespace mayfly
