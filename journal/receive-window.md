# One TCP receive window for a node

## Problem

With links of 300 Mbit/s, [the main job](main-job-on-256-machines.md#saturated-links-and-slow-machines) used 62% of the median link while it read projections. On 48 machines a node
retransmitted 2,017 segments in that phase, about 7% of its data. Each connection carries one transfer every few seconds, and TCP starts it as if it had the link alone.
Small calls and renewals wait in the same queue, and each one that is dropped costs at least 200 ms.
