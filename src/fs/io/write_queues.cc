#include "fs/io/write_queues.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace mayfly {
namespace {

/// For each file. Small writes that queue up behind these are merged.
constexpr size_t kMaxStartedCount = 8;
constexpr size_t kMaxMergedBytes = 256 * kKiB;

/// A `Write`, its allocations and its task.
constexpr uint64_t kBytesPerWrite = 512;

}  // namespace

void WriteQueues::add_handle(FileHandle handle, FileId file, bool is_writable) {
  handles_[handle] = {file, is_writable};
  if (!is_writable) return;
  std::shared_ptr<Queue>& queue = queues_[file];
  if (!queue) queue = std::make_shared<Queue>();
  queue->file = file;
  ++queue->writable_handle_count;
}

void WriteQueues::remove_handle(FileHandle handle) {
  const std::shared_ptr<Queue> queue = find_writable_queue(handle);
  if (queue && --queue->writable_handle_count == 0) queues_.erase(queue->file);
  handles_.erase(handle);
}

FileId WriteQueues::get_file(FileHandle handle) const {
  const auto found = handles_.find(handle);
  return found == handles_.end() ? FileId() : found->second.file;
}

Task<Status> WriteQueues::add_write(FileHandle handle, uint64_t offset,
                                    std::span<const std::byte> bytes) {
  if (bytes.size() > kMaxIoSize) co_return Error{EINVAL};
  if (offset > kMaxFileSize - bytes.size()) co_return Error{EFBIG};
  const bool is_small = 2 * bytes.size() <= kMaxMergedBytes;
  const std::shared_ptr<Queue> queue = find_writable_queue(handle);
  if (!queue) co_return Error{EBADF};
  // A vector that grows by merging can be half empty.
  const uint64_t memory_bytes = (is_small ? 2 : 1) * bytes.size() + kBytesPerWrite;
  std::optional<Credit> credit;
  while (!(credit = memory_.try_acquire(std::min(memory_bytes, memory_.get_capacity())))) {
    CO_RETURN_IF_ERROR(queue->status);
    // The writes of other files may keep the memory until their timeout.
    if (queue->writes.empty()) co_return co_await file_system_.write_file(handle, offset, bytes);
    co_await queue->write_ended.wait();
  }
  std::vector<std::byte> copy;
  if (!is_small) co_await RunUnlocked([&] { copy.assign(bytes.begin(), bytes.end()); }, true);

  if (!handles_.contains(handle)) co_return Error{EBADF};
  CO_RETURN_IF_ERROR(queue->status);
  std::deque<Write>& writes = queue->writes;
  const bool extends_last = is_small && writes.size() > queue->started_count &&
                            writes.back().handle == handle && writes.back().get_end() == offset &&
                            writes.back().bytes.size() <= kMaxMergedBytes / 2;
  if (!extends_last) writes.push_back({handle, offset, std::move(copy)});
  Write& write = writes.back();
  if (is_small) write.bytes.insert(write.bytes.end(), bytes.begin(), bytes.end());
  write.credits.push_back(*std::move(credit));
  start_writes(queue);
  co_return {};
}

Task<> WriteQueues::wait_for_writes(FileId file) {
  const std::shared_ptr<Queue> queue = find_queue(file);
  if (!queue) co_return;
  const uint64_t end_serial = queue->first_serial + queue->writes.size();
  while (queue->first_serial < end_serial) co_await queue->write_ended.wait();
}

Status WriteQueues::get_status(FileHandle handle) const {
  const std::shared_ptr<Queue> queue = find_writable_queue(handle);
  return queue ? queue->status : Status();
}

std::shared_ptr<WriteQueues::Queue> WriteQueues::find_queue(FileId file) const {
  const auto found = queues_.find(file);
  return found == queues_.end() ? nullptr : found->second;
}

std::shared_ptr<WriteQueues::Queue> WriteQueues::find_writable_queue(FileHandle handle) const {
  const auto found = handles_.find(handle);
  return found != handles_.end() && found->second.is_writable ? find_queue(found->second.file)
                                                              : nullptr;
}

void WriteQueues::start_writes(const std::shared_ptr<Queue>& queue) {
  while (queue->started_count < std::min(queue->writes.size(), kMaxStartedCount)) {
    const auto next = queue->writes.begin() + static_cast<ptrdiff_t>(queue->started_count);
    const auto blocks_next = [&](const Write& write) {
      return !write.has_ended && write.offset < next->get_end() && next->offset < write.get_end();
    };
    if (std::any_of(queue->writes.begin(), next, blocks_next)) return;
    ++queue->started_count;
    executor_.spawn(store_write(queue, *next));
  }
}

Task<> WriteQueues::store_write(std::shared_ptr<Queue> queue, Write& write) {
  const Status status = co_await file_system_.write_file(write.handle, write.offset, write.bytes);
  if (!status && queue->status) {
    queue->status = status;
    while (queue->started_count < queue->writes.size()) {
      queue->writes[queue->started_count++] = {.has_ended = true};
    }
    // The process may ignore the result of its close, so the inode must carry it to stage-out.
    const auto marked = co_await file_system_.set_attributes(queue->file, {.marks_damaged = true});
    spdlog::error("write-behind to inode {} at offset {} failed: {}; the file {} marked as damaged",
                  queue->file, write.offset, status.get_error().to_string(),
                  marked ? "is" : "could not be");
  }
  write = {.has_ended = true};
  for (; !queue->writes.empty() && queue->writes.front().has_ended; queue->writes.pop_front()) {
    ++queue->first_serial;
    --queue->started_count;
  }
  queue->write_ended.notify_all();
  start_writes(queue);
}

}  // namespace mayfly
