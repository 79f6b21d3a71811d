# SQLite in WAL mode loses most committed rows when three nodes use short connections

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 44 to 87% of the rows, in 6 of 6 databases.
- **Cause:** an unlock was applied but returned `ENOLCK`. SQLite took the lock for held and never refreshed
  its mapped index. As the last connection it checkpointed from that index and deleted the log.
- **Fix:** an applied unlock no longer fails with `ENOLCK`. Each lock also revalidates the other mapped files
  on which its owner keeps a presence lock, because the last connection locks only the database.
- **Test:**
  `tests/cluster/applications/test_application_databases.py::test_short_wal_connections_on_all_nodes_lose_no_commit`; seen
  to fail without the fix.
- **Cost:** not measured.
