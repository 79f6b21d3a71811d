# The same `rename` succeeds on several nodes if their kernels have an outdated entry for the new name

State: fixed

- **Found by:** an independent tester (a model), in a recorded history without a fault.
- **Symptom:** Of 2,000 tasks that three nodes claimed by `rename`, 293 had several winners if the new name had been
  removed by another node, 157 if it had been replaced, and 47 with `renameat` and equal names in two directories.
- **Cause:** The [earlier fix](mount-rename-has-two-winners.md) compared a lookup only with the thread's previous request.
  For an outdated entry the kernel sends two lookups, and the first erased the record of the old name. The fix also
  guessed from the old path which of the two names a lookup was for.
- **Fix:** The record has the thread's last two names. The lookup is no longer refused, but answered with another node id.
  The kernel then sees two inodes and sends the RENAME, which the store decides by names. That is right for either name of
  the call, so the guess is deleted. Where `/proc` hides the call, another call can get such a placeholder; its next request
  gives `ESTALE`, and the kernel repeats it.
- **Test:** `test_one_of_concurrent_renames_to_an_outdated_name_succeeds` in `tests/cluster/semantics/test_rename_races.py`. All four
  cases failed without the fix.
- **Cost:** Under Yama, an `O_PATH` open that directly follows a failed call on the file's old name can get a placeholder,
  whose `fstat` gives `ESTALE`: [an open bug](mount-hidden-call-gets-placeholder.md).
- **Failed attempts:** Only reasoned about: `ENOENT` for the new name also makes the kernel send the RENAME, but is a wrong
  answer if the lookup was for the old name.
