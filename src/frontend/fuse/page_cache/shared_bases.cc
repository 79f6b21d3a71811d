#include "frontend/fuse/page_cache/shared_bases.h"

#include "base/condition.h"

namespace mayfly {
namespace {

/// The number of copies that are charged or freed at once.
constexpr size_t kStepCount = 256;
constexpr Duration kPollInterval = 100ms;

uint64_t get_charged_bytes(size_t copy_count) {
  constexpr size_t kBaseOverheadBytes = 128;
  return copy_count * (get_page_size() + kBaseOverheadBytes);
}

}  // namespace

void SharedBases::add_file(FileId file) {
  removed_files_.erase(file);  // A checksum identifies the copies that are still valid.
  files_.insert(file);
}

void SharedBases::remove_file(FileId file) {
  if (files_.erase(file) > 0 && !bases_.empty()) removed_files_.insert(file);
}

void SharedBases::update_base(FileId file, uint64_t offset, uint64_t checksum, PageView contents) {
  const Key key = {file, offset};
  if (bases_.size() >= capacity_ && !bases_.contains(key) && !try_grow()) {
    if (bases_.empty()) return;
    bases_.erase(Key(order_.front().key));
  }
  Base& base = bases_[key];
  base.key = key;
  base.checksum = checksum;
  base.contents.assign(contents.begin(), contents.end());
  base.unlink();
  order_.push_back(base);
}

const Page* SharedBases::find_base(FileId file, uint64_t offset, uint64_t checksum) const {
  const auto base = bases_.find({file, offset});
  return base != bases_.end() && base->second.checksum == checksum ? &base->second.contents
                                                                   : nullptr;
}

bool SharedBases::try_grow() {
  if (!charge_ || !may_grow_) return false;
  may_grow_ = charge_->get_memory().has_space(get_charged_bytes(capacity_ + 2 * kStepCount));
  if (may_grow_) set_capacity(capacity_ + kStepCount);
  if (!std::exchange(is_polling_, true)) executor_.spawn(return_memory());
  return may_grow_;
}

void SharedBases::set_capacity(size_t count) {
  capacity_ = count;
  charge_->set_bytes(get_charged_bytes(count));
}

/// Frees up to `kStepCount` copies, and returns whether further ones may be left.
bool SharedBases::remove_excess_bases() {
  size_t count = 0;
  for (; count < kStepCount && !removed_files_.empty(); ++count) {
    const auto base = bases_.lower_bound({*removed_files_.begin(), 0});
    if (base != bases_.end() && base->first.first == *removed_files_.begin()) {
      bases_.erase(base);
    } else {
      removed_files_.erase(removed_files_.begin());
    }
  }
  if (count == 0 && !charge_->get_memory().has_space(get_charged_bytes(capacity_))) {
    for (; count < kStepCount && !bases_.empty(); ++count) bases_.erase(Key(order_.front().key));
  }
  if (count > 0) set_capacity(bases_.size());
  return count > 0;
}

/// The store and the node's other clients have precedence.
Task<> SharedBases::return_memory() {
  do {
    co_await sleep_for(kPollInterval);
    while (remove_excess_bases()) co_await sleep_for(10us);
    may_grow_ = true;
  } while (!bases_.empty());
  set_capacity(0);
  is_polling_ = false;
}

}  // namespace mayfly
