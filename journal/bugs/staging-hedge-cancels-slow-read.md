# Hedging turned a slow archive into `EIO`

State: fixed

- **Found by:** an independent tester (a model), before the release of [takeovers](../staging-takeover.md).
- **Symptom:** A read that took 34 s on each of 8 nodes gave `EIO` after 60 s. A blocking stage-in of 10 s took 30.6 s.
- **Cause:** Each repetition cancelled its predecessor, so the time was 2 + 4 + 8 + 16 + 32 + 34 s.
- **Fix:** An import keeps its oldest read beside one hedge, and the first that delivers cancels the other. A blocking stage-in cannot
  do that, because both attempts would write. Each of its takeovers now multiplies the timeout by 64 instead of 2.
- **Test:** `TakeoverTest.HedgesDoNotDelayAnImportThatIsSlowOnEveryNode` and `StageInThatIsSlowOnEveryNodeIsRepeatedOnce`.
- **Cost:** On an archive that is slow everywhere, a blocking stage-in still repeats work once, after 2 s or as long as it had run. If
  the successor's archive hangs too, the next takeover comes after 128 s. A hedge of a listing starts at the first name, so its first
  page cancels a listing that waits for a later page.
