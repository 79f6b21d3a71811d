# An orphan that a sole survivor had opened was freed

State: fixed

- **Found by:** the simulator, in one of 100,000 seeds (33202 at `cd47aa63`).
- **Symptom:** In a store of two nodes, a read of an open, unlinked file gave `EIO` after a partition had healed.
- **Cause:** Two, of which each is enough in another order of events.
  1. A sole survivor may open an orphan only if it has it open already. An `open` that was still waiting, and failed later, counted as such a handle.
  2. The release of that failed handle reached the primary during a poll of the orphan, and erased the node's hold. The node answered that it used the file,
     but the poll only looked at the holds. Other nodes cannot use a file again without a request, but a survivor can. This also affects a file whose unlink was in flight.
- **Fix:** Only a handle whose `open` has succeeded counts. A node that answers a poll with "in use" stays a user.
- **Test:** `OrphansTest.PendingOpenLetsNoSoleSurvivorOpenAnOrphan` and `FileThatASoleSurvivorOpenedOutlastsItsEarlierRelease`, each with a planted bug.
- **Cost:** None.
- **Wrong guess:** That the first cause explained the seed alone. A log of the recalls showed the answer "in use" beside a missing hold.
