# A sanitized program with its own default options does not start if the job replaces `ASAN_OPTIONS`

State: open

- **Found by:** the library's own documentation.
- **Symptom:** AddressSanitizer's shared runtime exits with a message that it is not the first library.
  `--no-preload` avoids it.
- **Cause:** The runtime has two sources of options, and such a job replaces `verify_asan_link_order=0` in both.
- **Fix:** None was attempted: the runtime checks before any constructor of the library runs.
- **Test:** `tests/cluster/preload/test_preload_platforms.py::test_address_sanitizer_finds_overflow[options_in_both]`, an
  expected failure.
- **Cost:** None.
