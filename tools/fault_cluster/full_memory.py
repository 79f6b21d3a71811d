"""A fault while the memory is 85% full and writers run at peak rate, for tests and benchmarks."""

import math
import time
from collections.abc import Callable

from ..promise_checker.workloads.own_files import BulkWrites, NewMediumFiles
from .cluster import Cluster
from .recording import Recording, fill_nodes, fill_store

VICTIM_RANK = 3
FULL_FRACTION = 0.85
Fault = Callable[[Cluster, int], None]


def start_overwriters(cluster: Cluster) -> Recording:
    """Starts a writer at peak rate on each node, and waits until it needs no further space."""
    overwriters = Recording(cluster, "bulk", workers_per_node=1)
    overwriters.wait_for_progress(operation_count=20 * BulkWrites.max_cell_count)
    return overwriters


def check_fault_during_overwrites(cluster: Cluster, inject_fault: Fault,
                                  overwriters: Recording) -> None:
    inject_fault(cluster, VICTIM_RANK)
    cluster.wait_until_protected(absent_ranks=[VICTIM_RANK])
    cluster.resume_node(VICTIM_RANK)
    cluster.wait_until_protected()
    overwriters.wait_for_progress()
    overwriters.check_promises()


def check_fault_with_ssd(cluster: Cluster, inject_fault: Fault) -> None:
    """Raises AssertionError if a survivor's application gets an error or a wrong byte."""
    memory_bytes = cluster.options.memory_bytes
    fill = fill_nodes(cluster, 0.9 * memory_bytes)
    # The daemon needs the rest of --memory, so the RAM tier is full and has begun to spill.
    assert all(node["disk_used_bytes"] > 0 for node in cluster.get_status()["nodes"])
    assert all(node.get_memory_bytes("VmRSS") >= FULL_FRACTION * memory_bytes
               for node in cluster.nodes)
    overwriters = start_overwriters(cluster)
    # Unlike overwrites, new files compete with backfill for the RAM that spilling frees.
    creators = Recording(cluster, "fill", workers_per_node=1, step_count=500)
    creators.wait_for_progress(operation_count=10)
    fault_time = time.time()
    check_fault_during_overwrites(cluster, inject_fault, overwriters)
    assert any(operation.writes and operation.start > fault_time
               for operation in creators.check_promises(divides_read_back=True))
    fill.check_promises(divides_read_back=True)


def check_fault_without_ssd(cluster: Cluster, inject_fault: Fault) -> None:
    """As above. The writers only overwrite, since the survivors have no space for more data."""
    data_bytes_per_node = FULL_FRACTION * cluster.options.memory_bytes
    writer_bytes_per_node = 2 * BulkWrites.max_cell_count * BulkWrites.cell_sizes[0]
    file_count = (data_bytes_per_node - writer_bytes_per_node) / 2 / NewMediumFiles.file_sizes[0]
    fill = fill_store(cluster, math.ceil(file_count), "fill_medium")
    overwriters = start_overwriters(cluster)
    stored_bytes = sum(node["memory_used_bytes"] for node in cluster.get_status()["nodes"])
    assert stored_bytes >= len(cluster.nodes) * data_bytes_per_node
    check_fault_during_overwrites(cluster, inject_fault, overwriters)
    fill.check_promises(divides_read_back=True)
