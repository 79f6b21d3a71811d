# After a PUT has replaced one of two hard links, the other still has link count 2

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 266 of 3,000 rounds.
- **Cause:** For an inode in another shard, `LinkFile` left the link to an intent that ran after the reply.
- **Fix:** It also drops the link itself, after its own commit and before its reply. The intent remains for a
  failover, after which a repeated request can still be answered first.
- **Test:** `tests/cluster/s3/test_s3_races.py::test_put_over_hard_link_lowers_link_count_before_reply`, which
  failed without the fix.
- **Cost:** One more round trip for a PUT over a file that was renamed, linked or made by a multipart upload;
  not measured.
- **Failed attempts:** None.
