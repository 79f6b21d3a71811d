# A surviving rank's close hid a dead node's half slab of a shared file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The file was staged out as `ok`, without a warning.
- **Cause:** Any writer's close cleared the marks of evicted writers.
- **Fix:** An earlier commit lets only a handle that was opened after the death clear them, and keeps a warning.
- **Test:** `InterruptionTest.SurvivingRankDoesNotClearAnEviction` in `tests/unit/metadata/sync_rules_test.cc`, which
  also runs without the rule.
- **Cost:** None.
