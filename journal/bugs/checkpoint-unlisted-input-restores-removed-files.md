# After a commit without a listing of its input, a stage-in brings back removed files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A build without [the listing](checkpoint-changed-input-restores-removed-files.md) has made the commit, or
  the listing did not fit into the archive. After any change of the input's paths, a restart stages in the files that
  the job had removed. After a commit of version 0.1.0, it does so even if the paths are unchanged.
- **Cause:** The digest alone cannot tell a removed input from an added one. A manifest of 0.1.0 has no `input_digest`,
  so nothing is left out.
- **Fix:** [No stage-in supplies files of a checkpoint](../checkpoint-inputs.md). The command line exits with 2, and
  with `--exclude` it restores the commit.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_inputs.py::test_commit_of_an_earlier_release_gets_no_removed_input`.
- **Cost:** None.
