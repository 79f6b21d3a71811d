# One blackholed TCP connection gave `EIO` on healthy nodes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The packets of one established replication connection were dropped. A write on a third node
  gave `EIO` after `--io-timeout`, and nobody was evicted.
- **Cause:** Probes follow a call on its own connection, and answers on the others showed the peer as alive.
  TCP retries for about 15 minutes.
- **Fix:** An outgoing connection with unacknowledged bytes reads `TCP_INFO` each second, and is closed after
  four checks without any answer from the peer's kernel. The longest call then took 4.3 s.
- **Test:** `TcpTransportTest.ReplacesAConnectionWhosePacketsAreDropped` in `tests/unit/runtime`. It failed without
  the fix. The simulator has no TCP, so it cannot have this fault.
- **Cost:** A timer and one or two system calls a second for each connection in use; not measured.
- **Failed attempts:** `TCP_USER_TIMEOUT` was only reasoned about: it also closes a connection whose window
  stays closed, which is how a receiver without credit delays its senders.
