# `rename`, `link` and `mkdir` give `ESTALE` beside renames of the same names

State: fixed

- **Found by:** two independent testers (models).
- **Symptom:** Six processes on three names got it about twice a second, without a fault, and `link` even on one node.
- **Cause:** A regression. The [check for two winners](mount-rename-has-two-winners.md) refused lookups with `ESTALE`, also
  after an unrelated earlier call. That used up the kernel's only repetition of the call.
- **Fix:** [No lookup is refused any more](mount-rename-to-outdated-name-has-two-winners.md).
- **Test:** `test_calls_on_names_that_are_being_renamed_give_no_estale` in `tests/cluster/semantics/test_rename_races.py`. It failed in
  6 of 6 runs without the fix.
- **Cost:** None.
- **Failed attempts:** The test's first workload had no `unlink`, and passed without the fix.
