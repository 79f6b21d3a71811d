# The night that does not fit in RAM

## Problem

The nightly run stores six times its RAM, and a projected 730 s of it are SSD transfers. No benchmark had its proportions.
`python3 -m benchmarks.limited_disks` now has them. All figures are from one VM of 32 cores with a load average of 40 to 140.
