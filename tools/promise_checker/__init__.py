"""Records POSIX calls on the mounts of a store, and checks the record against its promises.

docs/failures.md describes the commands.
"""
