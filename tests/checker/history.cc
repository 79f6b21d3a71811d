#include "checker/history.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "cluster/placement/layout.h"
#include "metadata/protocol/import_messages.h"
#include "metadata/writers/eviction_log.h"

namespace mayfly::checker {
namespace {

using enum OperationKind;

constexpr std::array kKindNames = {
    "look_up", "create", "mkdir",  "symlink", "link",  "unlink",    "rmdir",    "rename",
    "list",    "open",   "stat",   "collect", "chmod", "set_mtime", "truncate", "readlink",
    "read",    "write",  "append", "flush",   "close", "lock",      "unlock"};

std::string format_entry(EntryKey entry) {
  return fmt::format("{:x}/{}", entry.directory, entry.name);
}

std::string format_arguments(const Operation& operation) {
  const OperationKind kind = operation.kind;
  std::string text =
      operation.is_on_entry() ? format_entry(operation.entry) : fmt::format("{:x}", operation.file);
  if (kind == kRename) text += " " + format_entry(operation.new_entry);
  if (kind == kMakeLink) text += fmt::format(" {:x}", operation.file);
  if (kind == kSetMtime) text += fmt::format(" mtime={}", operation.offset);
  if (operation.opener) text += fmt::format(" opened_at={}", operation.opener->start.tick);
  if (operation.is_exclusive) text += " exclusive";
  if (operation.is_writable) text += " writable";
  if (operation.truncates) text += " truncating";
  if (operation.is_allocation) text += " allocation";
  if (operation.ignores_size) text += " ignoring_size";
  if (kind == kLock) {
    const LockRange& range = operation.lock.range;
    text += fmt::format(
        " {} {} {}..{}", operation.lock.owner.kind == LockKind::kFlock ? "flock" : "posix",
        range.type == LockType::kShared ? "shared" : "exclusive", range.begin, range.end);
  }
  if (operation.held_lock) text += fmt::format(" locked_at={}", operation.held_lock->start.tick);
  if (kind == kChmod) text += fmt::format(" mode={:o}", operation.mode);
  if (kind == kTruncate) text += fmt::format(" size={}", operation.offset);
  if (kind == kRead || kind == kWrite) text += fmt::format(" offset={}", operation.offset);
  if (kind == kRead) text += fmt::format(" length={}", operation.length);
  if (kind == kWrite || kind == kAppend) text += fmt::format(" length={}", operation.data.size());
  return text;
}

std::string format_result(const Operation& operation) {
  if (!operation.has_ended()) return "no result";
  if (operation.error != 0) {
    const char* name = strerrorname_np(operation.error);
    return name ? name : fmt::format("error {}", operation.error);
  }
  std::string text = "ok";
  if (const auto& attributes = operation.attributes) {
    text += fmt::format(" {:x} size={} mode={:o}{}", attributes->id, attributes->size,
                        attributes->mode, attributes->is_linked ? "" : " unlinked");
  }
  if (operation.attributes && operation.attributes->type == FileType::kDirectory) {
    text += fmt::format(" mtime={}", operation.attributes->mtime_ns);
  } else if (operation.attributes && operation.attributes->link_count > 1) {
    text += fmt::format(" links={}", operation.attributes->link_count);
  }
  if (operation.kind == kRead) text += fmt::format(" length={}", operation.data.size());
  if (operation.kind == kAppend) text += fmt::format(" offset={}", operation.offset);
  for (const DirectoryEntry& entry : operation.entries) {
    text += fmt::format(" {}={:x}", entry.name, entry.id);
  }
  return text;
}

}  // namespace

std::string Operation::to_string() const {
  return fmt::format("[{}..{}] node {} epoch {}: {} {} -> {}", start.tick,
                     has_ended() ? std::to_string(end.tick) : "", node, start.epoch,
                     kKindNames.at(static_cast<size_t>(kind)), format_arguments(*this),
                     format_result(*this));
}

TimePoint History::get_earliest_grace_end(Epoch eviction) const {
  return epoch_times.at(eviction).front() +
         std::chrono::duration_cast<Duration>(kGracePeriod / kMaxClockRate);
}

bool History::was_space_short(Period period) const {
  return std::ranges::any_of(space_shortages, [&](const Period& shortage) {
    return std::max(shortage.begin, period.begin) <= std::min(shortage.end, period.end);
  });
}

bool History::was_alone_during(const Operation& operation) const {
  // After a pause, a survival can end before the task that records it has run.
  if (operation.start.is_sole_survivor || operation.end.is_sole_survivor) return true;
  return std::ranges::any_of(sole_survivals, [&](const SoleSurvival& survival) {
    return survival.node == operation.node && survival.begin <= operation.end.time &&
           operation.start.time <= survival.end;
  });
}

void History::record_damage(std::span<const std::byte> sector, bool is_permanent) {
  const auto update_tick = [&](Tick& tick) {
    tick = std::max(tick, is_permanent ? kNever : next_tick);
  };
  update_tick(
      damaged_sectors[std::string(reinterpret_cast<const char*>(sector.data()), sector.size())]);
  for (auto data = sector; data.size() >= sizeof(uint64_t); data = data.subspan(sizeof(uint64_t))) {
    uint64_t word = 0;
    std::memcpy(&word, data.data(), sizeof(word));
    if (word == 0) continue;  // Holes and padding belong to no write.
    update_tick(damaged_words[word]);
  }
}

}  // namespace mayfly::checker
