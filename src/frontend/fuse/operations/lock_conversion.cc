#include "frontend/fuse/operations/lock_conversion.h"

namespace mayfly {

FileLock decode_posix_lock(uint64_t owner, const struct flock& lock) {
  LockRange range = {.begin = static_cast<uint64_t>(lock.l_start)};
  if (lock.l_len != 0) range.end = range.begin + lock.l_len;
  if (lock.l_type == F_RDLCK) range.type = LockType::kShared;
  if (lock.l_type == F_WRLCK) range.type = LockType::kExclusive;
  return {{LockKind::kPosix, owner}, range, static_cast<uint32_t>(lock.l_pid)};
}

struct flock encode_posix_lock(const FileLock& lock) {
  const auto [type, begin, end] = lock.range;
  struct flock encoded = {.l_type = F_UNLCK,
                          .l_start = static_cast<off_t>(begin),
                          .l_len = static_cast<off_t>(end > kMaxFileSize ? 0 : end - begin),
                          .l_pid = static_cast<pid_t>(lock.process_id)};
  if (type == LockType::kShared) encoded.l_type = F_RDLCK;
  if (type == LockType::kExclusive) encoded.l_type = F_WRLCK;
  return encoded;
}

FileLock decode_flock(uint64_t owner, int operation) {
  FileLock lock = {{LockKind::kFlock, owner}};
  if ((operation & LOCK_SH) != 0) lock.range.type = LockType::kShared;
  if ((operation & LOCK_EX) != 0) lock.range.type = LockType::kExclusive;
  return lock;
}

}  // namespace mayfly
