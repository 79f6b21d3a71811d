#include "frontend/fuse/operations/announced_calls.h"

namespace mayfly {
namespace {

/// A deferral costs three further requests of the kernel. It is chosen if the creates that wait for
/// the lock would take this long together.
constexpr Duration kMinDeferralGain = 1ms;
constexpr int kDurationWeightDivisor = 8;

uint64_t hash_announced_name(const EntryName& name) {
  return absl::HashOf(name.directory, name.name);
}

}  // namespace

bool AnnouncedCalls::needs_exact_events(const EntryName& name) const {
  const uint64_t hash = hash_announced_name(name);
  return has_watcher_ || contended_names_[hash % contended_names_.size()] == hash;
}

void AnnouncedCalls::add_create(pid_t thread, uint64_t handle, std::string name,
                                AnnouncedCall::Kind kind) {
  calls_[thread] = {.handle = handle, .created_name = std::move(name), .create_kind = kind};
}

void AnnouncedCalls::add_removal(pid_t thread, uint64_t handle, Removal removal) {
  calls_[thread] = {.handle = handle, .removal = std::move(removal)};
}

void AnnouncedCalls::remove_call(pid_t thread) {
  if (auto call = calls_.extract(thread)) abandon_call(call.mapped(), /*has_process_ended=*/false);
}

void AnnouncedCalls::abandon_call(Call& call, bool has_process_ended) {
  if (call.deferred && call.deferred->file)
    abandon_handler_(*std::exchange(call.deferred, {}), has_process_ended);
}

void AnnouncedCalls::remove_handle(uint64_t handle) {
  for (auto& [thread, call] : calls_) {
    if (call.handle == handle) abandon_call(call, /*has_process_ended=*/true);
  }
  absl::erase_if(calls_, [handle](const auto& row) { return row.second.handle == handle; });
}

bool AnnouncedCalls::skips_lookup(pid_t thread, const EntryName& name) {
  if (calls_.empty()) return false;
  for (auto& [other, call] : calls_) {
    if (other == thread || !call.removal || call.removal->name != name) continue;
    call.removal->is_contended = true;
    const uint64_t hash = hash_announced_name(name);
    contended_names_[hash % contended_names_.size()] = hash;
  }
  const auto call = calls_.find(thread);
  if (call == calls_.end() || call->second.created_name != name.name ||
      std::exchange(call->second.was_looked_up, true)) {
    return false;
  }
  // ENOENT would make the kernel drop its entry, which open files may still use.
  call->second.may_defer = !may_be_cached(name);
  return call->second.may_defer;
}

AnnouncedCall::Kind AnnouncedCalls::get_create_kind(pid_t thread) const {
  const auto call = calls_.find(thread);
  return call != calls_.end() ? call->second.create_kind : AnnouncedCall::Kind::kNone;
}

auto AnnouncedCalls::find_removal(pid_t thread) const -> const Removal* {
  const auto call = calls_.find(thread);
  return call != calls_.end() && call->second.removal ? &*call->second.removal : nullptr;
}

bool AnnouncedCalls::try_defer_create(pid_t thread, const DeferredCreate& create) {
  const auto own = calls_.find(thread);
  if (own == calls_.end() || !std::exchange(own->second.may_defer, false) ||
      own->second.created_name != create.name.name || needs_exact_events(create.name)) {
    return false;
  }
  int other_count = 0;
  for (const auto& [other, call] : calls_) {
    if (other == thread) continue;
    // The lock lets the other threads find the entry, which saves their requests.
    if (call.created_name == create.name.name) return false;
    ++other_count;
  }
  if (other_count * mean_create_duration_ < kMinDeferralGain) return false;
  own->second.deferred = create;
  return true;
}

void AnnouncedCalls::record_create_duration(Duration duration) {
  mean_create_duration_ += (duration - mean_create_duration_) / kDurationWeightDivisor;
}

auto AnnouncedCalls::find_deferred_create(pid_t thread) -> DeferredCreate* {
  const auto call = calls_.find(thread);
  return call != calls_.end() && call->second.deferred ? &*call->second.deferred : nullptr;
}

auto AnnouncedCalls::find_created_file(pid_t thread) -> const DeferredCreate* {
  const DeferredCreate* const create = find_deferred_create(thread);
  return create != nullptr && create->file ? create : nullptr;
}

auto AnnouncedCalls::take_created_file(pid_t thread) -> DeferredCreate {
  return *std::move(calls_.extract(thread).mapped().deferred);
}

}  // namespace mayfly
