# An interrupted append is repeated after a punched hole, or fails although it stored nothing

State: fixed

- **Found by:** the simulator, in 2 of 1,000 seeds, once appends needed one request less.
- **Symptom:** (1) A node is evicted during an append whose bytes become visible. Another node punches a hole over
  them, the node returns, and appends the bytes a second time. (2) Without any eviction, an append across chunks fails
  with `EIO` if another node writes beyond its range and appends before its first piece is sent.
- **Cause:** The next attempt reads its range to learn what the earlier one has stored. It took a punched hole for
  "nothing stored", and another node's bytes for its own.
- **Fix:** The appender uses what it knows first. After an acknowledged piece, an empty range gives `EIO`. If
  `SetAppendTail` is refused, nothing was stored, and the append takes a new range.
- **Test:** `AppendTest.PausedAppendIsNotRepeatedAfterAHoleWasPunchedOverIt` and
  `AppendTest.AppendThatIsOvertakenBeforeItsFirstPieceGetsANewRange`. Planted bugs `erased_append_repeated` and
  `unused_append_range_resumed`.
- **Cost:** None. An eviction [cannot lose the reply](core-erased-append-without-reply-is-repeated.md) to the first piece.
