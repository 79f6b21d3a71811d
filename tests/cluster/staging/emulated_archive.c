// A preload library that gives the file system of $EMULATED_ARCHIVE the habits of another one.
//
//   WHOLE_SECONDS   Times have no fraction, as on Lustre, and lag CLOCK_LAG_SECONDS behind.
//   FALSE_HOLES     It has the type of GPFS, and SEEK_DATA finds no data.
//   REFUSES_SETUID  chmod refuses the setuid bit.
//   REWRITTEN_PATH  After its first read, this file is filled with 'b' and keeps its size.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

enum { kGpfsType = 0x47504653, kPathSize = 4096 };

static int has_path_prefix(int descriptor, const char* prefix) {
  char link[64];
  char path[kPathSize] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return prefix && readlink(link, path, sizeof path - 1) > 0 && strstr(path, prefix) == path;
}

static int has_false_holes(int descriptor) {
  return getenv("FALSE_HOLES") && has_path_prefix(descriptor, getenv("EMULATED_ARCHIVE"));
}

int statx(int directory, const char* path, int flags, unsigned mask, struct statx* status) {
  const int result = syscall(SYS_statx, directory, path, flags, mask, status);
  if (result != 0 || !getenv("WHOLE_SECONDS")) return result;
  const char* archive = getenv("EMULATED_ARCHIVE");
  if (*path ? strstr(path, archive) != path : !has_path_prefix(directory, archive)) return 0;
  status->stx_mtime.tv_nsec = status->stx_ctime.tv_nsec = 0;
  const char* lag = getenv("CLOCK_LAG_SECONDS");
  if (lag) status->stx_ctime.tv_sec -= atol(lag);
  return 0;
}

int fstatfs(int descriptor, struct statfs* status) {
  const int result = syscall(SYS_fstatfs, descriptor, status);
  if (result == 0 && has_false_holes(descriptor)) status->f_type = kGpfsType;
  return result;
}

off_t lseek(int descriptor, off_t offset, int whence) {
  if (whence != SEEK_DATA || !has_false_holes(descriptor))
    return syscall(SYS_lseek, descriptor, offset, whence);
  errno = ENXIO;
  return -1;
}

int chmod(const char* path, mode_t mode) {
  if (!getenv("REFUSES_SETUID") || !(mode & S_ISUID))
    return syscall(SYS_fchmodat, AT_FDCWD, path, mode);
  errno = EPERM;
  return -1;
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  const ssize_t count = syscall(SYS_pread64, descriptor, buffer, size, offset);
  const char* path = getenv("REWRITTEN_PATH");
  if (count <= 0 || !has_path_prefix(descriptor, path) || *(char*)buffer == 'b') return count;
  FILE* file = fopen(path, "r+e");
  struct stat status;
  fstat(descriptor, &status);
  for (off_t index = 0; index < status.st_size; ++index) fputc_unlocked('b', file);
  fclose(file);
  return count;
}
