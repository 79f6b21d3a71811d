# In a full store under repeated faults, resident memory exceeds `--memory`

State: open

- **Found by:** an independent tester's checker (a model).
- **Symptom:** 130 and 133 MiB with `--memory 128M`, in 2 of 2 runs of 70 s: four nodes with three disks each, 95% full,
  with all front ends and a fault every 6 s. Similar loads without faults peaked at 123 MiB.
- **Cause:** Not traced.
- **Fix:** None.
- **Test:** None: the case was not reduced, and needs over a minute of peak load with faults.
