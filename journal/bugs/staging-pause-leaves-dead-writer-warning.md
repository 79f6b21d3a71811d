# A pause leaves "a writer died" on an intact shared file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A writer's node is paused and evicted, and another node opens, writes and closes the file. The first node
  resumes and closes it too. The report still says that a writer died.
- **Cause:** The second close replaced the list of evicted writers by one flag, so the returning node found no entry to erase.
- **Fix:** The nodes move to `Inode::superseded_writers`, from which their own close erases them. The flag remains for
  killed processes, which cannot return.
- **Test:** `ResumedNodeConfirmsItsCloseAfterALaterWriter` in `tests/unit/metadata/sync_rules_test.cc`.
- **Cost:** One more byte in each inode.
