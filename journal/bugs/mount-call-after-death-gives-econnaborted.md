# A call that begins just after the daemon's death gives `ECONNABORTED`

State: fixed

- **Found by:** one failure of `test_dead_daemon_serves_nothing` on a loaded machine.
- **Symptom:** `ECONNABORTED`, which the manual gives only for calls in flight, instead of `ENOTCONN`.
- **Cause:** Since [the watchdog shares a clone of the device](mount-dead-daemon-leaves-reader-blocked.md), the connection outlives the daemon until the watchdog runs. It then aborted the queued requests.
- **Fix:** The watchdog first answers them with `ENOTCONN`. A request that arrives between its last read and the abort still gets the other code.
  The first version also answered `INIT`, after which the kernel gives `ECONNREFUSED`; a unit test showed that.
- **Test:** `tests/cluster/lifecycle/test_late_watchdog.py`.
- **Cost:** None.
