#include "bench/phases.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <memory>
#include <mutex>
#include <optional>

namespace mayfly::bench {
namespace {

/// Accepts the error `code` in a retry, where it means that the first attempt took effect.
Status accept_on_retry(const StepContext& context, int code, const Status& status) {
  return context.is_retry && status.get_code() == code ? Status() : status;
}

Status unlink_file(const StepContext& context, const std::string& relative_path) {
  const std::string path = context.tree.resolve_path(relative_path);
  return accept_on_retry(context, ENOENT,
                         check_system_call(::unlink(path.c_str()), "unlink", path));
}

Status remove_directory(const StepContext& context, const std::string& relative_path) {
  const std::string path = context.tree.resolve_path(relative_path);
  return accept_on_retry(context, ENOENT, check_system_call(::rmdir(path.c_str()), "rmdir", path));
}

Status transfer_records(const StepContext& context, const Records& records, CheckedFile& file,
                        Status (CheckedFile::*transfer_range)(uint64_t, size_t)) {
  for (uint64_t index = 0; index < records.count; ++index) {
    RETURN_IF_ERROR(context.statistics.measure_operation(records.size, [&] {
      return (file.*transfer_range)(records.offset + index * records.stride, records.size);
    }));
  }
  return {};
}

Status write_records_and_close(const StepContext& context, const Records& records,
                               CheckedFile file) {
  RETURN_IF_ERROR(transfer_records(context, records, file, &CheckedFile::write_range));
  RETURN_IF_ERROR(file.sync());
  return file.close();
}

/// The files that the ranks of this process keep open across a barrier. Thread-safe.
class OpenFileTable {
 public:
  void add_file(const Rank& rank, CheckedFile file) {
    const std::lock_guard lock(mutex_);
    files_.insert_or_assign(rank.index, std::move(file));
  }

  /// Returns nothing if the rank has moved here from a lost node.
  std::optional<CheckedFile> take_file(const Rank& rank) {
    const std::lock_guard lock(mutex_);
    auto entry = files_.extract(rank.index);
    return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
  }

 private:
  std::mutex mutex_;
  std::map<uint64_t, CheckedFile> files_;
};

}  // namespace

FileSet distribute_files(uint64_t file_count, std::function<FileSpec(uint64_t index)> get_file) {
  return {[=](const Rank& rank) { return rank.get_item_count(file_count); },
          [=](const Rank& rank, uint64_t index) { return get_file(rank.get_item_index(index)); }};
}

FileSet make_single_file_set(const FileSpec& file) {
  return distribute_files(1, [=](uint64_t) { return file; });
}

FileSet make_files_per_rank(const std::string& directory, uint64_t file_count, uint64_t file_size,
                            uint64_t seed) {
  const auto get_file = [=](const Rank& rank, uint64_t index) {
    return FileSpec{fmt::format("{}/rank_{:05}.{}", directory, rank.index, index), file_size, seed};
  };
  return {make_fixed_count(file_count), get_file};
}

FileSet get_peer_files(const FileSet& files, uint64_t node_distance) {
  return {[=](const Rank& rank) { return files.get_file_count(rank.get_peer(node_distance)); },
          [=](const Rank& rank, uint64_t index) {
            return files.get_file(rank.get_peer(node_distance), index);
          }};
}

Phase make_file_phase(std::string name, const FileSet& files, FileOperation operation) {
  const auto run_step = [=](const StepContext& context, uint64_t index) {
    const FileSpec file = files.get_file(context.rank, index);
    return context.statistics.measure_operation(file.size,
                                                [&] { return operation(context, file); });
  };
  return {std::move(name), files.get_file_count, run_step};
}

Phase make_write_phase(std::string name, const FileSet& files, SyncMode sync_mode) {
  return make_file_phase(std::move(name), files, [=](const auto& context, const auto& file) {
    return context.tree.write_file(file, sync_mode);
  });
}

Phase make_read_phase(std::string name, const FileSet& files) {
  return make_file_phase(std::move(name), files, [](const auto& context, const auto& file) {
    return context.tree.read_file(file);
  });
}

Phase make_unlink_phase(std::string name, const FileSet& files) {
  const auto run_step = [=](const StepContext& context, uint64_t index) {
    const std::string path = files.get_file(context.rank, index).path;
    return context.statistics.measure_operation(0, [&] { return unlink_file(context, path); });
  };
  return {std::move(name), files.get_file_count, run_step};
}

RecordLayout make_shared_layout(const std::string& path, uint64_t record_count, uint64_t seed) {
  return [=](const Rank& rank) {
    const uint64_t stride = rank.count * kSharedRecordSize;
    return Records{.file = {path, record_count * stride, seed},
                   .size = kSharedRecordSize,
                   .count = record_count,
                   .offset = rank.index * kSharedRecordSize,
                   .stride = stride};
  };
}

Phase make_shared_create_phase(std::string name, const std::string& path) {
  return make_write_phase(std::move(name), make_single_file_set({path}));
}

Phase make_record_write_phase(std::string name, RecordLayout layout) {
  const auto run_step = [=](const StepContext& context, uint64_t) -> Status {
    const Records records = layout(context.rank);
    ASSIGN_OR_RETURN(CheckedFile file, context.tree.open_file(records.file, O_WRONLY | O_CREAT));
    return write_records_and_close(context, records, std::move(file));
  };
  return {std::move(name), make_fixed_count(1), run_step};
}

std::vector<Phase> make_truncating_write_phases(std::string open_name, std::string write_name,
                                                RecordLayout layout) {
  const auto open_files = std::make_shared<OpenFileTable>();
  const auto open_file = [=](const StepContext& context, uint64_t) {
    return context.statistics.measure_operation(0, [&]() -> Status {
      ASSIGN_OR_RETURN(CheckedFile file, context.tree.open_file(layout(context.rank).file,
                                                                O_WRONLY | O_CREAT | O_TRUNC));
      open_files->add_file(context.rank, std::move(file));
      return {};
    });
  };
  Phase write_phase = make_record_write_phase(std::move(write_name), layout);
  write_phase.run_step = [=, reopen_and_write = write_phase.run_step](const StepContext& context,
                                                                      uint64_t step_index) {
    std::optional<CheckedFile> file = open_files->take_file(context.rank);
    return file ? write_records_and_close(context, layout(context.rank), *std::move(file))
                : reopen_and_write(context, step_index);
  };
  return {{std::move(open_name), make_fixed_count(1), open_file}, std::move(write_phase)};
}

Phase make_record_read_phase(std::string name, RecordLayout layout) {
  const auto run_step = [=](const StepContext& context, uint64_t) -> Status {
    const Records records = layout(context.rank.get_peer(1));
    ASSIGN_OR_RETURN(CheckedFile file, context.tree.open_file(records.file, O_RDONLY));
    RETURN_IF_ERROR(file.check_size());
    RETURN_IF_ERROR(transfer_records(context, records, file, &CheckedFile::read_range));
    return file.close();
  };
  return {std::move(name), make_fixed_count(1), run_step};
}

Phase make_slab_phase(std::string name, uint64_t read_count, uint64_t file_count,
                      std::function<FileSpec(uint64_t index)> get_file) {
  const auto run_step = [=](const StepContext& context, uint64_t index) {
    const FileSpec file = get_file(index % file_count);
    const uint64_t slab_index = context.rank.get_item_index(index / file_count);
    const uint64_t slab_size = std::min(kSlabSize, file.size);
    return context.statistics.measure_operation(
        slab_size, [&] { return context.tree.read_slab(file, slab_index, slab_size); });
  };
  return {std::move(name), make_fixed_count(read_count), run_step};
}

Phase make_serial_phase(std::string name, std::function<Status(const StepContext&)> operation) {
  const auto run_step = [=](const StepContext& context, uint64_t) {
    return context.statistics.measure_operation(0, [&] { return operation(context); });
  };
  return {std::move(name), [](const Rank& rank) { return rank.index == 0 ? 1 : 0; }, run_step};
}

Status create_directory(const StepContext& context, const FileTree& tree, const std::string& path) {
  const std::string full_path = tree.resolve_path(path);
  return accept_on_retry(context, EEXIST,
                         check_system_call(::mkdir(full_path.c_str(), 0777), "mkdir", full_path));
}

Phase make_mkdir_phase(std::string name, std::vector<std::string> paths) {
  return make_serial_phase(std::move(name), [=](const StepContext& context) -> Status {
    for (const auto& path : paths) RETURN_IF_ERROR(create_directory(context, context.tree, path));
    return {};
  });
}

Phase make_rmdir_phase(std::string name, std::vector<std::string> paths) {
  return make_serial_phase(std::move(name), [=](const StepContext& context) -> Status {
    for (const auto& path : paths) RETURN_IF_ERROR(remove_directory(context, path));
    return {};
  });
}

}  // namespace mayfly::bench
