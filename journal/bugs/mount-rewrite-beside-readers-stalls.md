# A rewrite of a file that preloaded processes keep reading can stall for 60 s

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Without a fault, 60 preloaded processes of a node open, read and close eight small files, while four
  writers rewrite them with `O_TRUNC` and varying sizes. Within seconds a writer blocks for 60 s, and then succeeds. No
  byte was wrong. `MAYFLY_FAST_PATHS=never` avoids it.
- **Cause:** From the duration, not proven: `resize_node` (`src/frontend/fuse/read_mount/node_pages.cc`) polls for all
  of `kResizeTimeout`, because the kernel's size never equals the one that it has set.
- **Fix:** None was tried.
- **Test:** None: the race needs 64 busy processes, and each occurrence blocks its store for a minute.
