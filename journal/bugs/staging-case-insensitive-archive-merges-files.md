# An archive that ignores case merged two results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `Dark.tif` and `dark.tif` became one file, with exit code 0 (2 of 2 runs).
- **Cause:** Each file was verified only under its temporary name.
- **Fix:** The walk compares the folded names of a directory. At the first match, or after 4,096 names, it probes
  the archive with a temporary file. If that ignores case, the second name fails before it is copied. Names that
  differ only in Unicode normalization are not compared.
- **Test:** `tests/cluster/staging/test_archive_case.py`; it fails without the fix.
- **Cost:** about 20 bytes for each name of a directory while it is copied to such an archive.
