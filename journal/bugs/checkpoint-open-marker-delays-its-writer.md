# A marker that stays open delays its own writer by several seconds

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A program that opens the marker, writes its parts and then the marker loses 2 to 4 s in each generation.
- **Cause:** The leader pauses for as long as a round has taken, and counted the round's wait of 1 s for the open
  marker. The marker's next write and its close waited for that pause.
- **Fix:** The pause leaves that wait out.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `MarkerThatStaysOpenDelaysItsWriterOnlyOnce`.
- **Cost:** Other changes still wait for up to 1 s after the marker's creation and after its first write.
