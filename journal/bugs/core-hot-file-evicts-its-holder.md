# A node that serves one file to all others is evicted

State: fixed

- **Found by:** [the main job on 256 machines](../main-job-on-256-machines.md), in all three runs.
- **Symptom:** While 16,384 processes read slabs of the same few files, one or two holders were evicted for a degraded data
  path, and rejoined 5 s later. Rank 237 was among them each time. No call failed.
- **Cause:** The holder queued its replies to 255 nodes at once, and then sent 140 MB/s for 7 s, with 5,000 retransmissions a
  second. No echo returned. Its traffic meter counted bytes when they were queued, so it reported an idle node. And only
  received data excused missing echoes.
- **Fix:** The meter counts the bytes that peers have acknowledged (`SIOCOUTQ`), for connections that have sent since its last
  sample. They excuse missing echoes as received bytes do, for 18 s, if as many are still queued.
- **Test:** `DataPathTest.NodeThatSendsABacklogIsNotEvicted`, `DataPathTest.SenderWithoutABacklogIsEvictedInTime`, `TcpTransportTest.CountsAcknowledgedBytesOnce`.
- **Cost:** One `ioctl` for each active connection, twice a second. A node that can send but not receive large packets is
  evicted later if it has a backlog.
- **Failed attempt:** At first any delivered data was an excuse. An independent tester (a model) showed that a node which drops
  large incoming packets while it serves reads then stalled all writers for 21 s instead of 7.
- **Rejected:** Counting at the socket write: 255 send buffers can hold a gigabyte. Assuming that the queue drains at the peak
  receive rate: a guess, and a node that has received little would be excused for minutes.
