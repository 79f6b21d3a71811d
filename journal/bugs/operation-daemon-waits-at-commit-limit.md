# Under strict overcommit, a daemon can stall on a host that is at its limit

State: open

- **Found by:** a developer (a model), as the rest of [its abort](operation-strict-overcommit-aborts-daemons.md).
- **Symptom:** Not observed. Large files and then small ones must each fill most of its RAM. The node then stalls until
  a process frees memory, and keeps its data.
- **Cause:** Released pages stay committed, so the daemon needs more than [its reserve](../strict-overcommit.md).
- **Fix:** None was tried.
- **Test:** None: it needs a guest with that setting, and has not been produced in one.
