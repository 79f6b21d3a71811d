"""`mayfly status --watch`, `mayfly metrics` and `--log-dir`."""

import json
import os
import signal

import pytest
from prometheus_client.parser import text_string_to_metric_families

from support.manual_daemons import wait_until_ready
from support.posix import MIB
from support.store import wait_for_exit
from support.system import wait_until


def read_metrics(store):
    """Returns a dictionary from each metric's name to its samples."""
    families = list(text_string_to_metric_families(store.run_cli("metrics").stdout))
    assert all(family.documentation and family.type in ("gauge", "counter") for family in families)
    assert len({family.name for family in families}) == len(families)
    return {family.samples[0].name: family.samples for family in families}


def map_values_by_label(samples, label):
    return {sample.labels[label]: sample.value for sample in samples}


def read_statuses_until(watch, predicate):
    """Returns what `status --watch --json` prints until `predicate` accepts a status."""
    statuses = []

    def read_status():
        statuses.append(json.loads(watch.stdout.readline()))
        return predicate(statuses[-1])

    wait_until(read_status, 60, poll_seconds=0)
    return statuses


@pytest.mark.sanitizer
def test_metrics_count_bytes_and_omit_the_counters_of_a_dead_node(start_store):
    store = start_store(3)
    metrics = read_metrics(store)
    initial_bytes = map_values_by_label(metrics["mayfly_node_written_bytes_total"], "rank")
    (store.mounts[0] / "file").write_bytes(os.urandom(3 * MIB))
    with open(store.mounts[0] / "file", "ab") as file:
        file.write(bytes(MIB))
    (store.mounts[1] / "file").read_bytes()
    store.kill_node(2)
    store.wait_until_protected(2)

    metrics = read_metrics(store)
    assert map_values_by_label(metrics["mayfly_node_written_bytes_total"], "rank") == {
        "0": initial_bytes["0"] + 4 * MIB,
        "1": initial_bytes["1"],
    }
    assert map_values_by_label(metrics["mayfly_node_read_bytes_total"], "rank")["1"] == 4 * MIB
    assert map_values_by_label(metrics["mayfly_node_ready"], "rank") == {"0": 1, "1": 1, "2": 0}
    assert map_values_by_label(metrics["mayfly_state"], "state")["ready"] == 1
    assert metrics["mayfly_evictions_total"][0].value == 1


def test_watch_shows_rates_and_ends_with_the_store(start_store):
    store = start_store(2)
    watch = store.spawn_cli("status", "--watch", "--interval", "100ms")
    assert watch.stdout.readline().startswith("state:")
    (store.mounts[0] / "file").write_bytes(bytes(MIB))
    wait_until(lambda: "/s written" in watch.stdout.readline(), poll_seconds=0)
    store.run_cli("down")
    assert "\x1b" not in wait_for_exit(watch).stdout


def test_watch_follows_reprotection_and_a_restart(store, daemons):
    daemons.start_all()
    (store.mounts[0] / "file").write_bytes(os.urandom(64 * MIB))
    pid = store.get_node(3)["pid"]
    watch = store.spawn_cli("status", "--watch", "--json", "--interval", "1ms")
    watch.stdout.readline()
    os.kill(pid, signal.SIGKILL)
    statuses = read_statuses_until(
        watch, lambda status: status["evictions"] and status["state"] == "ready"
    )
    shard_totals = {
        status["reprotected_shards"] + status["under_replicated_shards"]
        for status in statuses
        if status["under_replicated_shards"] and status["evictions"] == 1
    }
    assert len(shard_totals) == 1
    assert statuses[-1]["reprotected_shards"] == 0

    wait_until_ready(daemons.spawn_rank(3))
    statuses = read_statuses_until(watch, lambda status: status["nodes"][3]["state"] == "ready")
    assert statuses[-1]["nodes"][3]["pid"] != pid


def test_logs_outlive_the_store(start_store):
    store = start_store(3)
    store.kill_node(2)
    store.wait_until_protected(2)
    store.run_cli("down")
    store.assert_nothing_left()
    expected_names = ["launcher.log", "node-0.log", "node-1.log", "node-2.log"]
    assert sorted(os.listdir(store.log_directory)) == expected_names
    assert "of rank 2 has died" in (store.log_directory / "launcher.log").read_text()
    assert "node 2 is evicted" in store.read_logs()
