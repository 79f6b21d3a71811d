# Open descriptors pushed a daemon's resident memory beyond `--memory`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 360,000 descriptors of 900 files gave 157 MiB with `--memory 96M`.
- **Cause:** Only distinct files were charged, and not their handles.
- **Fix:** Each handle is charged to the client memory (`src/fs/api/handle_charges.cc`), and an `open` beyond it
  gives `ENFILE`. The same case now peaks at 39 to 42 MiB.
- **Test:** `tests/cluster/preload/test_client_memory.py::test_open_files_beyond_the_limit_are_refused`. It was not
  run without the fix.
- **Cost:** None known; not measured.
