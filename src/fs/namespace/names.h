#pragma once

// Operations on directory entries.

#include "fs/api/client.h"

namespace mayfly {

/// Selects among `FileSystem::look_up`, `look_up_for_reading` and `look_up_for_opening`.
enum class LookUpPurpose : uint8_t { kAttributes, kReading, kOpening };

/// File data to request with a lookup, and what has arrived of it. See `EntryGrant::contents`.
struct LookUpContents {
  std::vector<ByteRange> ranges;
  bool is_for_reader = false;  ///< An application is likely to open the file for reading.
  FileId file;
  uint64_t version = 0;
  std::vector<std::optional<BlockList>> blocks;  ///< Not verified.
};

/// Returns the file of `name`, whose attributes are then as current as `purpose` requires.
Task<Result<FileRef>> look_up_name(Client& client, const EntryName& name, LookUpPurpose purpose,
                                   RequestScope scope);

/// As above. `contents` may be null.
Task<Result<FileRef>> look_up_with_contents(Client& client, const EntryName& name,
                                            LookUpPurpose purpose, LookUpContents* contents,
                                            RequestScope scope);

/// See `FileSystem::are_hard_links`. It sends one request if `name` is cached.
Task<Result<bool>> check_hard_links(Client& client, const EntryName& name,
                                    const EntryName& other_name, RequestScope scope);

/// Returns the new file. This node is a writer of a regular one, and must close it.
Task<Result<FileRef>> create_entry(Client& client, const CreateEntry& request, RequestScope scope);

/// As above, for a file that may later become `name`.
Task<Result<FileRef>> create_unnamed_inode(Client& client, const EntryName& name, uint32_t mode,
                                           RequestScope scope);

/// Keeps the directory alive until the request is decided, so `scope` must have no deadline.
Task<Status> link_inode(Client& client, LinkFile request, PathLeaseFlag was_path_leased,
                        RequestScope scope);

Task<Status> create_closed_file(Client& client, const EntryName& name, WholeFile file,
                                RequestScope scope);

/// Returns the attributes of `file` with its new name.
Task<Result<Attributes>> create_link(Client& client, const EntryName& name, FileState& file,
                                     RequestScope scope);

Task<Status> remove_entry(Client& client, RemoveEntry request, RequestScope scope);

/// Keeps the target directory alive until the rename is decided, so `scope` must have no deadline.
Task<Status> move_entry(Client& client, RenameEntry request, PathLeaseFlag was_path_leased,
                        RequestScope scope);

}  // namespace mayfly
