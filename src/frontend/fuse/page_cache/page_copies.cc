#include "frontend/fuse/page_cache/page_copies.h"

namespace mayfly {

void PageCopies::add_copy(FileId file, uint64_t checksum, PageView contents) {
  Copy& copy = copies_[checksum];
  copy.checksum = checksum;
  if (copy.contents.empty()) copy.contents.assign(contents.begin(), contents.end());
  if (copy.owner && get_copy_count(*copy.owner) < get_copy_count(file)) file = *copy.owner;
  uncharge_copy(copy);
  charge_copy(copy, file);
}

const Page* PageCopies::find_contents(uint64_t checksum) const {
  const auto copy = copies_.find(checksum);
  return copy == copies_.end() ? nullptr : &copy->second.contents;
}

void PageCopies::release_file(FileId file) {
  while (owners_.contains(file)) {
    Copy& copy = owners_.at(file).order.front();
    uncharge_copy(copy);
    released_order_.push_back(copy);
  }
}

void PageCopies::evict_copy() {
  Copy& copy = released_order_.empty() ? owners_.at(owners_by_count_.rbegin()->second).order.front()
                                       : released_order_.front();
  uncharge_copy(copy);
  copies_.erase(uint64_t{copy.checksum});
}

size_t PageCopies::get_copy_count(FileId file) const {
  const auto owner = owners_.find(file);
  return owner == owners_.end() ? 0 : owner->second.copy_count;
}

void PageCopies::charge_copy(Copy& copy, FileId file) {
  Owner& owner = owners_[file];
  owners_by_count_.erase({owner.copy_count, file});
  owners_by_count_.insert({++owner.copy_count, file});
  owner.order.push_back(copy);
  copy.owner = file;
}

void PageCopies::uncharge_copy(Copy& copy) {
  copy.unlink();
  const std::optional<FileId> file = std::exchange(copy.owner, std::nullopt);
  if (!file) return;
  size_t& copy_count = owners_.at(*file).copy_count;
  owners_by_count_.erase({copy_count, *file});
  if (--copy_count > 0) {
    owners_by_count_.insert({copy_count, *file});
  } else {
    owners_.erase(*file);
  }
}

}  // namespace mayfly
