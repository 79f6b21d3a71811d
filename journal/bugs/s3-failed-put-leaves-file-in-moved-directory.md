# A PUT that fails because its directory has moved can leave its file there

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** `mv incoming done` during PUT `incoming/key`: the PUT gets 503, and `done/key` appears after
  the move has returned.
- **Cause:** The link names its directory by id, and nothing holds the path between its check and the link.
- **Fix:** None yet. The PUT is [not acknowledged](s3-put-lands-in-moved-directory.md) and [replaces no newer
  file](s3-put-replaces-file-in-moved-directory.md). An exact fix must make a move wait for the links below
  it.
- **Test:** `tests/cluster/test_s3_races.py::test_put_creates_no_file_in_moved_directory[any]`, an expected
  failure.
- **Frequency:** the window is short, and that test often misses it.
- **Cost:** None.
- **Failed attempts:** See those two files.
