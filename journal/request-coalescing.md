# Work for each node, not for each process

## Problem

Delegations make the second open free, but 64 processes that miss at once each sent their own
lookup. So did each `O_CREAT` of one name, each open of a file with writers, each first create in a
directory and each listing. Most of these go to a single primary.

## Sharing a request

Joining the request in flight is wrong. It may have read the entry before a create that returned
before the joiner began, as happens after every barrier. A test plants exactly this. So the callers
that arrive during one request share the *next* one, which is not sent at all if the first brought
a delegation. 64 simultaneous lookups cost 1 request, or 2 for an absent name, instead of 64.

Only definite answers are shared. A timeout or an ended lease belongs to its caller. A sole survivor
shares nothing, or a call that should get `EROFS` would wait behind one that ends in `EIO`.

## Listings

| Option | Verdict |
|---|---|
| A delegation for each directory and shard | Reasoned about only. 64,000 holder rows for each listing node |
| A delegation of the whole listing | Reasoned about only. It alone would serve listings that do not overlap. But `unlink` and `rename` would have to hold the directory, polling beside creates would drain every node each time, and a timed-out create could arrive behind a cached listing |
| Join a running listing in the middle, and wrap around | Reasoned about only. Processes would see different orders, which breaks `seekdir` and programs that divide an unsorted listing by rank |
| **Share the pages that were requested after the listing began** | Built. No new state on any primary |

| 64 `ls` processes on one node of a busy machine | One process | All 64 | Ratio |
|---|---|---|---|
| 96 nodes, 1,536 entries | 6,145 requests | 43,072 | 7.0 |
| 1,000 nodes, 16,000 entries | 64,001 | 269,376 | 4.2 |
| The same again | 64,001 | 578,112 | 9.0 |

The first attempt to measure this used 64 entries and 64 threads, and showed no sharing at all.
Presumably each listing had ended before the next began. Listings that do not overlap share nothing.

The new order of a listing broke a staging test. It delayed whichever rename came first, now one in a
read-only directory, which failed with and without the rule under test.

## Small directories

A directory listed at most 64 shards before it counted as spread over all, so at 1,000 nodes 65
entries cost 1,000 messages to list, and again to remove. The limit is now the node count, and at
least 16. The price is one registration for each of the first entries, at the directory's primary. A
node therefore registers the shards of all its waiting creates in one request, and the reply no
longer carries the list. A directory that was once large stays spread.
