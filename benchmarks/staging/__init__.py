"""Benchmarks of stage-in and stage-out."""
