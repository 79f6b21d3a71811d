# A dead writer's appends after the last marker were committed

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** A part grew by appends in each generation. Its writer died in the middle of one, and the commit had those
  bytes beside the earlier marker.
- **Cause:** `MarkerPolicy::amend_cut` accepted all appends.
- **Fix:** Once a dead writer has extended a file that is no log, all files keep their sizes in the previous cut until
  the next marker.
- **Test:** `TornAppendAfterTheLastMarkerIsNotCommitted` in `tests/unit/staging/declared_marker_test.cc`.
- **Cost:** After a failure, the other files that have grown go to the partial directory too.
