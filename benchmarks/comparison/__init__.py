"""Runs mayfly-bench alternately on Mayfly, its peers and tmpfs. See docs/benchmarks.md."""
