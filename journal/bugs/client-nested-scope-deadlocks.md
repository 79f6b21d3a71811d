# A preloaded create hung after a change of the mount table

State: fixed

- **Found by:** an independent tester (a model), once, in a test with threads on a machine with many mounts. No release had it.
- **Symptom:** All threads that created files waited for a lock of the library that no thread held.
- **Cause:** Reading the changed mount table opened a nested `CallScope`, whose end also ended the outer one. The library's next `dup3` then went through its
  own replacement, which locked the cached directory's descriptor a second time. That failed with `EDEADLK`, and the two unlocks corrupted the lock.
- **Fix:** A scope restores the outer one.
- **Test:** `CallScopeTest.OuterScopeOutlastsANestedOne`.
- **Cost:** 8 bytes of stack.
