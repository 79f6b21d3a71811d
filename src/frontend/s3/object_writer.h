#pragma once

#include <functional>

#include "frontend/s3/object_reader.h"

namespace mayfly::s3 {

/// Contiguous object data, within the endpoint's memory budget.
struct WriteBuffer {
  Credit credit;
  std::unique_ptr<char[]> storage;
  size_t length = 0;

  /// The bytes are uninitialized. `credit` must cover `length`.
  static WriteBuffer allocate(Credit credit, size_t length) {
    return {std::move(credit), std::make_unique_for_overwrite<char[]>(length), length};
  }
  std::span<char> get_bytes() const { return {storage.get(), length}; }
};

/// Writes an object sequentially into an unnamed file, which is freed unless it is published.
/// Methods run on the executor, one at a time.
class ObjectWriter {
 public:
  static Task<Result<ObjectWriter>> create_object(Context& context, EntryName entry);

  const EntryName& get_entry() const { return entry_; }
  uint64_t get_size() const { return size_; }

  /// Starts to write `buffer`. Returns the error of an earlier write, if there is one.
  Task<Status> append_buffer(WriteBuffer buffer);

  /// Appends what remains of `reader`, and adds it to `hasher` unless that is null.
  Task<Status> append_object(ObjectReader& reader, ContentHasher* hasher);

  /// Makes the entry refer to the data and `metadata`, atomically and if `conditions` hold. Fails
  /// with ENOENT if the entry's directory has been removed. `check_path`, if set, must succeed
  /// before each attempt, and no file that has got the name since then is replaced. It must also
  /// succeed afterwards, unless `directory_path` (see `EntryCondition`) has been leased throughout.
  Task<Status> publish_object(const ObjectMetadata& metadata, const WriteConditions& conditions,
                              std::function<Task<Status>()> check_path = {},
                              std::vector<std::string> directory_path = {});

 private:
  /// Writes in flight share it, since they may outlive the writer.
  struct Progress {
    size_t write_count = 0;
    Status status;
    Condition write_completed;
  };

  ObjectWriter(Context& context, EntryName entry, FileHandle handle)
      : context_(&context), entry_(std::move(entry)), handle_(context, handle) {}

  static Task<> complete_write(Task<Status> write, WriteBuffer buffer,
                               std::shared_ptr<Progress> progress);
  Task<Status> wait_for_writes(size_t max_count) const;

  Context* context_;
  EntryName entry_;
  ScopedHandle handle_;
  uint64_t size_ = 0;
  std::shared_ptr<Progress> progress_ = std::make_shared<Progress>();
};

}  // namespace mayfly::s3
