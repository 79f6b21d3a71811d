# Clients and daemons need more resources and time than the manual once promised

State: open

- **Found by:** a comparison of the manual with its earlier versions (a model).
- **Symptom:** A writable file takes 4.1 KiB instead of 3.25. Shared memory takes 1/64 to 1/128 of `--memory` and up to
  256 MiB for large reads, instead of 1/128. A preloaded process keeps three descriptors for each mount and three more,
  instead of one. A daemon needs 14 descriptors for each node instead of 12, and a `ulimit -v` of three times
  `--memory`; opens beyond its client memory give `ENFILE`. Calls wait about 1 s beyond a silent node's lease, and for
  18 s if a node with a bad link has a backlog to send.
- **Cause:** Each is the cost of a later fast path or fix.
- **Fix:** None. The manual has the present figures.
- **Test:** None: no outcome is wrong.
