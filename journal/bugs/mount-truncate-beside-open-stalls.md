# `truncate` and an `open` on the same node blocked each other for 5 to 45 s

State: fixed

- **Found by:** an independent tester (a model), without a fault.
- **Symptom:** another node has the file open. On a node without a descriptor of it, one process truncates by path while another opens it.
- **Cause:** the round for the new size also calls the sender's mount, which skips it during its own resize. But that resize was counted
  in the record of the open file, which the racing open created later. The mount then waited 5 s for a size that the kernel refuses until the
  truncate returns, and a local primary repeated the round after 2, 4 and 6 s.
- **Fix:** resizes have a table of their own. The tester's script then made 5,491 truncates without a stall.
- **Test:** `MountUpdatesTest.TruncateDoesNotWaitForTheMountOfAConcurrentLocalOpen`.
- **Cost:** none.
- **Failed attempts:** none.
