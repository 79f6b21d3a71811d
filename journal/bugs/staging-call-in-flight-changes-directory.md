# A call that hangs in the archive can change a directory's mtime or mode after the stage-out

State: open

- **Found by:** a developer (a model), as the rest of `staging-resumed-node-changes-directory`.
- **Symptom:** A create, `chmod` or `utimensat` that had entered the kernel under a valid lease completes after other nodes have
  finished the stage-out: the node's link to the archive was cut, or its whole machine was stopped. So does one of a virtual machine
  whose clock stops with it, which also breaks leases. No file changes.
- **Cause:** The request carries no condition. In `fs/nfs/nfs3proc.c` (read in a 2.6 kernel), `nfs3_proc_create` and
  `nfs3_proc_mkdir` send only the directory's file handle, the name and the attributes, so no component of the path that a successor
  could remove reaches the server. NFS 3 can guard a `SETATTR` by the ctime, but `nfs3_proc_setattr` leaves that guard unset, and
  `chmod` and `utimensat` have no argument for it. The server applies such a request whenever it arrives.
- **Fix:** none is possible from a client. A late `chmod` only adds the owner's permissions and the marker of an unfinished
  directory, or sets the final mode. The next stage-out removes that marker.
- **Test:** `tests/cluster/staging/test_resumed_nodes.py::test_call_in_flight_does_not_change_a_directory`, an expected failure.
- **Cost:** none.
- **Failed attempts:** `LeaseGate` empties the call's path at the lease's expiry, but the kernel copies a path when the call begins.
  The fences in the archive are listed in the other bug's file.
