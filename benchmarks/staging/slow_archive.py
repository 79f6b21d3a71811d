"""Sets up slow_archive.cc, the stand-in for a busy central file system."""

import os
import struct
from pathlib import Path

from benchmarks.comparison.settings import Settings

OPERATION_NANOSECONDS = 1_000_000
SHARED_STATE = struct.Struct("4q")


class SlowArchive:
    """Slows the archive of `settings` down for all processes that have `environment`."""

    def __init__(self, settings: Settings, bytes_per_second: int) -> None:
        self._state_file = Path(f"{settings.archive_directory}.state")
        self._state_file.write_bytes(
            SHARED_STATE.pack(bytes_per_second, OPERATION_NANOSECONDS, 0, 0))
        self.environment = {**os.environ, "SLOW_ARCHIVE": str(settings.archive_directory),
                            "LD_PRELOAD": str(settings.binary_directory / "libslow_archive.so")}

    def get_byte_count(self, minimum: int) -> int:
        """Returns the bytes transferred. Fewer than `minimum` mean that a call was not delayed."""
        byte_count: int = SHARED_STATE.unpack(self._state_file.read_bytes())[-1]
        if byte_count < minimum:
            raise RuntimeError(f"the archive moved {byte_count} bytes, expected {minimum}")
        return byte_count
