"""Real daemons on one machine, each in its own network namespace, with injectable faults.

The fault tests and benchmarks/faults.py use it. It needs root.
"""
