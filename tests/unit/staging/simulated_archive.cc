#include "staging/simulated_archive.h"

#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <set>

#include "base/units.h"
#include "staging/precopy/hidden_names.h"
#include "staging/transfer/checksum.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

constexpr uint64_t kPageSize = 4 * kKiB;
/// The mtime that a modification leaves. No tree of a test has it.
constexpr int64_t kModificationTime = -1;

class Listing final : public ArchiveListing {
 public:
  explicit Listing(std::vector<ListedEntry> entries) : entries_(std::move(entries)) {}

  Result<std::vector<ListedEntry>> read_entries(size_t max_count) override {
    std::vector<ListedEntry> page;
    for (; !entries_.empty() && page.size() < max_count; entries_.pop_back()) {
      page.push_back(entries_.back());
    }
    return page;
  }

 private:
  std::vector<ListedEntry> entries_;
};

/// Orders the changes of all inodes.
int64_t get_next_ctime() {
  static std::atomic<int64_t> ctime_ns = 0;
  return ++ctime_ns;
}

}  // namespace

void PrintTo(const TreeEntry& entry, std::ostream* output) {
  *output << fmt::format("type {}, mode {:o}, mtime {}, {} bytes, checksum {:x}",
                         static_cast<int>(entry.type), entry.attributes.mode,
                         entry.attributes.mtime_ns, entry.contents.size(),
                         compute_crc64(entry.contents));
}

struct SimulatedArchive::Inode : TreeEntry {
  std::set<uint64_t> allocated_pages;
  int64_t ctime_ns = get_next_ctime();
  bool is_synced = true;
  bool is_entry_synced = true;
  std::map<const void*, ArchiveLock> locks;  ///< By `File`.

  ArchiveAttributes get_attributes() const {
    return {type, attributes, contents.size(), ctime_ns, allocated_pages.size() * kPageSize};
  }

  void set_attributes(PreservedAttributes new_attributes) {
    attributes = new_attributes;
    ctime_ns = get_next_ctime();
    is_synced = type == EntryType::kSymlink;  // A symlink is as durable as its entry.
  }

  void mark_modified() { set_attributes({attributes.mode, kModificationTime}); }
};

class SimulatedArchive::File final : public ArchiveFile {
 public:
  File(const SimulatedArchive& archive, std::string path, std::shared_ptr<Inode> inode)
      : archive_(archive), path_(std::move(path)), inode_(std::move(inode)) {}

  ~File() override { inode_->locks.erase(this); }

  Status try_lock(ArchiveLock kind) override {
    for (const auto& [file, held_kind] : inode_->locks) {
      const bool is_shared = kind == ArchiveLock::kShared && held_kind == ArchiveLock::kShared;
      if (file != this && !is_shared) return Error{EWOULDBLOCK};
    }
    inode_->locks[this] = kind;
    return {};
  }

  Result<ArchiveAttributes> get_attributes() override { return inode_->get_attributes(); }

  Status set_mode(uint32_t mode) override {
    inode_->set_attributes({mode, inode_->attributes.mtime_ns});
    return {};
  }

  Status set_mtime(int64_t mtime_ns) override {
    inode_->set_attributes({inode_->attributes.mode, mtime_ns});
    return {};
  }

  Status set_size(uint64_t size) override {
    inode_->contents.resize(size);
    inode_->mark_modified();
    return {};
  }

  Result<ByteRange> find_data(ByteRange range) override {
    if (archive_.faults_.on_hole_search) archive_.faults_.on_hole_search(path_);
    const auto first_page = inode_->allocated_pages.lower_bound(range.begin / kPageSize);
    if (first_page == inode_->allocated_pages.end()) return ByteRange{range.end, range.end};
    uint64_t end_page = *first_page;
    while (inode_->allocated_pages.contains(end_page)) ++end_page;
    return ByteRange{std::clamp(*first_page * kPageSize, range.begin, range.end),
                     std::min(end_page * kPageSize, range.end)};
  }

  Result<size_t> read_bytes(uint64_t offset, std::span<std::byte> output) override {
    RETURN_IF_ERROR(archive_.inject_fault({"read", path_}));
    if (output.empty() || offset >= inode_->contents.size()) return size_t{0};
    const size_t length =
        inode_->contents.copy(reinterpret_cast<char*>(output.data()), output.size(), offset);
    const auto& corrupts_read = archive_.faults_.corrupts_read;
    if (bypasses_cache_ && corrupts_read && corrupts_read(inode_->contents.size())) {
      output[length / 2] ^= std::byte{1};
    }
    return length;
  }

  Status write_bytes(uint64_t offset, std::span<const std::byte> bytes) override {
    RETURN_IF_ERROR(archive_.inject_fault({"write", path_}, true));
    const uint64_t end = offset + bytes.size();
    inode_->contents.resize(std::max(inode_->contents.size(), end));
    inode_->contents.replace(offset, bytes.size(), reinterpret_cast<const char*>(bytes.data()),
                             bytes.size());
    for (uint64_t page = offset / kPageSize; page * kPageSize < end; ++page) {
      inode_->allocated_pages.insert(page);
    }
    inode_->mark_modified();
    return {};
  }

  Status sync_data() override {
    RETURN_IF_ERROR(archive_.inject_fault({"fsync", path_}));
    inode_->is_synced = true;
    return {};
  }

  Status close_file() override { return archive_.inject_fault({"close", path_}); }

  Status bypass_cache(ByteRange) override {
    bypasses_cache_ = true;
    return {};
  }

 private:
  const SimulatedArchive& archive_;
  const std::string path_;
  const std::shared_ptr<Inode> inode_;
  bool bypasses_cache_ = false;
};

SimulatedArchive::SimulatedArchive() { add_tree("/", {}); }

void SimulatedArchive::add_tree(const std::string& directory, const Tree& tree) {
  inodes_.try_emplace(directory, std::make_shared<Inode>(TreeEntry{EntryType::kDirectory, {0755}}));
  for (const auto& [path, entry] : tree) {
    std::shared_ptr<Inode>& inode = inodes_[join_path(directory, path)];
    if (!inode) inode = std::make_shared<Inode>();
    *inode = {entry, {}, get_next_ctime()};
    for (uint64_t page = 0; page * kPageSize < entry.contents.size(); ++page) {
      if (entry.contents.find_first_not_of('\0', page * kPageSize) < (page + 1) * kPageSize) {
        inode->allocated_pages.insert(page);
      }
    }
  }
}

Tree SimulatedArchive::get_tree(const std::string& directory) const {
  Tree tree;
  for (const auto& [path, inode] : inodes_) {
    if (path.starts_with(directory + "/")) tree[path.substr(directory.size() + 1)] = *inode;
  }
  return tree;
}

SimulatedArchive SimulatedArchive::make_copy() const {
  SimulatedArchive copy;
  for (const auto& [path, inode] : inodes_) {
    copy.inodes_[path] = std::make_shared<Inode>(*inode);
    copy.inodes_[path]->locks.clear();
  }
  return copy;
}

std::vector<std::string> SimulatedArchive::get_unsynced_paths() const {
  std::vector<std::string> paths;
  for (const auto& [path, inode] : inodes_) {
    if (!inode->is_synced || !inode->is_entry_synced) paths.push_back(path);
  }
  return paths;
}

uint64_t SimulatedArchive::get_allocated_bytes(const std::string& path) const {
  return inodes_.at(path)->allocated_pages.size() * kPageSize;
}

Status SimulatedArchive::inject_fault(const Operation& operation, bool is_mutation) const {
  if (is_mutation && faults_.is_read_only) return Error{EROFS};
  return faults_.before_operation ? faults_.before_operation(operation) : Status();
}

auto SimulatedArchive::find_inode(const Operation& operation, bool is_mutation) const
    -> Result<std::shared_ptr<Inode>> {
  RETURN_IF_ERROR(inject_fault(operation, is_mutation));
  ASSIGN_OR_RETURN(const std::string path, resolve_path(operation.path));
  const auto found = inodes_.find(path);
  if (found == inodes_.end()) return Error{ENOENT};
  return found->second;
}

Result<std::string> SimulatedArchive::resolve_path(const std::string& path) const {
  if (path.find("/..") == std::string::npos && !path.ends_with("/.")) return path;
  std::string resolved = "/";
  for (const std::string& name : split_path(path)) {
    if (name == ".." && !inodes_.contains(resolved)) return Error{ENOENT};
    resolved = name == ".." ? get_parent_path(resolved) : join_path(resolved, name);
  }
  return resolved;
}

Status SimulatedArchive::modify_parent(const std::string& path) {
  if (get_last_component(path).size() > NAME_MAX) return Error{ENAMETOOLONG};
  const auto parent = inodes_.find(std::filesystem::path(path).parent_path());
  if (parent == inodes_.end()) return Error{ENOENT};
  if ((parent->second->attributes.mode & S_IWUSR) == 0) return Error{EACCES};
  parent->second->mark_modified();
  return {};
}

auto SimulatedArchive::create_inode(const Operation& operation, TreeEntry entry)
    -> Result<std::shared_ptr<Inode>> {
  if (inodes_.contains(operation.path)) return Error{EEXIST};
  RETURN_IF_ERROR(inject_fault(operation, true));
  RETURN_IF_ERROR(modify_parent(operation.path));
  const auto inode = std::make_shared<Inode>(std::move(entry));
  inode->mark_modified();
  inode->is_entry_synced = false;
  return inodes_[operation.path] = inode;
}

std::vector<ListedEntry> SimulatedArchive::list_directory(const std::string& path) const {
  const std::string prefix = path == "/" ? path : path + "/";
  std::vector<ListedEntry> entries;
  for (auto found = inodes_.upper_bound(prefix);
       found != inodes_.end() && found->first.starts_with(prefix); ++found) {
    const std::string name = found->first.substr(prefix.size());
    if (name.find('/') == std::string::npos) entries.push_back({name, found->second->type});
  }
  return entries;
}

Result<ArchiveAttributes> SimulatedArchive::get_attributes(const std::string& path) {
  ASSIGN_OR_RETURN(const auto inode, find_inode({"lstat", path}));
  return inode->get_attributes();
}

Status SimulatedArchive::set_mtime(const std::string& path, int64_t mtime_ns) {
  ASSIGN_OR_RETURN(const auto inode, find_inode({"utimensat", path}, true));
  inode->set_attributes({inode->attributes.mode, mtime_ns});
  return {};
}

Status SimulatedArchive::set_mode(const std::string& path, uint32_t mode) {
  ASSIGN_OR_RETURN(const auto inode, find_inode({"chmod", path}, true));
  inode->set_attributes({mode, inode->attributes.mtime_ns});
  return {};
}

Result<std::unique_ptr<ArchiveFile>> SimulatedArchive::open_file(const std::string& path,
                                                                 OpenMode) {
  ASSIGN_OR_RETURN(const auto inode, find_inode({"open", path}));
  return std::make_unique<File>(*this, path, inode);
}

Result<std::unique_ptr<ArchiveFile>> SimulatedArchive::create_file(const std::string& path,
                                                                   uint32_t mode) {
  ASSIGN_OR_RETURN(const auto inode, create_inode({"creat", path}, {.attributes = {mode}}));
  return std::make_unique<File>(*this, path, inode);
}

Result<std::string> SimulatedArchive::read_symlink(const std::string& path) {
  ASSIGN_OR_RETURN(const auto inode, find_inode({"readlink", path}));
  return inode->contents;
}

Status SimulatedArchive::make_symlink(const std::string& path, const std::string& target) {
  RETURN_IF_ERROR(create_inode({"symlink", path}, {EntryType::kSymlink, {0777}, target}));
  return {};
}

Status SimulatedArchive::make_link(const std::string& path, const std::string& new_path) {
  ASSIGN_OR_RETURN(const auto inode, find_inode({"link", path, new_path}, true));
  if (inodes_.contains(new_path)) return Error{EEXIST};
  RETURN_IF_ERROR(modify_parent(new_path));
  inode->ctime_ns = get_next_ctime();
  inodes_[new_path] = inode;
  return {};
}

Status SimulatedArchive::rename_file(const std::string& path, const std::string& new_path) {
  ASSIGN_OR_RETURN(const auto inode, find_inode({"rename", path, new_path}, true));
  const auto replaced = inodes_.find(new_path);
  const bool is_directory = inode->type == EntryType::kDirectory;
  if (replaced != inodes_.end()) {
    if (is_directory != (replaced->second->type == EntryType::kDirectory)) {
      return Error{is_directory ? ENOTDIR : EISDIR};
    }
    if (!list_directory(new_path).empty()) return Error{ENOTEMPTY};
  }
  RETURN_IF_ERROR(modify_parent(new_path));
  inodes_.erase(path);
  inode->is_entry_synced = false;
  inodes_[new_path] = inode;
  for (auto found = inodes_.lower_bound(path + "/");
       found != inodes_.end() && found->first.starts_with(path + "/");) {
    inodes_[new_path + found->first.substr(path.size())] = found->second;
    found = inodes_.erase(found);
  }
  return {};
}

Status SimulatedArchive::unlink_file(const std::string& path) {
  RETURN_IF_ERROR(find_inode({"unlink", path}, true));
  RETURN_IF_ERROR(modify_parent(*resolve_path(path)));
  inodes_.erase(*resolve_path(path));
  return {};
}

Status SimulatedArchive::make_directory(const std::string& path, std::optional<uint32_t> mode) {
  RETURN_IF_ERROR(create_inode({"mkdir", path}, {EntryType::kDirectory, {mode.value_or(0755)}}));
  return {};
}

Status SimulatedArchive::remove_directory(const std::string& path) {
  RETURN_IF_ERROR(find_inode({"rmdir", path}, true));
  const std::string resolved = *resolve_path(path);
  if (!list_directory(resolved).empty()) return Error{ENOTEMPTY};
  RETURN_IF_ERROR(modify_parent(resolved));
  inodes_.erase(resolved);
  return {};
}

Result<std::unique_ptr<ArchiveListing>> SimulatedArchive::open_directory(const std::string& path,
                                                                         HiddenEntries hidden) {
  ASSIGN_OR_RETURN(const auto inode, find_inode({"opendir", path}));
  if (inode->type != EntryType::kDirectory) return Error{ENOTDIR};
  std::vector<ListedEntry> entries = list_directory(*resolve_path(path));
  std::erase_if(entries, [&](const ListedEntry& entry) {
    return hidden == HiddenEntries::kOmitted && staging::is_hidden_name(entry.name);
  });
  return std::make_unique<Listing>(std::move(entries));
}

Status SimulatedArchive::sync_directory(const std::string& path, DirectoryUpdate update) {
  ASSIGN_OR_RETURN(const auto inode, find_inode({"fsync", path}, update.mode || update.mtime_ns));
  if (update.mode || update.mtime_ns) {
    inode->set_attributes({update.mode.value_or(inode->attributes.mode),
                           update.mtime_ns.value_or(inode->attributes.mtime_ns)});
  }
  inode->is_synced = true;
  const std::string resolved = *resolve_path(path);
  for (const ListedEntry& entry : list_directory(resolved)) {
    inodes_.at(join_path(resolved, entry.name))->is_entry_synced = true;
  }
  return {};
}

}  // namespace mayfly
