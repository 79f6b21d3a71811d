# A daemon that dies during an invalidation can leave a reader in state D

State: open

- **Found by:** reasoning about the design.
- **Symptom:** not shown; it needs a mount without root or fusectl.
- **Cause:** the invalidating thread waits for a page lock and keeps the device open, and nothing can abort
  the connection.
- **Fix:** none; it was not tried.
- **Test:** none, because it was not shown.
- **Cost:** none.
