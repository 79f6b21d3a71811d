# The main job on 256 machines

## Questions

Written before any machine was started. Daemons on one machine share a kernel and a loopback interface, and 32 cores
cannot run 16,384 workers. So only separate machines can answer these:

1. Does the whole main job, with 64 processes a node, keep on 256 machines 80% of each node's rate on 16, relative to raw TCP?
2. With one machine destroyed, is it at most 5 s longer, apart from the repeated work of that machine's workers?
3. With a chassis of four destroyed, including the consensus leader, is every byte right?
4. The only all-to-all on 1,000 machines failed with `EIO`. Does today's code?

The smallest sets of machines that answer them are 16 and 256 of two cores, and 1,000 of one core.
