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

## The man page and completion

A generator visits the CLI11 definitions at build time. `help2man` was only considered: it reads one
help text, and each subcommand has its own. A hidden subcommand would have put the generator in
every daemon.
