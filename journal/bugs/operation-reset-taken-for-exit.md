# A reset control connection was taken for the exit of a daemon

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `SIGTERM` to the daemons of 256 busy nodes, 14 to 29 tore down under the live job, in 5
  of 5 runs. Of 800 simultaneous `mayfly status`, about 40% called healthy nodes dead. A signalled node that
  was cut off for 70 s also removed itself.
- **Cause:** A control server closed clients above 128, and `is_process_gone` accepted `ECONNRESET`. Twelve
  polls without an answer counted as the end of the job.
- **Fix:** A reset proves nothing, and a client reconnects after one in the handshake. The server admits a
  sixteenth of its descriptor limit, 128 to 4,096. A supervisor gives up only if half of the plan's holders
  are known to have exited.
- **Test:** `ControlTest.ServerThatClosesConnectionsDoesNotCountAsExited` and
  `PlanProgressTest.IsPendingWhileMostHoldersMayLive`; not run without the fix. Both of the tester's cases now
  pass.
- **Cost:** A signalled node that stays cut off waits for the scheduler's `SIGKILL` or for `mayfly down`.
