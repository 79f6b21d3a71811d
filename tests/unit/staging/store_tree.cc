#include "staging/store_tree.h"

#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

Task<Result<FileId>> resolve_parent(FileSystem& file_system, const std::string& path) {
  return resolve_store_path(file_system, path.substr(0, path.rfind('/')));
}

Task<Result<std::string>> read_contents(FileSystem& file_system, const Attributes& attributes) {
  if (attributes.type == FileType::kSymlink)
    co_return co_await file_system.read_symlink(attributes.id);
  CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await file_system.open_file(attributes.id, {}));
  std::string contents(attributes.size, '?');
  for (uint64_t offset = 0; offset < contents.size(); offset += kMaxIoSize) {
    const auto output = std::as_writable_bytes(std::span(contents)).subspan(offset);
    CO_ASSIGN_OR_RETURN(
        const ReadResult result,
        co_await file_system.read_file(file.handle, offset, std::min(kMaxIoSize, output.size())));
    copy_blocks(result.blocks, offset, output.first(result.length));
  }
  CO_RETURN_IF_ERROR(co_await file_system.close_file(file.handle));
  co_return contents;
}

Task<Status> read_subtree(FileSystem& file_system, FileId directory, std::string prefix,
                          Tree& tree) {
  DirectoryCursor cursor{directory};
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await file_system.read_directory(cursor));
    if (entries.empty()) co_return {};
    for (const DirectoryEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const Attributes attributes,
                          co_await file_system.get_attributes(entry.id));
      const std::string path = join_path(prefix, entry.name);
      TreeEntry& result = tree[path];
      result.attributes = {attributes.mode, attributes.mtime_ns};
      if (entry.type == FileType::kDirectory) {
        result.type = EntryType::kDirectory;
        CO_RETURN_IF_ERROR(co_await read_subtree(file_system, entry.id, path, tree));
      } else {
        if (entry.type == FileType::kSymlink) result.type = EntryType::kSymlink;
        CO_ASSIGN_OR_RETURN(result.contents, co_await read_contents(file_system, attributes));
      }
    }
  }
}

}  // namespace

Task<Result<FileId>> resolve_store_path(FileSystem& file_system, std::string path) {
  Attributes attributes{.id = kRootDirectory};
  for (const std::string& name : split_path(path)) {
    CO_ASSIGN_OR_RETURN(attributes, co_await file_system.look_up(attributes.id, name));
  }
  co_return attributes.id;
}

Task<Result<std::string>> read_store_file(FileSystem& file_system, std::string path) {
  CO_ASSIGN_OR_RETURN(const FileId file, co_await resolve_store_path(file_system, path));
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await file_system.get_attributes(file));
  co_return co_await read_contents(file_system, attributes);
}

Task<Result<Tree>> read_store_tree(FileSystem& file_system, std::string path) {
  CO_ASSIGN_OR_RETURN(const FileId directory, co_await resolve_store_path(file_system, path));
  Tree tree;
  CO_RETURN_IF_ERROR(co_await read_subtree(file_system, directory, "", tree));
  co_return tree;
}

Task<Result<FileHandle>> open_and_write_file(FileSystem& file_system, std::string path,
                                             std::string contents) {
  CO_ASSIGN_OR_RETURN(const FileId parent, co_await resolve_parent(file_system, path));
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await file_system.create_file(parent, get_last_component(path), 0644,
                                                       {.is_writable = true, .truncates = true}));
  CO_RETURN_IF_ERROR(
      co_await file_system.write_file(file.handle, 0, std::as_bytes(std::span(contents))));
  co_return file.handle;
}

Task<Status> write_store_file(FileSystem& file_system, std::string path, std::string contents) {
  CO_ASSIGN_OR_RETURN(const FileHandle handle,
                      co_await open_and_write_file(file_system, path, contents));
  co_return co_await file_system.close_file(handle);
}

Task<Status> rename_store_file(FileSystem& file_system, std::string path, std::string new_path) {
  CO_ASSIGN_OR_RETURN(const FileId parent, co_await resolve_parent(file_system, path));
  CO_ASSIGN_OR_RETURN(const FileId new_parent, co_await resolve_parent(file_system, new_path));
  co_return co_await file_system.rename_entry(parent, get_last_component(path), new_parent,
                                              get_last_component(new_path), true);
}

}  // namespace mayfly
