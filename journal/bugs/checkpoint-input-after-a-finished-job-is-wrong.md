# The job after one that has emptied its checkpoint can get stale files, or lack new input

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With a `--stage-in` that encloses the checkpoint, the next job exits with 0 in each case:
  1. An in-place job has removed its subdirectories too. The next one gets the marker and parts that a failed attempt
     has staged out.
  2. A subdirectory remains, and the job is in place or has never committed a file. The next one lacks new input under
     the old paths.
- **Cause:** A stage-out never deletes, the result list ends with the job, and only its path identifies an input file.
  `Manifest::is_emptied` requires an earlier commit with files; without one, the job may just have consumed its queue.
- **Fix:** [No stage-in supplies files of a checkpoint](../checkpoint-inputs.md). Both command lines exit with 2.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_inputs.py::test_job_after_a_finished_in_place_job_gets_no_stale_marker` and
  `test_stage_in_that_supplies_a_checkpoint_file_is_refused`.
- **Cost:** Initial files must be copied into the checkpoint once.
