# The last node read zeros when its returning peer completed a truncate

State: fixed

- **Found by:** the simulator (seed 53134 at `02f04589`). An independent tester (a model) traced it, and showed it on two real daemons in 5 of 6 runs.
- **Symptom:** One of two members pauses during opens with `O_TRUNC`. As it resumes, a read on the other returns its full length, all zeros.
- **Cause:** A sole survivor has no holds, so it took missing data for a hole if it had been alone throughout the read: "nothing changes
  while a sole survivor serves". That is false. Replication resumes before the lease does, so the pending truncate commits between the
  read's request for the size and its request for the data.
- **Fix:** A survivor that finds data missing reads the inode again, and repeats the read if its generation has changed. Every copy of the
  inode has the new generation before any chunk is erased.
- **Test:** `SoleSurvivorTest.TruncateThatTheReturningPeerCompletesDoesNotReadAsAHole`, with the planted bug `survivor_misses_truncate`.
- **Cost:** One more local request for a survivor's read of a hole. Other reads pay nothing.
- **Failed attempts:** Holding back commits while a node is alone was rejected unbuilt: it would have to stop the backup's side too, and
  makes the replication depend on the lease. The first test held the read's frame, but local calls send none. It now blocks the read on
  reply memory. The first planted bug only skipped the second request, and changed nothing: the truncate's own reply had
  brought the generation, because the same node had sent it.
