"""The access patterns of the recorder."""

from collections.abc import Callable

from ..worker import Worker
from .base import Workload
from .checkpoints import Checkpoints, TruncatedCheckpoints
from .cold_files import ColdFiles
from .directories import DirectoryMoves, Listings
from .imported import ImportedFiles, ImportedListings
from .lock_files import ContendedLockFiles, UncontendedLockFiles
from .names import ExclusiveCreates, ReplacingRenames, UnlinkedFiles
from .objects import (ConditionalCreates, ConditionalUpdates, LargeObjects, ListedObjects,
                      ReplacedObjects)
from .own_files import BulkWrites, NewFiles, NewMediumFiles, NewProjections, NewSmallFiles, OwnFiles
from .sequential_files import SequentialFiles
from .shared_files import (Appends, DisjointRanges, FcntlCounters, FlockCounters, LockFileCounters,
                           MappedSlabs, SharedLocks)
from .temporary_files import TemporaryFiles

# The workloads of each mix, with the relative frequency of their steps.
MIXES: dict[str, dict[Callable[[Worker], Workload], int]] = {
    "posix": {
        OwnFiles: 12,
        DisjointRanges: 3,
        MappedSlabs: 2,
        Appends: 3,
        FlockCounters: 1,
        FcntlCounters: 1,
        LockFileCounters: 1,
        SharedLocks: 1,
        ExclusiveCreates: 3,
        ReplacingRenames: 3,
        UnlinkedFiles: 1,
        Listings: 4,
        DirectoryMoves: 1,
    },
    "locality": {SequentialFiles: 1, SharedLocks: 1},
    "locks": {LockFileCounters: 4, FcntlCounters: 1, SharedLocks: 1, UnlinkedFiles: 1},
    "lock_files": {ContendedLockFiles: 1},
    "private": {UncontendedLockFiles: 2, TemporaryFiles: 1},
    "checkpoint": {Checkpoints: 4, TruncatedCheckpoints: 1},
    "imported": {ImportedFiles: 3, ImportedListings: 1},
    "s3": {
        ReplacedObjects: 12,
        LargeObjects: 1,
        ConditionalCreates: 3,
        ConditionalUpdates: 4,
        ListedObjects: 4,
    },
    "bulk": {BulkWrites: 1},
    "cold": {ColdFiles: 1},
    "fill": {NewFiles: 1},
    "fill_evenly": {NewSmallFiles: 1},
    "fill_medium": {NewMediumFiles: 1},
    "fill_projections": {NewProjections: 1},
}
