# An overlapped stage-in failed if the daemon of `mayfly run` was cut off

State: fixed

- **Found by:** the simulator, in 3 of 30 seeds of a new test.
- **Symptom:** After 60 s, the stage-in failed with "shard 0 did not answer within the I/O timeout", although the other nodes served every shard.
- **Cause:** The command turned to another daemon only if its own was silent. An isolated daemon answers, with a timeout.
- **Fix:** It also turns to the next daemon after such an answer.
- **Test:** `TakeoverTest.ImportContinuesIfTheDaemonOfTheCommandIsCutOff`, and the seeds of `ImportIsRightIfCallsReturnDuringTheirTakeoverAndANodeFails`.
- **Cost:** none.
