# A follower reads zeros for an append whose node is away for longer than the grace period

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** As [after a short pause](core-follower-reads-zeros-of-paused-append.md), if the node returns over 8 s
  after its eviction, or is one of the last two members. The final file is right.
- **Cause:** Later appends were stored beyond an unfilled range, and a reader cannot tell its node from a dead one.
  The same cause left zeros for good after a crash, a timeout, or an eviction that lost the reply with the range.
- **Fix:** A range is assigned only once the previous one is stored, or its unstored part is cancelled. An append that
  had stored nothing at its eviction gets a new range. One that had stored a part keeps its range for the grace
  period, and fails with `EIO` if something else has extended the file beyond it. The readers' wait for evicted
  nodes and `CancelAppend` are gone, and the simulator accepts no hole from any append.
- **Test:** `tests/unit/fs/appends_test.cc`, and the planted bug `appends_overlap` in the simulator.
- **Cost:** The appends of different nodes to one file take turns. On a loaded machine, 8 nodes made 1,800
  appends of 100 bytes a second instead of 6,700, and 285 of 256 KiB instead of 609; one node is as fast as before.
  An append that crosses a chunk boundary, and is interrupted there, can stall other appenders for 8 s after the
  eviction; if its node returns later, it gives `EIO` and leaves its first part. `ReserveAppend` and
  `ReportProgress` have new fields, and an appended file has one more record.
- **Failed attempts:** Rejected by reasoning. If the read fails or waits, a silent death makes the log's later
  records unreadable. Storing each append's bytes with its reservation would double their traffic.
