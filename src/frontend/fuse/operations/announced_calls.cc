#include "frontend/fuse/operations/announced_calls.h"

namespace mayfly {

void AnnouncedCalls::add_create(pid_t thread, uint64_t handle, std::string name, bool is_probe) {
  calls_[thread] = {.handle = handle, .created_name = std::move(name), .is_probe = is_probe};
}

void AnnouncedCalls::add_removal(pid_t thread, uint64_t handle, Removal removal) {
  calls_[thread] = {.handle = handle, .removal = std::move(removal)};
}

void AnnouncedCalls::remove_handle(uint64_t handle) {
  absl::erase_if(calls_, [handle](const auto& row) { return row.second.handle == handle; });
}

bool AnnouncedCalls::skips_lookup(pid_t thread, const EntryName& name) {
  if (calls_.empty()) return false;
  for (auto& [other, call] : calls_) {
    if (other != thread && call.removal && call.removal->name == name)
      call.removal->is_contended = true;
  }
  const auto call = calls_.find(thread);
  if (call == calls_.end() || call->second.created_name != name.name) return false;
  call->second.created_name.clear();
  // ENOENT would make the kernel drop its entry, which open files may still use.
  return !may_be_cached(name);
}

bool AnnouncedCalls::is_probing(pid_t thread) const {
  const auto call = calls_.find(thread);
  return call != calls_.end() && call->second.is_probe;
}

auto AnnouncedCalls::find_removal(pid_t thread) const -> const Removal* {
  const auto call = calls_.find(thread);
  return call != calls_.end() && call->second.removal ? &*call->second.removal : nullptr;
}

}  // namespace mayfly
