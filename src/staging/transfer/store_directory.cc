#include "staging/transfer/store_directory.h"

#include <bit>

#include "staging/archive/temporary_name.h"
#include "staging/precopy/hidden_names.h"

namespace mayfly::staging {

EntryType get_entry_type(FileType type) {
  if (type == FileType::kRegular) return EntryType::kRegular;
  if (type == FileType::kDirectory) return EntryType::kDirectory;
  return type == FileType::kSymlink ? EntryType::kSymlink : EntryType::kOther;
}

Task<Status> StoreDirectory::open_source() {
  // The record names only the archive path, which does not reveal a mistyped store path.
  const std::string operation =
      work_.path.empty() ? "lookup of " + attempt_.get_job().transfer.store_path : "lookup";
  CO_ASSIGN_OR_RETURN(Attributes source, co_await call_store(operation, look_up_source()));
  if (attempt_.get_job().mode == JobMode::kCopy) {
    // The mtime may lack the latest changes of other nodes.
    CO_ASSIGN_OR_RETURN(source,
                        co_await call_store("stat", file_system_.collect_attributes(source.id)));
  }
  cursor_.directory = source.id;
  attributes_ = {source.mode, source.mtime_ns};
  co_return {};
}

Task<Result<std::vector<ListedEntry>>> StoreDirectory::read_entries() {
  CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> page,
                      co_await call_store("readdir", read_source_page()));
  std::vector<ListedEntry> entries;
  entries.reserve(page.size());
  for (DirectoryEntry& entry : page) {
    entries.push_back({std::move(entry.name), get_entry_type(entry.type), entry.id.value});
  }
  co_return entries;
}

Task<Result<ListedEntry>> StoreDirectory::look_up_entry(const std::string& name) {
  if (source_file_ && source_file_->name != name) co_return Error{ENOENT};
  CO_ASSIGN_OR_RETURN(const Attributes entry,
                      co_await call_store("lookup", file_system_.look_up(cursor_.directory, name)));
  co_return ListedEntry{name, get_entry_type(entry.type), entry.id.value};
}

std::string StoreDirectory::get_hidden_name() const {
  const Transfer& transfer = attempt_.get_job().transfer;
  std::string identity =
      fmt::format("{} {} {}", work_.store_parent.value, cursor_.directory.value, attributes_.mode);
  if (transfer.has_committed_precopies) identity += " " + get_last_component(work_.path);
  return make_hidden_name(transfer.precopy_directory, hash_name(identity));
}

/// Returns the parent directory if the transfer's store path names a regular file.
Task<Result<Attributes>> StoreDirectory::look_up_source() {
  const std::vector<std::string> names = get_store_components(attempt_.get_job(), work_);
  if (names.empty()) co_return co_await file_system_.get_attributes(kRootDirectory);
  Attributes source{.id = work_.store_parent};
  for (const std::string& name : names) {
    const FileId parent = source.id;
    CO_ASSIGN_OR_RETURN(source, co_await file_system_.look_up(parent, name));
    if (source.type == FileType::kRegular && work_.path.empty() && &name == &names.back()) {
      source_file_ = {name, source.id, source.type};
      co_return co_await file_system_.get_attributes(parent);
    }
    if (source.type != FileType::kDirectory) co_return Error{ENOTDIR};
  }
  co_return source;
}

/// A listing node by node costs the fewest messages. But each file goes to its primary, so a large
/// directory keeps all nodes busy only if a visit of a node yields one or two batches. The entries
/// of the first nodes show how many shards that takes.
Task<Result<std::vector<DirectoryEntry>>> StoreDirectory::read_first_pages() {
  constexpr size_t kMaxFilesPerNode = 128;
  constexpr size_t kMaxFilesPerVisit = 64;
  constexpr size_t kMinSampleCount = 8;
  constexpr size_t kMaxUnsampledNodeCount = 8;
  const StagingEnvironment& environment = attempt_.get_environment();
  const uint32_t node_count = environment.membership.get_view().get_node_count();
  if (node_count <= kMaxUnsampledNodeCount) {
    cursor_.shards_per_visit = 1;
    co_return co_await file_system_.read_directory(cursor_);
  }
  const size_t shards_per_node = divide_rounding_up(environment.layout.shard_count, node_count);
  std::vector<DirectoryEntry> entries;
  std::map<uint32_t, size_t> file_counts;  // By the first primary.
  size_t max_count = 0;
  const auto get_shards_per_visit = [&] {
    return static_cast<uint32_t>(shards_per_node * kMaxFilesPerVisit / max_count);
  };
  Status status;
  do {
    Result<std::vector<DirectoryEntry>> page = co_await file_system_.read_directory(cursor_);
    if (!page) status = page.get_error();
    if (!page) break;
    for (DirectoryEntry& entry : *page) {
      const ShardId shard = environment.layout.get_entry_shard(cursor_.directory, entry.name);
      max_count = std::max(max_count, ++file_counts[shard.value % node_count]);
      if (max_count <= kMaxFilesPerNode) entries.push_back(std::move(entry));
    }
  } while (!cursor_.remaining.empty() && cursor_.remaining.back().first_group == 0 &&
           (max_count <= kMaxFilesPerNode || get_shards_per_visit() > 1));
  // The maximum of a few small counts says little about their mean.
  if (max_count >= kMinSampleCount) estimated_entry_count_ = max_count * node_count;
  if (max_count > kMaxFilesPerNode) {
    cursor_ = {.directory = cursor_.directory,
               .shards_per_visit = std::max(1U, std::bit_floor(get_shards_per_visit()))};
    co_return co_await file_system_.read_directory(cursor_);
  }
  if (entries.empty()) CO_RETURN_IF_ERROR(status);
  listing_status_ = status;
  co_return entries;
}

Task<Result<std::vector<DirectoryEntry>>> StoreDirectory::read_source_page() {
  CO_RETURN_IF_ERROR(listing_status_);
  if (!source_file_) {
    const bool chooses_order = !cursor_.has_started && attempt_.get_job().mode != JobMode::kMeasure;
    co_return co_await (chooses_order ? read_first_pages() : file_system_.read_directory(cursor_));
  }
  if (std::exchange(is_source_file_listed_, true)) co_return std::vector<DirectoryEntry>();
  co_return std::vector(1, *source_file_);
}

}  // namespace mayfly::staging
