# Under Slurm's `OverTimeLimit`, a short archive fault after the soft limit discarded the results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `run` gave up after 0.03 s, with 10 minutes left.
- **Cause:** It took the end time from `squeue`, which is the soft limit.
- **Fix:** It adds the `OverTimeLimit` of the partition or the cluster.
- **Test:** `SlurmClientTest.OverTimeLimitOfThePartitionOverridesThatOfTheCluster` covers the query. The whole
  case takes over a minute, and was run only by hand.
- **Cost:** None known; not measured.
