# A file that is opened during a very short sole survival is never recorded as open

State: fixed

- **Found by:** an independent tester (a model), from the source. Not seen on real daemons.
- **Symptom:** A third node joins, the opener is evicted at any later time, and the file is unlinked. Reads give `EIO`.
- **Cause:** A sole survivor records its readers when the survival ends. A daemon that resumes from a pause can be a
  survivor so briefly that the task which watches for that end misses it.
- **Fix:** The request that restores a node's holds after a view of two also records its readers.
- **Test:** `OrphansTest.SurvivorsOpenIsRecordedAtTheLatestWhenAThirdMemberJoins` in `tests/unit/fs`, which switches
  that task off.
- **Cost:** None.
