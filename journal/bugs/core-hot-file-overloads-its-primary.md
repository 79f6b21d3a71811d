# Small reads of a file that all nodes read go to one holder

State: fixed

- **Found by:** a developer (a model), in [the main job on 256 machines](../main-job-on-256-machines.md).
- **Symptom:** All ranks read slabs of the same files. The busiest node serves 3.2 times the mean of the requests, and
  that phase is the longest.
- **Cause:** By reading: `plan_backup_read` (`src/fs/io/chunk_reads.cc`) keeps reads below 128 KiB from the backup
  before it tests `is_hot`. Larger ones have two holders, whatever the number of readers.
- **Fix:** [Readers relay hot blocks to each other](../relay-reads.md), whatever their size. Swapping the two tests would only
  have halved the load. A store of up to eight nodes uses no relays, so its primary still sends a small read's blocks up to six times.
- **Test:** `RelayReadsTest.NodesSendEquallyWhileTheHotFileChanges`, `NoNodeSendsMuchOfOneLargeFile` and
  `LookupsOfAHotFileStopBringingItsData`, each also with the planted bug `hot_files_not_relayed`.
