# A PUT replaces a newer file in a directory that has been moved

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `mv current old` during PUT `current/key`, and then `old/key` is created and closed. The PUT
  replaces it, in 2 of about 11,000 races.
- **Cause:** [The second check of the path](s3-put-lands-in-moved-directory.md) made the PUT fail, but after
  the damage.
- **Fix:** A write observes its entry, then checks its path, and links only if the entry is still the same. So
  it replaces only a file that has had its key. Deletes do the same. With that the endpoint decides on the
  entry's type, and `must_be_absent` is strict again, as stage-in expects.
- **Test:** `ObjectWriterTest.ReplacesNoFileThatIsNewerThanTheCheckOfItsPath`, which failed without the
  condition.
- **Cost:** One more lookup for each PUT and DELETE, and repetitions when several write one key; not measured.
  A name whose inode is lost cannot be replaced or deleted through S3.
- **Failed attempts:** Reasoned and rejected: delaying the move's recall until the link has ended can
  deadlock, because both need the directory's latch.
