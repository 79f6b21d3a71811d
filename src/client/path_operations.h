#pragma once

// The operations on paths. Arguments are those of the *at system calls. Each fails with
// `kUseMount`, without any effect, if the caller must make that system call instead.

#include "client/mount_table.h"

namespace mayfly::client {

inline constexpr int kUseMount = -ipc::kUseMount;

int get_path_status(int directory, const char* path, bool follows_symlink, struct stat& status);

/// `access` is F_OK, or a mask of R_OK, W_OK and X_OK.
int check_path_access(int directory, const char* path, bool follows_symlink, int access);

/// The caller has applied the umask to `mode`.
int make_directory(int directory, const char* path, mode_t mode);
int remove_directory(int directory, const char* path);
int unlink_file(int directory, const char* path);
int rename_entry(int directory, const char* path, int new_directory, const char* new_path,
                 unsigned flags);

}  // namespace mayfly::client
