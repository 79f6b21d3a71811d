# An archive that normalizes Unicode merged files

State: fixed

- **Found by:** reading the source (a model).
- **Symptom:** Of two files whose names differ only in their normalization form, one replaced the other with exit code
  0. So did files of two recovered stage-outs, or a result and a checkpoint file, whose paths differ only in case.
- **Cause:** Names were compared only by case, and by a recovery or a checkpoint only among its own files.
- **Fix:** The archive decides, so no table is needed. For a name that is not ASCII, or ends with a dot or a space,
  five sample names show whether the directory folds anything. If it does, the walk and the checkpoint writer create
  such names in a scratch directory with `O_EXCL`, and unlink the plain ones there. The final stage-out compares the
  attributes of similar paths of different transfers, and reads those that are equal. A recovery asks the archive
  before it replaces a file that has the attributes of one that it has published. A third spelling, which used to be
  given up, gets a further partial directory.
- **Test:** `tests/cluster/staging/test_archive_case.py`: `test_names_with_one_normal_form_fail_the_job`,
  `test_checkpoint_files_with_one_normal_form_fail_the_job` and
  `test_recovery_keeps_all_files_whose_names_differ_only_in_case`.
- **Cost:** About 15 calls for each directory with such a name, and a `stat` for each recovered file. In a folding
  archive, also one to three calls for each name of that directory, whose names are then in memory. An archive that
  folds none of the samples (case, canonical composition, a trailing dot) counts as comparing bytes. Only a preloaded
  library was tried, no real folding file system.
- **Failed attempts:** Probing in the final stage-out failed `PassPublishesNothingAndFinalStageOutTransfersNoData`:
  saved results must need no creation in a full archive. The passes probe instead. Reasoned and rejected: comparing
  inode numbers, which an SMB client may choose for each spelling; reading everything back, which comes too late for a
  recovery.
