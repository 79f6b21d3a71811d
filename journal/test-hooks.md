# Keeping test hooks out of the packages

## Problem

The released executable had 265 planted bugs, each a comparison with a thread-local name, and the function `expose_pending_data`
that only one of them calls. `MAYFLY_TEST_CACHED_MODE` in a user's environment selected a mode that loses writes on Linux 6.17 and later.

## Options

| Option | Result |
|---|---|
| `#ifdef` at each use | 107 files, and code that the release build no longer checks |
| Select the cached mode by a faked kernel version (`setarch --uname-2.6`) | Reasoned: it changes the other decisions by version too |
| One build without hooks, for the packages only | The cluster tests would not run what users get |
| **`is_bug_planted` is constant in `release`; a preset `hooks` has the unit tests** | The cluster tests run the packaged build, apart from those of the cached mode |

The macro is `MAYFLY_OMIT_TEST_HOOKS`, like `NDEBUG`, so a source without a hook preprocesses alike in both builds and ccache
compiles it once. The linker removes `expose_pending_data`. The executable's text shrank from 15.15 to 14.57 MB, of which some is
other unused code. The effect on speed was not measured.

`test_packaged_build.py` looks for the hooks' symbols and strings, and requires that the same search finds them in the build with hooks.
