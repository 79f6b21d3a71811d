#include "staging/stage_in/stage_in.h"

#include <set>

#include "staging/stage_in/input_symlinks.h"

namespace mayfly::staging {
namespace {

constexpr uint32_t kDefaultDirectoryMode = 0755;
/// The general path stores the data of a larger file on the node that writes it.
constexpr uint64_t kMaxSmallFileSize = 256 * kKiB;

Error make_change_error() { return {kConflict, "the file changed during the copy"}; }

Task<Result<ArchiveAttributes>> get_archive_attributes(const Attempt& attempt,
                                                       const std::string& path) {
  return attempt.call_archive([path](Archive& archive) { return archive.get_attributes(path); });
}

/// Searches the start of `range` for data.
Result<DataMap> map_data(ArchiveFile& file, ByteRange range, uint64_t chunk_size) {
  constexpr size_t kMaxRangeCount = 256;
  DataMap map{.end = range.begin};
  while (map.end < range.end && map.ranges.size() < kMaxRangeCount) {
    const ByteRange remainder{map.end, range.end};
    ASSIGN_OR_RETURN(const auto certain_data, file.find_certain_data(remainder));
    const ByteRange data = certain_data.value_or(remainder);
    // The node that copies a chunk finds the holes within it.
    map.end = std::min(divide_rounding_up(data.end, chunk_size) * chunk_size, range.end);
    if (data.get_length() > 0) map.ranges.push_back({data.begin, map.end});
  }
  return map;
}

/// This node may have resolved the path to another file than the one that the sender has opened.
Status check_same_version(const ChunkWork& work, ArchiveFile& file) {
  ASSIGN_OR_RETURN(const ArchiveAttributes attributes, file.get_attributes());
  if (attributes.size == work.file_size && attributes.ctime_ns == work.archive_ctime_ns) return {};
  return make_change_error();
}

class StageInDirectory final : public DirectoryCopier {
 public:
  StageInDirectory(WorkerContext& context, Attempt& attempt, FileSystem& file_system,
                   const DirectoryWork& work)
      : context_(context), attempt_(attempt), file_system_(file_system), work_(work) {}

  Task<Status> open_source() override {
    return await_listing_call(attempt_.call_archive(
        [this, path = attempt_.get_archive_path(work_.path)](Archive& archive) -> Status {
          ASSIGN_OR_RETURN(listing_, archive.open_directory(path));
          ASSIGN_OR_RETURN(source_, archive.get_attributes(path));
          return {};
        }));
  }

  Task<Status> create_destination() override {
    directory_ = work_.store_parent;
    for (const std::string& name : get_store_components(attempt_.get_job(), work_)) {
      CO_ASSIGN_OR_RETURN(
          directory_,
          co_await call_store("mkdir", attempt_.change_store(ensure_subdirectory(name))));
    }
    co_return {};
  }

  FileId get_store_directory() const override { return directory_; }

  Task<Result<std::vector<ListedEntry>>> read_entries() override {
    return await_listing_call(attempt_.call_archive([this](Archive&) {
      auto entries = listing_->read_entries(context_.page_size);
      if (!entries || entries->empty()) listing_.reset();
      return entries;
    }));
  }

  Task<Result<ListedEntry>> look_up_entry(const std::string& name) override {
    const std::string path = attempt_.get_archive_path(join_path(work_.path, name));
    CO_ASSIGN_OR_RETURN(const ArchiveAttributes attributes,
                        co_await await_listing_call(get_archive_attributes(attempt_, path)));
    co_return ListedEntry{name, attributes.type, attributes.inode};
  }

  // The store refuses the mutations of an evicted node, and an abandoned attempt sends none.
  Task<> discard_attempt(AttemptId, const std::vector<ListedEntry>&) override { co_return; }

  Task<Status> finish_destination() override {
    if (work_.path.empty()) co_return {};
    const AttributeChange change{.mode = source_.preserved.mode,
                                 .mtime_ns = source_.preserved.mtime_ns};
    CO_RETURN_IF_ERROR(co_await call_store(
        "setattr", attempt_.change_store(file_system_.set_attributes(directory_, change))));
    co_return {};
  }

 private:
  template <typename T>
  Task<T> await_listing_call(Task<T> call) {
    ++attempt_.get_takeover_state().listing_call_count;
    T result = co_await call;
    --attempt_.get_takeover_state().listing_call_count;
    co_return result;
  }

  Task<Result<FileId>> ensure_subdirectory(const std::string& name) {
    auto result = co_await file_system_.make_directory(directory_, name, kDefaultDirectoryMode);
    if (result.get_code() == EEXIST) result = co_await file_system_.look_up(directory_, name);
    CO_RETURN_IF_ERROR(result);
    if (result->type != FileType::kDirectory) co_return Error{ENOTDIR};
    co_return result->id;
  }

  WorkerContext& context_;
  Attempt& attempt_;
  FileSystem& file_system_;
  const DirectoryWork& work_;
  std::unique_ptr<ArchiveListing> listing_;
  ArchiveAttributes source_;
  FileId directory_;
};

class StageInCopier final : public Copier {
 public:
  StageInCopier(WorkerContext& context, Attempt& attempt, FileSystem& file_system)
      : context_(context), attempt_(attempt), file_system_(file_system) {}

  std::unique_ptr<DirectoryCopier> create_directory_copier(const DirectoryWork& work) override {
    return std::make_unique<StageInDirectory>(context_, attempt_, file_system_, work);
  }

  Task<Result<FileRecord>> copy_file(const BatchWork& batch, const ListedEntry& entry) override {
    const Location location{attempt_.get_archive_path(join_path(batch.directory_path, entry.name)),
                            batch.store_directory, entry.name};
    if (entry.type != EntryType::kSymlink) CO_RETURN_IF_ERROR(check_regular_file(entry.type));
    if (attempt_.get_job().mode == JobMode::kDryRun) {
      CO_ASSIGN_OR_RETURN(const ArchiveAttributes source,
                          co_await get_archive_attributes(attempt_, location.archive_path));
      co_return FileRecord{.type = source.type, .size = source.size};
    }
    if (entry.type == EntryType::kSymlink)
      co_return co_await copy_symlink(location, join_path(batch.directory_path, entry.name));
    co_return co_await use_archive_file(
        attempt_, location.archive_path, OpenMode::kRead,
        [&](LazyArchiveFile& source) { return copy_regular_file(location, source); });
  }

  // Two nodes hold every completed mutation.
  Task<Status> finish_batch(const BatchWork&) override { co_return {}; }

  Task<Result<FileChecksum>> copy_chunks(const ChunkWork& work) override {
    co_return co_await use_archive_file(
        attempt_, work.archive_path, OpenMode::kRead,
        [&](LazyArchiveFile& source) -> Task<Result<FileChecksum>> {
          CO_RETURN_IF_ERROR(
              co_await source.run_function(std::bind_front(check_same_version, std::cref(work))));
          co_return co_await use_writable_file(
              file_system_.open_file(work.store_file, {.is_writable = true}),
              [&](const OpenedFile& file) { return copy_ranges(work, source, file.handle); });
        });
  }

 private:
  struct Location {
    std::string archive_path;
    FileId directory;
    std::string name;
  };

  /// As `use_store_file`, but the file is also closed if the attempt is abandoned.
  template <typename Use>
  std::invoke_result_t<Use, const OpenedFile&> use_writable_file(Task<Result<OpenedFile>> open,
                                                                 Use use) {
    CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await change_store("open", std::move(open)));
    attempt_.add_handle(file.handle);
    auto result = co_await use(file);
    const Status status = co_await call_store("close", attempt_.close_handle(file.handle));
    if (result) CO_RETURN_IF_ERROR(status);
    co_return result;
  }

  template <typename T>
  Task<Result<T>> change_store(std::string_view operation, Task<Result<T>> change) {
    return call_store(operation, attempt_.change_store(std::move(change)));
  }

  static Status check_regular_file(EntryType type) {
    if (type == EntryType::kRegular) return {};
    return Error{ENOTSUP, "not a regular file, a directory or a symlink"};
  }

  Task<Result<FileRecord>> copy_symlink(const Location& location, std::string path) {
    const Transfer& transfer = attempt_.get_job().transfer;
    std::string target;
    std::string store_target;
    CO_ASSIGN_OR_RETURN(
        const ArchiveAttributes source,
        co_await attempt_.call_archive([&](Archive& archive) -> Result<ArchiveAttributes> {
          ASSIGN_OR_RETURN(target, archive.read_symlink(location.archive_path));
          store_target = target;
          if (transfer.input_layout) {
            ASSIGN_OR_RETURN(store_target, get_store_symlink_target(archive, *transfer.input_layout,
                                                                    transfer.filter, path, target));
          }
          return archive.get_attributes(location.archive_path);
        }));
    CO_ASSIGN_OR_RETURN(const EntryCondition condition, co_await observe_entry(location));
    CO_RETURN_IF_ERROR(co_await change_name(
        "symlink",
        replace_with_symlink(location, condition, store_target, source.preserved.mtime_ns)));
    co_return make_symlink_record(target);
  }

  /// Fails with kConflict if `change` finds its condition violated.
  Task<Status> change_name(std::string_view operation, Task<Status> change) {
    const Status status = co_await call_store(operation, attempt_.change_name(std::move(change)));
    if (status.get_code() != ECANCELED) co_return status;
    co_return Error{kConflict, "the destination changed in the store during the copy"};
  }

  Task<Status> replace_with_symlink(const Location& location, EntryCondition condition,
                                    const std::string& target, int64_t mtime_ns) {
    if (condition.file) {
      CO_RETURN_IF_ERROR(
          co_await file_system_.unlink_file_if(location.directory, location.name, condition));
    }
    const auto symlink =
        co_await file_system_.make_symlink(location.directory, location.name, target);
    CO_RETURN_IF_ERROR(symlink);
    const AttributeChange change{.mtime_ns = mtime_ns};
    CO_RETURN_IF_ERROR(co_await file_system_.set_attributes(symlink->id, change));
    co_return {};
  }

  /// Returns the condition that the destination's name is still what it is now.
  Task<Result<EntryCondition>> observe_entry(const Location& location) {
    const Result<Attributes> entry =
        co_await call_store("lookup", file_system_.look_up(location.directory, location.name));
    if (entry.get_code() == ENOENT) co_return EntryCondition{.must_be_absent = true};
    CO_RETURN_IF_ERROR(entry);
    if (entry->type == FileType::kDirectory)
      co_return make_system_error(EISDIR, "open in the store");
    // A file that was written after the command has been killed is not its to replace.
    CO_RETURN_IF_ERROR(co_await context_.publisher.confirm_client(attempt_));
    co_return EntryCondition{.file = entry->id, .ctime_ns = entry->ctime_ns};
  }

  Task<Result<FileRecord>> copy_regular_file(const Location& location, LazyArchiveFile& source) {
    CO_ASSIGN_OR_RETURN(
        const ArchiveAttributes attributes,
        co_await source.run_function(std::mem_fn(&ArchiveFile::get_settled_attributes)));
    CO_RETURN_IF_ERROR(check_regular_file(attributes.type));
    context_.publisher.add_progress(attempt_,
                                    {.opened_file_count = 1, .opened_bytes = attributes.size});
    if (co_await prefers_one_mutation(location, attributes.size)) {
      CO_ASSIGN_OR_RETURN(auto record, co_await copy_small_file(location, source, attributes));
      if (record) co_return *std::move(record);
    }
    CO_ASSIGN_OR_RETURN(EntryCondition condition, co_await observe_entry(location));
    if (condition.file) {
      // A nearly full store has no space for two versions.
      CO_ASSIGN_OR_RETURN(const FileSystemUsage usage, co_await file_system_.get_usage());
      if (usage.available_bytes < usage.capacity_bytes / 5) {
        CO_RETURN_IF_ERROR(co_await change_name("unlink", free_old_version(location, condition)));
        condition = {.must_be_absent = true};
      }
    }
    const Result<FileRecord> record = co_await use_writable_file(
        file_system_.create_unnamed_file(location.directory, location.name,
                                         attributes.preserved.mode),
        [&](const OpenedFile& file) {
          return fill_and_link(location, source, attributes, file, condition);
        });
    if (record.get_code() == ENOSPC && condition.file) {
      CO_RETURN_IF_ERROR(co_await change_name("unlink", free_old_version(location, condition)));
    }
    // An unlink frees the data only later, and other copies may hold that space for a while.
    if (record.get_code() == ENOSPC && freed_names_.contains(location.name)) {
      co_return Error{kConflict, record.get_error().to_string()};
    }
    co_return record;
  }

  /// Above `kMaxSmallFileSize`, that must cost neither a second read of the archive nor a second
  /// crossing of the network.
  Task<bool> prefers_one_mutation(const Location& location, uint64_t file_size) {
    const StagingEnvironment& environment = context_.environment;
    if (file_size > std::min(kMaxIoSize, environment.layout.chunk_size)) co_return false;
    if (file_size <= kMaxSmallFileSize) co_return true;
    const ShardId shard = environment.layout.get_entry_shard(location.directory, location.name);
    const NodeId primary = environment.membership.get_view().get_assignment(shard).primary.node;
    if (primary != environment.endpoint.get_self()) co_return false;
    const Result<Attributes> entry =
        co_await file_system_.look_up(location.directory, location.name);
    co_return entry.get_code() == ENOENT;
  }

  Task<Status> free_old_version(const Location& location, EntryCondition condition) {
    freed_names_.insert(location.name);
    return file_system_.unlink_file_if(location.directory, location.name, condition);
  }

  /// The new inode gets its name only once it is complete. So a failed or cancelled copy has
  /// nothing to undo, and the other names of the file that it replaces keep their contents.
  Task<Result<FileRecord>> fill_and_link(const Location& location, LazyArchiveFile& source,
                                         const ArchiveAttributes& attributes,
                                         const OpenedFile& file, const EntryCondition& condition) {
    const ChunkWork work{.archive_path = location.archive_path,
                         .store_file = file.attributes.id,
                         .file_size = attributes.size,
                         .archive_ctime_ns = attributes.ctime_ns};
    CO_ASSIGN_OR_RETURN(const FileChecksum checksum,
                        co_await copy_contents(work, source, file.handle));
    CO_RETURN_IF_ERROR(co_await change_store("close", file_system_.flush_file(file.handle)));
    CO_RETURN_IF_ERROR(co_await finish_file(work, source, attributes));
    CO_RETURN_IF_ERROR(co_await change_name(
        "link", file_system_.link_file(file.handle, location.directory, location.name, "",
                                       condition, nullptr)));
    co_return FileRecord{.size = attributes.size, .checksum = checksum.get_value()};
  }

  /// Copies a file with one mutation instead of four. Returns nothing if it needs the general path,
  /// which skips holes and replaces an existing file.
  Task<Result<std::optional<FileRecord>>> copy_small_file(const Location& location,
                                                          LazyArchiveFile& source,
                                                          const ArchiveAttributes& attributes) {
    const BudgetedBuffer memory =
        co_await context_.acquire_buffer(attempt_, attributes.size, kMaxIoSize);
    if (memory.buffer.get_bytes().size() < attributes.size) co_return std::nullopt;
    FileChecksum checksum{attributes.size};
    const auto read_file = [&](ArchiveFile& file) -> Result<bool> {
      RangeReader reader(file, {0, attributes.size}, memory.buffer, checksum,
                         HoleTrust::kCertainHoles);
      if (!reader.is_finished()) {
        ASSIGN_OR_RETURN(const ByteRange piece, reader.read_piece());
        if (piece.get_length() < attributes.size) return false;
      }
      ASSIGN_OR_RETURN(const ArchiveAttributes current, file.get_attributes());
      return current == attributes;
    };
    const Result<bool> is_complete = co_await source.run_and_close(read_file, attributes.size);
    if (!is_complete || !*is_complete) co_return std::nullopt;

    const WholeFile file{attributes.preserved.mode, attributes.preserved.mtime_ns,
                         memory.buffer.get_bytes().first(attributes.size)};
    const Status status =
        co_await call_store("create", attempt_.change_name(file_system_.create_whole_file(
                                          location.directory, location.name, file)));
    if (status.get_code() == EEXIST || status.get_code() == ENOSPC) co_return std::nullopt;
    CO_RETURN_IF_ERROR(status);
    context_.publisher.add_progress(attempt_, {.copied_bytes = attributes.size});
    co_return FileRecord{.size = attributes.size, .checksum = checksum.get_value()};
  }

  Task<Result<FileChecksum>> copy_contents(ChunkWork work, LazyArchiveFile& source,
                                           FileHandle handle) {
    const auto find_data = [&](ByteRange range) -> Task<Result<DataMap>> {
      co_return co_await source.run_function([&](ArchiveFile& file) {
        return map_data(file, range, context_.environment.layout.chunk_size);
      });
    };
    CO_ASSIGN_OR_RETURN(FileChecksum checksum,
                        co_await context_.distribute_chunks(attempt_, work, find_data, nullptr));
    work.chunks = {context_.get_first_chunk(work.file_size)};
    CO_ASSIGN_OR_RETURN(const FileChecksum first_chunk, co_await copy_ranges(work, source, handle));
    checksum.add_ranges(first_chunk);
    co_return checksum;
  }

  Task<Result<FileChecksum>> copy_ranges(const ChunkWork& work, LazyArchiveFile& source,
                                         FileHandle handle) {
    const BudgetedBuffer memory = co_await context_.acquire_buffer(attempt_, work.file_size);
    FileChecksum checksum{work.file_size};
    for (const ByteRange chunk : work.chunks) {
      std::optional<RangeReader> reader;
      const auto read_piece = [&](ArchiveFile& file) {
        if (!reader) reader.emplace(file, chunk, memory.buffer, checksum, HoleTrust::kCertainHoles);
        return reader->read_piece();
      };
      for (uint64_t offset = chunk.begin; offset < chunk.end;) {
        const uint64_t max_length = std::min(chunk.end - offset, memory.buffer.get_bytes().size());
        CO_RETURN_IF_ERROR(attempt_.check_active());
        CO_ASSIGN_OR_RETURN(const ByteRange piece,
                            co_await source.run_function(read_piece, max_length));
        offset = piece.end;
        const auto bytes = memory.buffer.get_bytes().first(piece.get_length());
        if (bytes.empty()) continue;
        CO_RETURN_IF_ERROR(
            co_await change_store("write", file_system_.write_file(handle, piece.begin, bytes)));
      }
      context_.publisher.add_progress(attempt_, {.copied_bytes = chunk.get_length()});
    }
    co_return checksum;
  }

  /// Checks that the source still has `attributes`, and copies them to the flushed file.
  Task<Status> finish_file(const ChunkWork& work, LazyArchiveFile& source,
                           const ArchiveAttributes& attributes) {
    // Other nodes opened the file by its path, which might have named another file by then.
    const bool was_shared = work.file_size > context_.environment.layout.chunk_size;
    CO_ASSIGN_OR_RETURN(
        const ArchiveAttributes current, co_await source.run_and_close([&](ArchiveFile& file) {
          return was_shared ? context_.environment.archive.get_attributes(work.archive_path)
                            : file.get_attributes();
        }));
    if (current != attributes) co_return make_change_error();
    if (was_shared) {
      // This ends the registrations of the other writers.
      CO_RETURN_IF_ERROR(
          co_await call_store("stat", file_system_.collect_attributes(work.store_file)));
    }
    const AttributeChange change{.mode = attributes.preserved.mode,
                                 .mtime_ns = attributes.preserved.mtime_ns};
    CO_ASSIGN_OR_RETURN(
        const Attributes stored,
        co_await change_store("setattr", file_system_.set_attributes(work.store_file, change)));
    if (stored.size == attributes.size) co_return {};
    // The file ends with a hole. Setting a size is expensive, so other files avoid it.
    const AttributeChange extension{.size = attributes.size, .mtime_ns = change.mtime_ns};
    CO_RETURN_IF_ERROR(
        co_await change_store("truncate", file_system_.set_attributes(work.store_file, extension)));
    co_return {};
  }

  WorkerContext& context_;
  Attempt& attempt_;
  FileSystem& file_system_;
  std::set<std::string> freed_names_;  ///< Of this batch.
};

}  // namespace

std::unique_ptr<Copier> create_stage_in_copier(WorkerContext& context, Attempt& attempt,
                                               FileSystem& file_system) {
  return std::make_unique<StageInCopier>(context, attempt, file_system);
}

}  // namespace mayfly::staging
