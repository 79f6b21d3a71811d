# Some hangs of one node's archive client still stop a stage-out or a commit

State: open

- **Found by:** a developer (a model).
- **Symptom:** The job waits for `--archive-timeout`, names the files, and exits with 123.
- **Cause:** Only an eviction moves the roles of drain leader and plan runner, or a checkpoint's copy. A node on
  which writes hang while `stat` returns is awaited like a slow one. A hung node's calls also keep their permits,
  and can use up a low `--archive-concurrency`.
- **Fix:** None yet, for lack of time.
- **Test:** `tests/cluster/test_staging_known_bugs.py::test_other_nodes_stage_out_if_only_writes_hang_on_one`, an
  expected failure.
- **Cost:** None.
