# Under the preload library, `FIOASYNC` with 0 gives `ENOTTY`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** the call fails on a file of the store, and succeeds with 1. Without the library it is the other way round.
- **Cause:** the library [opens with `O_ASYNC`](../direct-descriptors.md), and `ioctl_fioasync` refuses any change of that flag
  on a file without a `fasync` method.
- **Fix:** the library inverts the argument for such a descriptor.
- **Test:** `tests/cluster/preload/test_direct_descriptors.py::test_fioasync_has_the_results_of_a_plain_open`.
- **Cost:** one comparison in each `ioctl`.
