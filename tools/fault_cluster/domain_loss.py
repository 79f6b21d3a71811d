"""The loss of a failure domain while the store is 85% full and writers run at peak rate."""

import time

from .cluster import FIRST_LEADER_RANK, Cluster
from .full_memory import FULL_FRACTION, Fault, start_overwriters
from .polling import wait_until
from .recording import fill_nodes

MAX_STALL_SECONDS = 5


def check_domain_loss(cluster: Cluster, inject_fault: Fault) -> float:
    """Kills the leader's domain, and returns the longest call of a survivor since then.

    Raises AssertionError for an error, a wrong byte, a longer stall, or an eviction of a survivor.
    """
    overwriters = start_overwriters(cluster)
    status = cluster.get_status()
    missing_bytes = sum(FULL_FRACTION * node["capacity_bytes"] - node["used_bytes"]
                        for node in status["nodes"])
    fill = fill_nodes(cluster, 2 * missing_bytes / len(cluster.nodes))
    status = cluster.get_status()
    assert status["survives_domain_loss"]
    victim_ranks = next(domain["ranks"] for domain in status["domains"]
                        if FIRST_LEADER_RANK in domain["ranks"])
    fault_time = time.time()
    for rank in victim_ranks:
        inject_fault(cluster, rank)
    cluster.wait_until_protected()
    wait_until(lambda: bool(cluster.get_status()["survives_domain_loss"]),
               "the copies are separated")
    overwriters.wait_for_progress(operation_count=50)
    stall_seconds = max(operation.end - max(operation.start, fault_time)
                        for operation in overwriters.check_promises(divides_read_back=True)
                        if operation.end and operation.node not in victim_ranks
                        and not operation.is_final)
    assert stall_seconds <= MAX_STALL_SECONDS
    assert cluster.read_evicted_ranks() == victim_ranks
    fill.check_promises(divides_read_back=True)
    return stall_seconds
