# A node that resumes after a stage-out can change a directory's mtime or mode

State: fixed

- **Found by:** a developer (a model).
- **Symptom:** It completed the one system call that it had decided on. No file changed.
- **Cause:** The check of the lease and the system call were two steps, and the archive cannot refuse an evicted node.
- **Fix:** The node's own kernel refuses the call (`LeaseGate`). Each create, `mkdir`, `symlink`, `link`, `rename`, `chmod` and
  `utimensat` runs under a POSIX timer of its thread that expires with the lease. The signal's handler empties the call's path.
  A stopped, frozen or preempted thread gets that signal before its next instruction, so the call fails with `ENOENT`. Renewals
  move the timers, so a slow call gets no signal. After a lapse the call waits until its attempt is confirmed again
  (`ChangeFence`), which keeps a stage-out running across a suspension of the whole job. With two members nobody is evicted, so
  that confirmation asks the coordinator and its client.
- **Test:** `tests/cluster/staging/test_resumed_nodes.py`, `tests/unit/staging/lease_gate_test.cc`.
- **Cost:** Three timer system calls for each such call, and no call to the archive.
- **What remains:** `staging-call-in-flight-changes-directory`.
- **Failed attempts:** All earlier options looked for a fence in the archive, and were rejected by reasoning:

  | Option | Why not |
  |---|---|
  | The resumed node restores the mtime | The store may be gone, and a later writer may have changed the directory |
  | A path through a fence that the successor removes | The fence's own `mkdir` is unfenced, and an NFS client resolves the path in its cache |
  | Create temporary files in a scratch directory of the job, and rename them | A file takes its group, default ACL and Lustre layout from the directory in which it is created |
  | `O_TMPFILE` in the destination | The NFS client has no `tmpfile` operation, and the `linkat` is as unfenced as the create |
  | Fill each directory under a temporary name | An existing directory cannot be replaced, and a rename does not revoke a resolved path or a descriptor |
  | Set attributes through a descriptor that the successor revokes | Linux has no `revoke` |
  | A failed line in the report | The report ends before the node resumes, and a paused node looks like a dead one |
  | A handler of `SIGCONT` | It runs on one thread only, and the cgroup freezer sends none |
