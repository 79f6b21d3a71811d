# An unoptimized GCC build in the tests

## Problem

Every test ran on an optimized Clang build, which hid three faults:

- `membership` and `runtime` each had a class `mayfly::Acceptor`. Inlined, each used its own
  destructor. Without inlining the linker kept one, and a node's death crashed the leader.
- The client library did not link without optimization: `std::string_view::starts_with` refers to a
  function of libstdc++ that throws, and the client must not load that library.
- CMake accepted GCC 13, which rejects `co_await` in the increment of a `for` loop in a template.

## Options for finding clashing definitions

| Option | Result |
|---|---|
| Search the sources for repeated class names | 23 names; 22 of them are in different namespaces, local to a file, or never linked together. Too noisy for a check |
| ASan's `detect_odr_violation` | It covers global variables only, and had been on all along |
| An unoptimized run | Finds only a clash whose code the test reaches |
| GCC's `-flto -Werror=odr` | Compares the layout of all types in a link. With the old name restored, it fails the link and names both classes |

The `gcc` stage has the last two. Link-time optimization generates all code again in each link, so the
stage builds only the installed programs and `preload_test`: 25 CPU minutes on a busy machine. All test
programs were linked once in this way, and had no clash.

The link of `mayfly` at first took 185 to 250 s. The busy machine was not the cause: at `-O0` GCC put
all code into one partition. With `-flto-partition=1to1` it took 63 s.

## The client without libstdc++

Always optimizing the client would have hidden the reference again, and would make it hard to debug.
It defines that one function itself, as `abort`.
