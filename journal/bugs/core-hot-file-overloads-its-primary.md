# Small reads of a file that all nodes read go to one holder

State: open

- **Found by:** a developer (a model), in [the main job on 256 machines](../main-job-on-256-machines.md).
- **Symptom:** All ranks read slabs of the same files. The busiest node serves 3.2 times the mean of the requests, and
  that phase is the longest.
- **Cause:** By reading: `plan_backup_read` (`src/fs/io/chunk_reads.cc`) keeps reads below 128 KiB from the backup
  before it tests `is_hot`. Larger ones have two holders, whatever the number of readers.
- **Fix:** None was tried. The two tests could be swapped, and readers could fetch hot ranges from one another.
- **Test:** None: the overload needs hundreds of machines. `BothCopiesServeAHotFile` reads only 128 KiB at a time.
