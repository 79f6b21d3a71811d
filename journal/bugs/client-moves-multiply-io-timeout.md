# Without a lease, each move off the read mount waited for two timeouts

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** on a node that was cut off, `fork` and `chdir` took two timeouts for each descriptor, with signals blocked. `read` took three,
  and `flock` gave `ENOLCK`. A second such tester found that `fchmod` then gave `EROFS` for good, and after the daemon's crash
  `EROFS` too, and `mmap` `ENFILE`.
- **Cause:** a move tried the path and then the id, and dropped the `EIO` of both. Each caller went on as after any refusal.
- **Fix:** a move returns that `EIO` or `ENOTCONN`, and a call on the descriptor reports it and leaves it movable. After an `EIO`,
  the same call moves only the descriptors whose
  files are in the mirror. With a timeout of 3 s, each of the four calls now takes 3.0 s.
- **Test:** `test_moves_of_one_call_share_one_timeout` and `test_failed_move_has_the_error_of_the_mount_and_is_repeated` in
  `tests/cluster/preload/test_descriptor_moves.py`.
- **Cost:** a child that starts during the outage inherits the other descriptors on the read mount, even if the outage ends just then.
  They then stay there for the parent too.
- **Failed attempts:** none.
