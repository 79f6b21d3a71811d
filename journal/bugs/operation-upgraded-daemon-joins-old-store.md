# A daemon of a newer build joined a running store of an older one, and could not serve

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Its mount gave `EBADMSG`, and the newer `status` called the healthy store unavailable.
- **Cause:** Encodings had changed, but the protocol version had not.
- **Fix:** The version is 2, and commands report the mismatch.
- **Test:** `tests/unit/runtime/invalid_input_test.cc` covers the refusal of another version. The case itself needs
  an older build, and was run only by hand.
- **Cost:** None known; not measured.
