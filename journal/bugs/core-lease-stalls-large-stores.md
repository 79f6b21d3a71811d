# Above 512 nodes, a silent death stalls the other nodes for more than 5 s

State: open

- **Found by:** a developer (a model), with [the failure domains](../failure-domains.md).
- **Symptom:** 9 s at 1,000 nodes, in the simulator.
- **Cause:** The lease lasts 2 s for each 256 nodes, up to 8 s.
- **Fix:** None. A cap of 3.5 s would double the leader's load, and was not measured.
- **Test:** None: it needs over 512 nodes.
- **Failed attempts:** A lease of 2 s [overloaded the leader](../leader-overload.md) of 1,000 machines.
