# The preload library must not break programs

## Problem

`mayfly run` preloads the library into every process of a job, so whatever it breaks, it breaks by
default. With no fault at all:

| Case | Result before |
|---|---|
| glibc 2.34 | `realpath(path, NULL)` failed with `EINVAL` in every process |
| glibc 2.28, or GCC's AddressSanitizer | The program did not start |
| `pidfd_spawn` | The child inherited a placeholder, and its output was lost |
| Julia, `ctypes.CDLL("libc.so.6")` | `EBADF` from `fsync`, `mmap` and `futimes` |
| A direct `fstat` | Success, with size 0 |
| A user namespace | The owner of the host, so `cp -a`, `tar` and git failed |
| `RLIMIT_FSIZE`, inotify | Ignored |
| The daemon has died | `EBADF` instead of `ENOTCONN` |
| 32 threads make small writes | A 4 MiB write took 14.5 s: until they stopped |

The constraint: `open`, `read` and `close` of a cached file must not get another system call.

## Symbol versions

The 160 replaced names were compared with glibc 2.28, 2.34, 2.36, 2.39 and 2.41. A test repeats the
comparison for the three versions that conda-forge has.

| Finding | Functions | Remedy |
|---|---|---|
| Versions behave differently | `realpath`, `lio_listio` | Forward to the newer with `dlvsym`. It only adds to the older, which was replaced before glibc 2.5 |
| The same | `posix_spawn`, `posix_spawnp` | Export both. The older runs scripts without `#!`, and programs built for glibc 2.12 still use it |
| Several versions of one function | `aio_*` | None needed |
| Missing in 2.28 | The `stat` family, `close_range`, `closefrom`, `execveat`, `_Fork` | The system call, or `ENOSYS`. A program that probes for them finds ours, which used to jump to null |
| Not replaced | `pidfd_spawn`, `pidfd_spawnp`, `linkat`, `canonicalize_file_name`, four `_chk` variants | Replaced |

Seven imports had versions 2.32 and 2.34, because libdl and libpthread moved into libc. Options:

1. **`.symver` to the old versions** (only reasoned about). The reference would name libc as its
   file, where 2.28 does not have the symbol.
2. **Build in an old sysroot** (only reasoned about). Every build would need conda.
3. **Link against stubs of libdl, libpthread and librt.** Chosen. The references have no version.
   Starting `/bin/true` takes 75 system calls instead of 48.

## AddressSanitizer

Its shared runtime exits unless it is the first library, or `verify_asan_link_order=0` is set. One way
to set that is not enough: a job script replaces `ASAN_OPTIONS`, and a program replaces
`__asan_default_options`. So both are set. A program that does both still exits, with ASan's message.

## Functions that are looked up at run time

`dlsym` with a library's handle searches that library, not the preloaded one.

1. **Return our replacement for every name** (only reasoned about). Julia would keep placeholders. But
   memory hooks patch the code at the returned address, and a later interposer that asks libc for the
   real function would get us and recurse.
2. **Switch when `_ctypes` or `libjulia` is loaded** (only reasoned about). NumPy imports `ctypes`, so
   the main job would lose its fast path.
3. **Switch to real descriptors when the lookup of a replaced name yields another address.** Chosen.
   Placeholders remain after importing NumPy, h5py, zarr and tifffile (Debian's and conda-forge's),
   and SciPy, scikit-image, boto3 and mpi4py (Debian's).

Real descriptors do not help with functions that the library only observes, such as `umask` and
`inotify_add_watch`. For those, option 1 applies, if no other interposer lies in between.

`dlsym` and `dlopen` take their scope from the return address, so the replacements must end in a tail
call. GCC 13 has no `musttail`; that file is always optimized, and a test checks the caller.

## Direct system calls

`fstat` works on every `O_PATH` descriptor, unless the file system refuses it. So the placeholder is
now an inode of the mount whose `GETATTR` fails. It costs a process one `LOOKUP`. The library's own
check uses `AT_STATX_DONT_SYNC`, which sends no request. A first trial had one inode for all
processes; each now has its own, since every `statx` changes the reference count of the entry (the
contention was not measured).

That had a side effect: the kernel refuses `statx` on a FUSE inode to another user, so a process that
dropped its privileges would have lost its placeholders. Changes of user, group, root directory and
namespaces now switch the process to the mount first, which also fixes its stale view of the owner.

`close`, `dup`, `F_GETFL` and `statx` with that flag never reach a file system, so they cannot be made
to fail. seccomp could trap them, but it needs `no_new_privs`, which breaks setuid programs in all
descendants.

## inotify

FUSE has no notification that raises these events, so the change must go through the kernel.

- **Any watch sends all of the node's changes through FUSE:** one `tail -f` would slow the job.
- **A table of watched ids in the mirror.** Chosen. The daemon checks it for paths, and the client for
  descriptors, with one load if there is no watch. The client must do so itself: `close` does not wait
  for the daemon, and the common case is a file that was open before the watch began.

The daemon cannot see the end of an inherited watch, so a watcher's `fork` makes its watches permanent.
The first version missed a file that is renamed into the directory while it is open: it was reopened by
id, and so under the root directory. It is now materialized before the rename.

## RLIMIT_FSIZE

`getrlimit` at every write would be exact and simple. Instead "no limit" is cached for 1 s, and the
replaced setters end that at once. With a limit, a write that may exceed it goes to the kernel, which
has the rules for short writes and `SIGXFSZ`. The C API sees no setters and asks at every write.

## Fairness among threads

A piece of a large write needs 8 adjacent slots of 32, and a small call took any slot that became
free. Waiting threads now form a queue, and nobody passes it. The slowest 4 MiB write fell from 14.5 s
to 0.10 s, on a busy machine. Without waiters, a call reads two more counters.

## Cost

`strace -c` of 1,000 writes and 1,000 rounds of open, read and close: 8,006 `rt_sigprocmask`, about
4,005 `getpid` and 1,003 `fcntl` before and after, `statx` equal apart from one for each doorbell, and
3 more `prlimit64` in all. Times were not measured.
