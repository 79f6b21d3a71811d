# A bring-up in an emulated guest hung once, and so did `down` and `doctor`

State: open

- **Found by:** one CI run, in `test_yama`.
- **Symptom:** `up` reported that the launch monitor does not respond. `down` and `doctor` then timed out, while pytest went on.
- **Cause:** unknown; the guest's console was not kept. `down` kills a silent monitor after seconds, and `doctor` uses neither it nor its files, so a hung monitor does not explain them.
  All three run one executable, whose pages come from the host over 9p. A lost 9p request, or a stuck virtual processor, would block all three (reasoned).
- **Fix:** none. A guest whose command fails now prints its kernel's log with the stacks of all blocked tasks.
- **Test:** none, since it has not recurred.
- **Cost:** none.
- **Failed attempts:** none.
