#include "fs/io/write_behind.h"

#include "fs/api/forwarding_file_system.h"
#include "fs/io/write_queues.h"

namespace mayfly {
namespace {

class WriteBehindFileSystem final : public ForwardingFileSystem {
 public:
  WriteBehindFileSystem(Executor& executor, FileSystem& target, uint64_t memory_bytes)
      : ForwardingFileSystem(target), queues_(executor, target, memory_bytes) {}

  Task<Result<Attributes>> look_up(FileId directory, std::string name) override {
    return add_pending_writes(get_target().look_up(directory, std::move(name)));
  }

  Task<Result<Attributes>> look_up_for_reading(FileId directory, std::string name) override {
    return add_pending_writes(get_target().look_up_for_reading(directory, std::move(name)));
  }

  Task<Result<Attributes>> look_up_for_opening(FileId directory, std::string name) override {
    return add_pending_writes(get_target().look_up_for_opening(directory, std::move(name)));
  }

  Task<Result<Attributes>> get_attributes_for_opening(FileId file) override {
    return call_after_writes(file, &FileSystem::get_attributes_for_opening, file);
  }

  Task<Result<Attributes>> get_attributes(FileId file) override {
    return call_after_writes(file, &FileSystem::get_attributes, file);
  }

  Task<Result<AnnotatedAttributes>> get_annotated_attributes(FileId file) override {
    return call_after_writes(file, &FileSystem::get_annotated_attributes, file);
  }

  Task<Result<Attributes>> measure_attributes(FileId file) override {
    return call_after_writes(file, &FileSystem::measure_attributes, file);
  }

  Task<Result<Attributes>> collect_attributes(FileId file) override {
    return call_after_writes(file, &FileSystem::collect_attributes, file);
  }

  Task<Result<Attributes>> set_attributes(FileId file, AttributeChange change) override {
    return call_after_writes(file, &FileSystem::set_attributes, file, change);
  }

  Task<Result<OpenedFile>> create_file(FileId directory, std::string name, uint32_t mode,
                                       OpenOptions options) override {
    if (!options.is_exclusive) {
      // Only an existing file can have pending writes, and a lookup waits for them.
      OpenOptions exclusive = options;
      exclusive.is_exclusive = exclusive.is_probe = true;
      Result<OpenedFile> created = co_await create_file(directory, name, mode, exclusive);
      if (created || created.get_code() == EIO) co_return created;
      std::ignore = co_await look_up(directory, name);
    }
    co_return add_handle(co_await get_target().create_file(directory, name, mode, options),
                         options);
  }

  Task<Result<OpenedFile>> open_file(FileId file, OpenOptions options) override {
    co_return add_handle(co_await call_after_writes(file, &FileSystem::open_file, file, options),
                         options);
  }

  Task<Result<ReadResult>> read_file(FileHandle handle, uint64_t offset, uint64_t length) override {
    return call_handle(&FileSystem::read_file, handle, offset, length);
  }

  Task<Result<ReadResult>> read_for_comparison(FileHandle handle, uint64_t offset,
                                               uint64_t length) override {
    return call_handle(&FileSystem::read_for_comparison, handle, offset, length);
  }

  Task<Result<DataMap>> find_data(FileId file, ByteRange range) override {
    return call_after_writes(file, &FileSystem::find_data, file, range);
  }

  Task<Status> write_file(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes,
                          ChainedWrite* link) override {
    if (queues_.get_file(handle) == FileId())
      return get_target().write_file(handle, offset, bytes, link);
    // Without `link`, the next piece waits for the return of this call.
    return queues_.add_write(handle, offset, bytes);
  }

  Task<Status> write_masked_bytes(FileHandle handle, uint64_t offset,
                                  std::span<const std::byte> bytes, const ByteMask& mask) override {
    return call_handle(&FileSystem::write_masked_bytes, handle, offset, bytes, std::cref(mask));
  }

  Task<Status> write_file_if(FileHandle handle, uint64_t offset, std::span<const std::byte> bytes,
                             WriteCondition condition) override {
    return change_unless_failed(&FileSystem::write_file_if, handle, offset, bytes, condition);
  }

  Task<Result<uint64_t>> append_file(FileHandle handle, std::span<const std::byte> bytes,
                                     std::optional<ByteRange>* stored_prefix) override {
    return change_unless_failed(&FileSystem::append_file, handle, bytes, stored_prefix);
  }

  bool has_write_behind() const override { return true; }

  Task<Status> allocate_range(FileHandle handle, Allocation allocation) override {
    return change_unless_failed(&FileSystem::allocate_range, handle, allocation);
  }

  Task<Result<Attributes>> truncate_file(FileHandle handle, AttributeChange change) override {
    return call_handle(&FileSystem::truncate_file, handle, std::move(change));
  }

  Task<Status> flush_file(FileHandle handle) override {
    return flush_queue(&FileSystem::flush_file, handle);
  }

  Task<Status> flush_last_descriptor(FileHandle handle) override {
    return flush_queue(&FileSystem::flush_last_descriptor, handle);
  }

  Task<Status> sync_file(FileHandle handle) override {
    return flush_queue(&FileSystem::sync_file, handle);
  }

  Task<Status> close_file(FileHandle handle) override {
    co_await queues_.wait_for_writes(queues_.get_file(handle));
    const Status written = queues_.get_status(handle);
    queues_.remove_handle(handle);
    const Status closed = co_await get_target().close_file(handle);
    co_return written ? closed : written;
  }

  Task<Status> set_lock(FileHandle handle, FileLock lock, std::stop_token wait) override {
    return call_handle(&FileSystem::set_lock, handle, lock, std::move(wait));
  }

 private:
  template <typename Method, typename... Arguments>
  std::invoke_result_t<Method, FileSystem&, Arguments...> call_after_writes(
      FileId file, Method method, Arguments... arguments) {
    co_await queues_.wait_for_writes(file);
    co_return co_await std::invoke(method, get_target(), std::move(arguments)...);
  }

  template <typename Method, typename... Arguments>
  std::invoke_result_t<Method, FileSystem&, FileHandle, Arguments...> call_handle(
      Method method, FileHandle handle, Arguments... arguments) {
    return call_after_writes(queues_.get_file(handle), method, handle, std::move(arguments)...);
  }

  /// As `call_handle`, but fails as a write does once a deferred write has failed.
  template <typename Method, typename... Arguments>
  std::invoke_result_t<Method, FileSystem&, FileHandle, Arguments...> change_unless_failed(
      Method method, FileHandle handle, Arguments... arguments) {
    co_await queues_.wait_for_writes(queues_.get_file(handle));
    CO_RETURN_IF_ERROR(queues_.get_status(handle));
    co_return co_await std::invoke(method, get_target(), handle, arguments...);
  }

  Task<Status> flush_queue(Task<Status> (FileSystem::*method)(FileHandle), FileHandle handle) {
    const Status flushed = co_await call_handle(method, handle);
    CO_RETURN_IF_ERROR(queues_.get_status(handle));
    co_return flushed;
  }

  /// Writes may also have ended during `lookup`, so every file with a queue is queried again.
  Task<Result<Attributes>> add_pending_writes(Task<Result<Attributes>> lookup) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await lookup);
    if (!queues_.has_queue(attributes.id)) co_return attributes;
    const Result<Attributes> current = co_await get_attributes(attributes.id);
    co_return current.get_code() == ESTALE ? attributes : current;
  }

  Result<OpenedFile> add_handle(Result<OpenedFile> opened, OpenOptions options) {
    if (opened) queues_.add_handle(opened->handle, opened->attributes.id, options.is_writable);
    return opened;
  }

  WriteQueues queues_;
};

}  // namespace

std::unique_ptr<FileSystem> create_write_behind_file_system(Executor& executor,
                                                            FileSystem& file_system,
                                                            uint64_t memory_bytes) {
  return std::make_unique<WriteBehindFileSystem>(executor, file_system, memory_bytes);
}

}  // namespace mayfly
