#include "frontend/fuse/operations/announced_calls.h"

#include <algorithm>

#include "base/condition.h"

namespace mayfly {
namespace {

/// A deferral costs three further requests of the kernel. It is chosen if the creates that wait for
/// the lock would take this long together.
constexpr Duration kMinDeferralGain = 1ms;
constexpr int kDurationWeightDivisor = 8;

constexpr Duration kEarlyChangeTimeout = 1s;
constexpr Duration kEarlyChangePollInterval = 1ms;

/// Bounds the rows of threads that have exited after their lookup.
constexpr size_t kMaxEarlyLookupCount = 4096;

uint64_t hash_announced_name(const EntryName& name) {
  return absl::HashOf(name.directory, name.name);
}

}  // namespace

bool AnnouncedCalls::needs_exact_events(pid_t thread, const EntryName& name) const {
  const uint64_t hash = hash_announced_name(name);
  if (has_watcher_ || contended_names_[hash % contended_names_.size()] == hash) return true;
  return std::ranges::any_of(calls_, [&](const auto& row) {
    const auto& [other, call] = row;
    return other != thread &&
           (call.changes_early(name) ||
            (call.created_name == name.name && call.created_directory == name.directory));
  });
}

void AnnouncedCalls::mark_contended(const EntryName& name) {
  const uint64_t hash = hash_announced_name(name);
  contended_names_[hash % contended_names_.size()] = hash;
}

bool AnnouncedCalls::has_early_change(pid_t thread, const EntryName& name) const {
  return std::ranges::any_of(calls_, [&](const auto& row) {
    return row.first != thread && row.second.changes_early(name);
  });
}

Task<> AnnouncedCalls::wait_for_early_changes(pid_t thread, EntryName name) {
  const Executor& executor = co_await CurrentExecutor();
  const TimePoint deadline = executor.get_time() + kEarlyChangeTimeout;
  while (has_early_change(thread, name) && executor.get_time() < deadline)
    co_await sleep_for(kEarlyChangePollInterval);
}

Task<> AnnouncedCalls::withdraw_call(pid_t thread) {
  auto row = calls_.extract(thread);
  if (!row) co_return;
  Call& call = row.mapped();
  abandon_call(call, /*has_process_ended=*/false);
  if (!call.created_directory) co_return;
  EntryName name{*call.created_directory, std::move(call.created_name)};
  mark_contended(name);
  co_await wait_for_early_changes(thread, std::move(name));
}

void AnnouncedCalls::finish_create(pid_t thread, const EntryName& name) {
  remove_call(thread);
  for (auto& [other, call] : calls_) {
    if (!call.changes_early(name)) continue;
    if (call.removal) call.removal->is_contended = true;
    if (call.deferred) call.deferred->has_raised_event = true;
    mark_contended(name);
  }
}

std::optional<EntryName> AnnouncedCalls::take_early_lookup(pid_t thread) {
  if (early_lookups_.empty()) return std::nullopt;
  auto row = early_lookups_.extract(thread);
  return row ? std::optional(std::move(row.mapped())) : std::nullopt;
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
  take_early_lookup(thread);
  if (calls_.empty()) return false;
  for (auto& [other, call] : calls_) {
    if (other == thread || !call.changes_early(name)) continue;
    if (call.removal) call.removal->is_contended = true;
    if (early_lookups_.size() == kMaxEarlyLookupCount) early_lookups_.clear();
    if (call.deferred && thread != 0) early_lookups_[thread] = name;
    mark_contended(name);
  }
  const auto call = calls_.find(thread);
  if (call == calls_.end() || call->second.created_name != name.name ||
      std::exchange(call->second.created_directory, name.directory)) {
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
      own->second.created_name != create.name.name || needs_exact_events(thread, create.name)) {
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
