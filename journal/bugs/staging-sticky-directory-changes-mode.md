# Stage-out changed the mode of some existing sticky directories

State: fixed

- **Found by:** a developer (a model).
- **Symptom:** If the store's directory was read-only, an existing one of mode 1700 or 1755 became 500 or 555.
- **Cause:** The sticky bit alone marked a read-only directory that was still being filled.
- **Fix:** The marker is the sticky with the setuid bit, as for an unlocked directory. `mkdir` cannot set that, so it creates
  mode 14xx, which a repeated attempt recognizes too, and a `chmod` follows.
- **Test:** `test_only_a_provisional_directory_gets_the_mode_of_the_store` and `test_existing_directories_keep_their_modes` in
  `tests/cluster/staging/test_archive_permissions.py`.
- **Cost:** Three more calls for a new read-only directory. The sticky bit stayed the only marker where `chmod` refuses the setuid
  bit, or would clear the setgid bit for a user outside the group, so [the symptom remained there](staging-foreign-sticky-directory-changes-mode.md).
- **Failed attempts:** A hidden marker file beside the directory, created before it. An interrupted stage-out must leave it, and
  publishing a saved directory must create it, which failed `InterruptionStopsTheJobAndLeavesNoTemporaryFile` and
  `PassPublishesNothingAndFinalStageOutTransfersNoData`. Rejected by reasoning: an extended attribute is neither atomic nor
  available everywhere, and a first mode without the owner's read permission would keep a recovery from removing the directory.
