# What the fixes of losses and evictions cost the applications

Several fixes lie on hot paths: prefetched files now register a reader, every reply of the mount checks that the node's mappings are current,
and a writable open tells the other mounts. The question was whether programs without a fault pay for that.

`python3 -m benchmarks.comparison --systems mayfly --workloads applications --projections 256` ran on an idle VM of 32 cores, three times
for each commit in turn. The cells are seconds: median (min-max). `fcfd956c` has those three fixes, but not their later corrections,
nor the bound on the block cache's share of a reader's memory, whose cost is in its own file.

| Row | `bfcb703c` | `fcfd956c` |
|---|---|---|
| `reconstruction` | 1.59 (1.58-1.71) | 1.61 (1.58-1.61) |
| `read-slabs` | 0.23 (0.21-0.24) | 0.21 (0.21-0.23) |
| `map-slabs` | 0.43 (0.40-0.44) | 0.44 (0.41-0.45) |
| `map-slabs-rdwr` | 1.86 (1.83-1.88) | 1.82 (1.76-1.84) |
| `write-tree` | 1.02 (0.93-1.02) | 0.97 (0.93-0.99) |
| `read-small-files` | 0.11 (0.09-0.12) | 0.10 (0.10-0.11) |
| `tifffile` | 0.55 (0.55-0.58) | 0.60 (0.54-0.61) |
| `numpy.memmap` | 0.72 (0.65-0.74) | 0.68 (0.66-0.74) |
| `h5py` | 0.26 (0.22-0.28) | 0.22 (0.22-0.27) |
| `zarr` | 0.54 (0.51-0.56) | 0.50 (0.50-0.59) |

All ranges overlap. The guess that registering prefetched files would slow `read-slabs` was wrong at this size.
The benchmark missed a real cost, which an independent tester (a model) found: an `O_RDWR` open waited 2 to 5 s for another node's dirty mapping. It no longer does.
