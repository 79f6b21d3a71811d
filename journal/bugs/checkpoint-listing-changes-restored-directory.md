# `tar` fails on a directory of earlier results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** It exits with 1: "file changed as we read it". A regression of restoring on a listing.
- **Cause:** Each restored entry set the directory's times, between the program's two `stat` calls.
- **Fix:** A restoration leaves those times.
- **Test:** `tests/cluster/checkpoint/test_restored_results.py::test_restoration_keeps_the_times_of_a_directory`.
- **Cost:** None.
