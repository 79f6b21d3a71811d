#pragma once

#include <memory>

#include "fs/api/file_system.h"

namespace mayfly::s3 {

/// Returns a view of `file_system` in which the methods that the endpoint uses fail with EACCES
/// unless the mode bits grant `user` the access that the same step needs in the mount.
std::unique_ptr<FileSystem> create_permission_checking_file_system(FileSystem& file_system,
                                                                   uid_t user);

}  // namespace mayfly::s3
