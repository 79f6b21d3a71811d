# Two calls can get an errno from the kernel that the manual once excluded

State: open

- **Found by:** a comparison of the manual with its earlier versions (a model).
- **Symptom:** A call in flight at its daemon's crash can give `EIO` instead of `ECONNABORTED`; see [its
  trace](mount-crash-gives-undocumented-eio.md). On Linux 5.10, `fallocate` with `ZERO_RANGE` gives `EOPNOTSUPP`.
- **Cause:** The kernel ends the first request itself, and probably refuses the second before it sends one.
- **Fix:** None is possible in the daemon. `PUNCH_HOLE` works on every kernel.
- **Test:** None: the first is a race within the kernel's copy, and the second needs a guest.
