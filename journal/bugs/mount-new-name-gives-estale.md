# A renamed file gives `ESTALE` after a lookup of its old name

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 6 of 6 cases.
- **Cause:** the check for two winners of a `rename` also refused the kernel's single retry.
- **Fix:** it refuses twice only if `/proc` shows a `rename` with another source. That check was
  [later replaced](mount-rename-to-outdated-name-has-two-winners.md).
- **Test:** `tests/cluster/semantics/test_rename_races.py::test_new_name_is_usable_after_a_lookup_of_the_old_one`.
- **Cost:** where `/proc` hides the call, a `rename` whose target the kernel has cached can have two winners
  without the preload library (not observed).
