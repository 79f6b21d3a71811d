# In the cached mode, a preloaded `read` beside a writable mapping compared all recently written pages

State: fixed

- **Found by:** an independent tester (a model), before the release.
- **Symptom:** a store into each of 2,000 mapped pages, each followed by a `pread` of it, took 23.6 s. It took 0.25 s in a7073a0.
- **Cause:** a direct `read` of a mapped range first writes the file back. That also searched the file's written pages, up to
  16 MiB, for the bytes of transfers into dropped pages.
- **Fix:** it searches only the range of the `read`. A sync, an unlock and a `close` still search all.
- **Test:** `WritebackForAReadRecoversOnlyItsRange` in `tests/unit/fuse/page_cache_test.cc`.
- **Cost:** none. The loop takes 4.3 s, since each `read` still waits for a writeback of the whole file.
