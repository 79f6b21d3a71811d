#pragma once

/* The C API of Mayfly: file I/O whose reads use memory that is shared with the node's daemon.
 *
 * A path is an ordinary path, absolute or relative to the working directory. For every other call,
 * and where shared memory cannot serve a read, the library makes the system call of the same name,
 * so the results are always those of that system call.
 *
 * Every function returns a negated errno value on failure, and leaves errno unchanged. All are
 * thread-safe. See docs/c-api.md. */

#include <stddef.h>
#include <stdint.h>
#include <sys/stat.h>
#include <sys/types.h>

#ifdef __cplusplus
extern "C" {
#endif

#pragma GCC visibility push(default)

/* An open file. It has no file offset. In the child of a fork its calls fail with EBADF. */
typedef struct mayfly_file mayfly_file; /* NOLINT(readability-identifier-naming): a C name. */

/* Opens `path` as open(2) does, and sets `*file`. Returns 0. */
int mayfly_open(const char* path, int flags, mode_t mode, mayfly_file** file);

/* Publishes the file's writes to all nodes, and frees `file` even if that fails. No other call on
 * `file` may be in progress. Returns 0. */
int mayfly_close(mayfly_file* file);

/* Return the number of bytes transferred. It is less than `length` at the end of the file, above
 * 2 GiB, and before an error, which the next call then reports. Written bytes are on two nodes,
 * unless --write-behind defers that until mayfly_fsync or mayfly_close.
 * With O_APPEND, a write ignores `offset`, as on Linux. */
int64_t mayfly_pread(mayfly_file* file, void* buffer, size_t length, int64_t offset);
int64_t mayfly_pwrite(mayfly_file* file, const void* buffer, size_t length, int64_t offset);

/* These return 0, and otherwise behave as the system calls of the same name. */
int mayfly_fsync(mayfly_file* file);
int mayfly_ftruncate(mayfly_file* file, int64_t size);
int mayfly_fstat(mayfly_file* file, struct stat* status);
int mayfly_stat(const char* path, struct stat* status);
int mayfly_unlink(const char* path);
int mayfly_mkdir(const char* path, mode_t mode);
int mayfly_rmdir(const char* path);

/* `flags` are those of renameat2(2): 0 or RENAME_NOREPLACE. Returns 0. */
int mayfly_rename(const char* path, const char* new_path, unsigned flags);

/* Declares that the job's --checkpoint directories are consistent, and returns 0 once their state
 * has been captured; the archive gets it in the background. One process calls it, on any node,
 * after all have closed or synced their files. The store is that of $MAYFLY_ROOT, or else of the
 * working directory. Fails with ENOENT if the job has no --checkpoint. See docs/checkpoints.md. */
int mayfly_checkpoint(void); /* NOLINT(modernize-redundant-void-arg): a C prototype. */

/* Returns 1 if reads of `path` can use shared memory, and 0 if they go through the kernel. */
int mayfly_is_accelerated(const char* path);

#pragma GCC visibility pop

#ifdef __cplusplus
}
#endif
