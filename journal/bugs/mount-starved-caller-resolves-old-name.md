# A starved process resolves the old name of a renamed directory

State: fixed

- **Found by:** a review of the manual (a model), which stated the assumption but did not list it as a known issue.
- **Symptom:** After another node's `rename` of a directory had returned, `stat` of the old name succeeded. It took a
  thread that got no processor time for over 1 s after a lookup.
- **Cause:** The mount gave frequently used directories an entry timeout of 20 ms, and delayed changes until that had
  expired. Linux starts the timeout only when the calling thread runs again. Without a further request of that thread,
  the daemon assumed that this takes at most 1 s.
- **Fix:** The cache is deleted. Every entry has a timeout of 0.
- **Test:** `test_starved_caller_does_not_resolve_a_renamed_directory` in `tests/cluster/semantics/test_posix_entry_cache.py`. It
  failed in 5 of 6 runs without the fix.
- **Cost:** A LOOKUP for each directory of a path: [4 instead of about 2](../fuse-caching.md) for `a/b/c/FILE`. A
  `rename` of a frequently used directory no longer waits up to 1.1 s.
- **Failed attempts:** Only reasoned about: waiting for the thread's next request without a limit would let an idle
  process block a `rename` for ever, and an invalidation needs the parent's inode lock, whose holder may wait for it.
