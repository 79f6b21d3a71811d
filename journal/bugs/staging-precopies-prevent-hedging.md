# Precopies kept an import from reading through another node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Reads of the input hung on one node, whose writes of results worked. The job's reads gave `EIO` after `--io-timeout`.
- **Cause:** A hedge required that no archive call of the node had returned for 2 s.
- **Fix:** It requires one call that is 2 s old. Once a hedge has won, new reads start on another node while such a call exists.
- **Test:** `TakeoverTest.ImportIsHedgedWhileOtherCallsOfTheNodeReturn`.
- **Cost:** While one call hangs, the node's imported data crosses the network once more.
