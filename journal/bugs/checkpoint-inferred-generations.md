# Without a declared marker, generations can be mixed or missed

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A pause or a failure between two files commits a mixed state. A last generation that is written in
  place after a file that was written once is refused. An open log keeps its committed version, without its synced
  records. A rewrite that is faster than a clone is never committed.
- **Cause:** The ends of generations are guessed. The first two cases look the same as correct programs that need
  the opposite decision.
- **Fix:** None; `--checkpoint-marker` avoids all four.
- **Test:** `tests/cluster/test_checkpoint_limits.py` has an expected failure for each of the first three.
- **Cost:** None.
