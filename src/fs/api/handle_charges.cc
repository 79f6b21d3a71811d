#include "fs/api/handle_charges.h"

#include <absl/container/flat_hash_map.h>

#include "fs/api/forwarding_file_system.h"

namespace mayfly {
namespace {

// Upper bounds of the resident memory that journal/client-memory.md reports.
constexpr uint64_t kHandleBytes = 512;
constexpr uint64_t kFileBytes = 1280;
constexpr uint64_t kWritableFileBytes = 4224;

uint64_t estimate_file_bytes(bool is_writable, uint64_t handle_count) {
  return (is_writable ? kWritableFileBytes : kFileBytes) + handle_count * kHandleBytes;
}

class ChargingFileSystem final : public ForwardingFileSystem {
 public:
  ChargingFileSystem(FileSystem& target, ClientMemory& memory)
      : ForwardingFileSystem(target), memory_(memory) {}

  Task<Result<OpenedFile>> create_file(FileId directory, std::string name, uint32_t mode,
                                       OpenOptions options) override {
    return charge_open(get_target().create_file(directory, std::move(name), mode, options),
                       options.is_writable);
  }

  Task<Result<OpenedFile>> open_file(FileId file, OpenOptions options) override {
    return charge_open(get_target().open_file(file, options), options.is_writable);
  }

  Result<FileHandle> open_directory(FileId directory) override {
    RETURN_IF_ERROR(memory_.try_charge(estimate_file_bytes(false, 1), ENOLCK, "a directory lock"));
    ASSIGN_OR_RETURN(const FileHandle handle, get_target().open_directory(directory));
    add_handle(handle, directory, false);
    return handle;
  }

  Task<Status> close_file(FileHandle handle) override {
    const Status status = co_await get_target().close_file(handle);
    remove_handle(handle);
    co_return status;
  }

  Task<Status> set_lock(FileHandle handle, FileLock lock, std::stop_token wait) override {
    const bool refuses_wait = wait.stop_possible() && !memory_.has_space(0);
    if (refuses_wait) wait = {};
    const Status status = co_await get_target().set_lock(handle, lock, std::move(wait));
    if (!refuses_wait || status.get_code() != EAGAIN) co_return status;
    co_return memory_.report_refusal(ENOLCK, "waiting for a lock");
  }

 private:
  struct ChargedFile {
    explicit ChargedFile(ClientMemory& memory) : charge(memory) {}
    void update_charge() { charge.set_bytes(estimate_file_bytes(was_writable, handle_count)); }

    ClientCharge charge;
    uint32_t handle_count = 0;
    bool was_writable = false;
  };

  Task<Result<OpenedFile>> charge_open(Task<Result<OpenedFile>> open, bool is_writable) {
    CO_ASSIGN_OR_RETURN(
        const ClientCharge reservation,
        memory_.try_charge(estimate_file_bytes(is_writable, 1), ENFILE, "opening a file"));
    Result<OpenedFile> opened = co_await open;
    if (opened) add_handle(opened->handle, opened->attributes.id, is_writable);
    co_return opened;
  }

  void add_handle(FileHandle handle, FileId id, bool is_writable) {
    handles_[handle] = id;
    ChargedFile& file = files_.try_emplace(id, memory_).first->second;
    ++file.handle_count;
    file.was_writable |= is_writable;
    file.update_charge();
  }

  void remove_handle(FileHandle handle) {
    const auto removed = handles_.extract(handle);
    if (!removed) return;
    ChargedFile& file = files_.at(removed.mapped());
    if (--file.handle_count > 0) return file.update_charge();
    files_.erase(removed.mapped());
  }

  ClientMemory& memory_;
  absl::flat_hash_map<FileHandle, FileId> handles_;
  absl::flat_hash_map<FileId, ChargedFile> files_;
};

}  // namespace

std::unique_ptr<FileSystem> create_charging_file_system(FileSystem& target, ClientMemory& memory) {
  return std::make_unique<ChargingFileSystem>(target, memory);
}

}  // namespace mayfly
