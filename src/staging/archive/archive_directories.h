#pragma once

#include "staging/archive/archive.h"

/// Blocking helpers that give the archive's directories and files their modes.
///
/// Everything is created with the store's mode as the argument of `mkdir` or `open`, so the archive
/// applies the parent's group, setgid bit, default ACL and layout as it does for a direct write. No
/// later `chmod` adds a permission for the group or for others, which would widen the ACL's mask.
///
/// A directory that is read-only in the store needs the owner's permissions until it is filled. For
/// that time it is *provisional*: it also has the sticky and the setuid bit, by which a repeated
/// attempt tells it from a directory that existed before and must keep its mode. Where `chmod`
/// refuses the setuid bit, or would clear the setgid bit, the directory has a marker file instead.
namespace mayfly::staging {

/// Creates the directory `path` for one that has `store_mode`. It is writable for its owner, and
/// provisional unless `store_mode` has all of the owner's permissions. Fails with EEXIST if the
/// name exists. The entry is not durable until the parent is synced.
Status create_directory(Archive& archive, const std::string& path, uint32_t store_mode);

/// Creates the missing ancestors of `path` durably, as `mkdir -p` does.
Status create_ancestors(Archive& archive, const std::string& path);

/// Durably creates the `ARCHIVE_DIR` of a transfer and its ancestors, unless they exist. It is
/// never provisional.
Status create_root_directory(Archive& archive, const std::string& path, uint32_t store_mode);

/// Makes the existing directory `path`, which has `archive_mode`, writable if it is the user's own.
/// Returns the mode to restore once it is filled, if that differs. Until then it has the sticky and
/// the setuid bit, by which a repeated call recognizes it.
Result<std::optional<uint32_t>> unlock_directory(Archive& archive, const std::string& path,
                                                 uint32_t archive_mode, uint32_t store_mode);

/// Gives the directory `path` all of its owner's permissions, unless it is missing or another
/// user's.
Status make_directory_writable(Archive& archive, const std::string& path);

/// Ends the provisional state of the directory `path` if it has it, sets its mtime, and makes both
/// and its entries durable. Any other directory keeps its mode. Does not fail because the directory
/// is another user's. With `is_own`, `create_directory` is known to have made it.
Status finish_directory(Archive& archive, const std::string& path, PreservedAttributes store,
                        bool is_own = false);

/// As `Archive::remove_directory`, for a directory that may be provisional.
Status remove_empty_directory(Archive& archive, const std::string& path);

/// Returns the argument of `Archive::create_file` for a copy of a file that has `store_mode`.
uint32_t get_initial_file_mode(uint32_t store_mode);

/// Returns the mode of that copy once it is written, given the mode that its creation gave it.
uint32_t get_final_file_mode(uint32_t archive_mode, uint32_t store_mode);

}  // namespace mayfly::staging
