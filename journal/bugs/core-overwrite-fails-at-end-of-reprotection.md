# An overwrite got `ENOSPC` when re-protection ended

State: fixed

- **Found by:** a unit test, after inodes had grown by three bytes.
- **Symptom:** In a full store, an overwrite that waited during re-protection failed at its end, and its repetition
  succeeded. Before the growth, 6 of 40 store sizes showed it.
- **Cause:** The ledger expected space from re-protection until the last shard was in sync, and from migrations only
  from the rebalancer's next round on.
- **Fix:** The view that ends re-protection also announces the migrations.
- **Test:** `FullStoreTest.OverwritesSucceedWhileAFullStoreIsReprotected`.
- **Cost:** Other writes get their `ENOSPC` up to one round later.
