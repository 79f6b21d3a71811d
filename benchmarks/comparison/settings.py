"""The description of one measurement."""

from dataclasses import dataclass
from pathlib import Path

MEAN_PROJECTION_BYTES = 3_750_000
CHECKPOINT_BYTES = 16_000_000
RANKS_PER_NODE = 2
MIB = 2**20

Metrics = dict[str, float]


@dataclass(frozen=True)
class Settings:
    system: str
    workload: str
    node_count: int
    projection_count: int
    seed: int
    binary_directory: Path
    scratch_directory: Path
    archive_directory: Path
    other_mayfly: Path | None = None  # The executable of the system `mayfly-other`.
    processes_per_node: int = RANKS_PER_NODE
    round_trip_ms: float = 0
    uses_cached_mode: bool = False

    @property
    def mayfly(self) -> Path:
        other_mayfly = self.other_mayfly if self.system == "mayfly-other" else None
        return other_mayfly or self.binary_directory / "mayfly"

    @property
    def uses_archive(self) -> bool:
        return self.workload.startswith("main-job")

    @property
    def uses_disk(self) -> bool:
        return self.workload == "main-job-3x"

    @property
    def node_data_bytes(self) -> int:
        """The main job's peak of stored data for each node, counting both copies."""
        input_bytes = self.projection_count * MEAN_PROJECTION_BYTES
        checkpoint_bytes = 4 * self.processes_per_node * CHECKPOINT_BYTES
        return 7 * input_bytes // self.node_count + checkpoint_bytes

    @property
    def node_memory_bytes(self) -> int:
        if self.uses_disk:
            return self.node_data_bytes // 3
        return max(2 * self.node_data_bytes, 4096 * MIB)

    def get_dataset_options(self) -> list[str]:
        return [f"--seed={self.seed}", f"--projections={self.projection_count}"]
