# Five calls through libc gave other results on the read mount

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `FIONREAD` missed a local write, no writer broke a lease, an epoll registration vanished at a `fork`, `creat` of
  `/dev/fd/N` gave `EROFS`, and `syscall(SYS_statx)` gave another device.
- **Cause:** none of them moved the descriptor, and a move keeps only the flags and the offset.
- **Fix:** the first four move it, as do `F_SETOWN` and `F_SETSIG`. The fifth corrects the device, except with `AT_STATX_DONT_SYNC`,
  which marks the library's own calls.
- **Test:** five cases of `test_call_has_the_result_of_the_main_mount` in `tests/cluster/preload/test_descriptor_moves.py`.
- **Cost:** a move for each such descriptor.
- **Failed attempts:** none.
