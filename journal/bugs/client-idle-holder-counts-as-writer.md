# The death of an idle holder of a descriptor withheld complete files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A checkpoint lacked a mapped file whose idle `Pool` workers had been terminated. A restart did not
  publish a result that a terminated process had only opened. A killed helper made a synced mapping's file partial.
  After such a mark, a GET could mix two versions.
- **Cause:** [The fix for a second mapper](client-second-mapper-hides-killed-writer.md) counted every such holder as
  a writer. A download skipped its check for changes if the file had any unclosed writes, also a dead writer's.
- **Fix:** A process that is not known to have written marks the file only by a crash, and one that has inherited
  the descriptor only while stores are unsynced. A download skips the check only for a writer that may be active.
- **Test:** The cases `synced_mapping`, and with `SIGTERM` `buffered`, in
  `tests/cluster/staging/test_killed_writers.py`; `test_download_fails_if_a_node_with_an_idle_descriptor_writes` in
  `tests/cluster/s3/test_s3_files.py`.
- **Cost:** The termination of a process that has only buffered its data, or stored into an inherited mapping, goes
  unseen: the mount cannot tell it from an idle one.
