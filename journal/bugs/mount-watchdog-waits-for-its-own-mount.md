# The watchdog waits for its own mount under a library that replaces `close`

State: fixed

- **Found by:** the teardown of `test_archive_that_returns_corrupt_bytes[close]`, which left three mounts and their watchdogs.
- **Symptom:** With a preloaded library whose `close` calls `fstat`, the teardown never ended.
- **Cause:** The watchdog closed its descriptor of the mount's root while [its clone of the device](mount-dead-daemon-leaves-reader-blocked.md) kept the connection alive.
- **Fix:** Those closes are direct system calls. A first attempt changed only the one after the forced unmount; the hang was earlier, in `resolve_mount_path`.
- **Test:** That test, unchanged.
- **Cost:** None.
