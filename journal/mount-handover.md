# A leader without the archive's mount

## Problem

Workers refuse files when they lack the mount, and the sender then copies them itself. But the drain's leader and
the daemon that runs the plan make their own calls: control directories, commits, the root directory and the
report. If that one node lacked the mount, no checkpoint was committed, and the final stage-out gave up every
file after its timeout. The planted bug `unmounted_holder_keeps_its_role` reproduces both.

## Options

| Option | Outcome |
|---|---|
| Forward the leader's archive calls to another node | Not built. They are closures with open files |
| Each holder publishes whether it has the mount, and all choose the first that has | Not built. Holders see a flapping mount at different times, so two would commit at once, and no lease fences either |
| The holder resigns, once for each lease id, after its own work has ended | **Chosen.** Late knowledge only delays the successor, which starts from the archive as after a failover |

A holder resigns only if one that has not resigned has all mounts. So an outage of the whole archive uses up no
holder. Only the node with a role checks, once a second, with one `statx` for each archive. The check shares the
job lock's thread, so a hung archive occupies no further one.
