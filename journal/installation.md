# Installation and static linking

## Problem

Cluster users have no root, and their nodes have none of Debian's libraries. `mayfly` loaded 43
shared libraries, 32 of them Abseil's, which every node would fetch from the central file system at
bring-up.

## Options

| Option | Result |
|---|---|
| Bundle all shared libraries | Reasoned only: it keeps the 43 loads |
| A fully static program | Reasoned only: `getaddrinfo` needs the node's glibc, and libfuse's LGPL would oblige us to ship object files for relinking |
| Header-only fmt and spdlog, of which Debian has no archives | Reasoned only: every source file would compile them again |
| **Static archives, with fmt and spdlog compiled once; bundle libfuse and ISA-L** | 5 shared libraries, 2 of them from the installation |

`mayfly --version`, 200 alternating runs on a busy machine, so only the minimum means much:

| | Minimum | Median |
|---|---|---|
| Shared | 9.3 ms | 17.7 ms |
| Static, from the tarball | 3.5 ms | 8.6 ms |

The effect on bring-up from a real central file system is not measured.

## What went wrong

- One missing instantiation, `locale_ref::get`, silently brought back `libfmt.so`, and with it a
  second libstdc++. The tarball's test now compares the exact set of libraries.
- Static linking raised the glibc floor from 2.34 to 2.36, which excludes Enterprise Linux 9. I had
  foreseen libstdc++'s `arc4random`, but not Expat's `arc4random_buf`. `src/static_runtime` defines
  both. The tarball then ran the main job with a real glibc 2.34 mounted over Debian's. No other
  distribution as a whole has been tried.
- A full 512 MiB daemon's resident set fell from about 436.2 to 434.5 MiB, below the 85% (435.2 MiB)
  that a fault test requires. The budget's allowance for the program went from 12 to 10 MiB, so the
  store gets the saving.
- A unit test of untracked memory failed. The compiler had always removed its unused allocation, and
  it had passed through the size of the test program alone. I first blamed the storage code.

## glibc 2.28

The programs needed glibc 2.34, so they did not start on Enterprise Linux 8.

| Option | Result |
|---|---|
| Compile everything in a glibc 2.28 sysroot, with conda-forge's libraries | Reasoned only: a second full build in CI, or packages that CI never tests. Their libraries would differ from the tests' too: conda-forge has libfuse only from 3.17 |
| Stub libraries, as for the preload library | Reasoned only: a list of `pthread` and `dl` functions to maintain, and the start files still need 2.34 |
| **Link the usual object files against the sysroot** | ccache has every object. The whole of `package.sh` takes 18 to 29 s, and the linker names any function that 2.28 lacks |

Only three symbols were missing besides `arc4random`: `__libc_single_threaded`, `gettid` and `pthread_cond_clockwait`. `stat` and its relatives come from the
sysroot's `libc_nonshared.a` and call `__xstat`, which the preload library already replaced. Debian's shared libfuse needs 2.34, but its static archive is position-independent, so it is linked
into a shared library again, which users can still replace. glibc does not promise that newer headers work with an older library: a constant such as `_SC_SIGSTKSZ` would link, and fail at run time.
The sources use none, and the main job runs under the real 2.28 loader in `test_packages.py`. Neither the kernel nor the `fusermount3` of Enterprise Linux was tried, and the RPM was installed with Debian's `rpm --nodeps`.

Apptainer passes `LD_PRELOAD` on, so two bind mounts suffice. I first took a missing shared-memory session for the container's fault; the probe had only written 4 bytes, which opens none.

## Spack

Tested once, by hand, with Spack 1.3.0.dev0; CI has no Spack. The recipe concretizes with no external package but the compiler and glibc. `spack install` then built it with Clang 19 against
externals (Debian's libraries, and libfuse 3.18.2 of conda-forge), and that prefix ran the main job as an ordinary user. No dependency was built by Spack, whose source archives were out of reach.
My first limit, libfuse up to 3.16, did not concretize: Spack has deprecated every version before 3.18.

## The man page and completion

A generator visits the CLI11 definitions at build time. `help2man` was only considered: it reads one
help text, and each subcommand has its own. A hidden subcommand would have put the generator in
every daemon.
