# A chassis that spans two default failure domains can get both copies of a shard

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** Without Slurm's topology the domains are eight blocks, and at 1,000 nodes 6 of their 7 boundaries split a
  chassis of four. After one node's re-protection, that chassis's loss loses shards: 5 to 12 of them with nine local
  daemons, for six of seven first victims. A switch with over 32 of 256 ranks needs no earlier fault.
- **Cause:** The first view pairs ranks that are at least a block apart. `BackupSelector::find_conflict` knows only the
  domains.
- **Fix:** None was tried. It could rank the nodes within one block's length last. `--failure-domain` names the real
  domains.
- **Test:** `tests/cluster/faults/test_unavailable_data.py::test_store_survives_a_chassis_across_two_default_blocks`,
  expected to fail.
