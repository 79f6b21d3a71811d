# A mapped read hung and raised `SIGBUS` beside another node's writes and truncates

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A read of byte 0, which existed throughout, hung for 20 to 40 s in 3 of 3 runs. So did the writer's `close`.
- **Cause:** A regression from [an attempted fix](mount-unsynced-extension-drops-mapped-stores.md). Inferred from the stacks: it
  raised the kernel's size inside a READ, and lowering the size after a truncate then waited for that READ's page.
- **Fix:** The attempt is undone.
- **Test:** None in the suite, since the code is gone. The tester's script was run again.
- **Cost:** The older bug is open again.
