"""Commands that measure real stores. See docs/benchmarks.md."""
