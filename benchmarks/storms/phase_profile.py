"""Reports where the time of each phase went, from the samples of all hosts."""

import dataclasses
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, field

from .host_sampler import Counters, Samples
from .hosts import Hosts
from .report import report_measurement

MIB = 1 << 20
# Without workers, a host has finished a phase when it has moved this share of its bytes.
FINISHED_BYTE_SHARE = 0.95
LAST_HOST_COUNT = 5


@dataclass(frozen=True)
class Phase:
    name: str
    start_time: float
    seconds: float
    node_seconds: list[float] = field(default_factory=list)  # Until each node's workers finished.


def get_quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[round(fraction * (len(values) - 1))]


def get_finish_seconds(phase: Phase, samples: Samples, hosts: Hosts) -> float:
    if phase.node_seconds:
        return phase.node_seconds[hosts.index] if hosts.count > 1 else phase.seconds

    def count_bytes(end_time: float) -> float:
        increases = samples.get_increases(phase.start_time, end_time)
        return increases["sent"] + increases["received"]

    end_time = phase.start_time + phase.seconds
    threshold = FINISHED_BYTE_SHARE * count_bytes(end_time)
    return next((instant for instant in samples.times if phase.start_time < instant < end_time
                 and count_bytes(instant) >= threshold), end_time) - phase.start_time


def get_shares(increases: Counters, seconds: float) -> Counters:
    """Returns shares of all cores. `kernel` is all other busy time, mostly for the network."""
    tick_count = max(increases["busy"] + increases["idle"] + increases["stolen"], 1)
    ticks = {name: increases[name] for name in ("daemons", "workers", "stolen", "idle")}
    ticks["kernel"] = increases["busy"] - ticks["daemons"] - ticks["workers"]
    return {name: count / tick_count for name, count in ticks.items()} | {
        "disk": increases["disk_ms"] / 1000 / seconds,
        "link_mib_per_second": max(increases["sent"], increases["received"]) / MIB / seconds}


def report_profile(hosts: Hosts, phase: Phase, samples: Samples) -> None:
    finish_seconds = hosts.all_gather(get_finish_seconds(phase, samples, hosts))
    # In a phase of one rank, most hosts have no work.
    most_seconds = get_quantile(finish_seconds, 0.9) or phase.seconds
    whole, until_most = (samples.get_increases(phase.start_time, phase.start_time + seconds)
                         for seconds in (phase.seconds, most_seconds))
    rows = hosts.gather({"index": hosts.index, "shares": get_shares(until_most, most_seconds),
                         "stolen": get_shares(whole, phase.seconds)["stolen"],
                         "sent": whole["sent"] / MIB, "retransmits": whole["retransmits"]})
    if hosts.index != 0:
        return
    order = sorted(range(len(rows)), key=finish_seconds.__getitem__, reverse=True)
    last_rows = [rows[index] for index in order[:LAST_HOST_COUNT]]
    report_measurement(
        hosts, f"profile-{phase.name}", half_seconds=get_quantile(finish_seconds, 0.5),
        most_seconds=most_seconds, seconds=phase.seconds,
        **{name: statistics.median(row["shares"][name] for row in rows)
           for name in rows[0]["shares"]},
        mean_sent_mib=statistics.fmean(row["sent"] for row in rows),
        max_sent_mib=max(row["sent"] for row in rows),
        mean_retransmits=statistics.fmean(row["retransmits"] for row in rows),
        last_hosts=[row["index"] for row in last_rows],
        last_hosts_stolen=statistics.median(row["stolen"] for row in last_rows))


def report_profiles(hosts: Hosts, phases: Sequence[Phase], samples: Samples) -> None:
    """Collective. Only host 0's `phases` count."""
    all_fields = hosts.all_gather([dataclasses.astuple(phase) for phase in phases
                                   if hosts.index == 0])[0]
    for fields in all_fields:
        report_profile(hosts, Phase(*fields), samples)
