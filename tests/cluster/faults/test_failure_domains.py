"""The loss of a whole failure domain, and where the domains come from."""

import os
import signal

import pytest

from fault_fixtures import is_sanitized_build
from support.manual_daemons import wait_until_ready
from support.store import wait_for_exit
from tools.fault_cluster.cluster import Cluster
from tools.fault_cluster.domain_loss import check_domain_loss

pytest_plugins = ["fault_fixtures"]


def map_ranks_by_domain(status):
    return {domain["name"]: domain["ranks"] for domain in status["domains"]}


@pytest.mark.xdist_group("large_store")
@pytest.mark.parametrize("inject_fault", [Cluster.crash_daemon, Cluster.power_off_node])
def test_leaders_domain_dies_at_peak_traffic_in_a_store_that_is_85_percent_full(
        start_cluster, inject_fault):
    if is_sanitized_build():
        pytest.skip("16 instrumented daemons at peak traffic would starve the other tests")
    check_domain_loss(start_cluster(node_count=16, disk_bytes=0, uses_cgroups=True), inject_fault)


def test_plan_outlives_run_and_a_domain_of_the_five_lowest_ranks(store, tmp_path):
    script = 'echo result > "$MAYFLY_ROOT/file"; echo started; sleep 600; true'
    job = store.spawn_cli("run", *store.get_options(11), "--failure-domain=ranks:5",
                          "--memory=128M", "--staging=blocking", "--silence-timeout=3s",
                          "--stage-out", "/", tmp_path / "archive", "--", "sh", "-c", script)
    assert job.stdout.readline() == "started\n"
    victims = store.get_status()["nodes"][:5]
    job.send_signal(signal.SIGSTOP)  # A further heartbeat would give the plan to new holders.
    for node in victims:
        os.kill(node["pid"], signal.SIGKILL)
    job.kill()
    store.assert_nothing_left(timeout_seconds=60)
    assert (tmp_path / "archive/file").read_text() == "result\n"


def test_local_store_has_eight_blocks(start_store):
    store = start_store(9, "--memory", "128M")
    status = store.get_status()
    assert map_ranks_by_domain(status) == {"block0": [0, 1],
                                           **{f"block{rank - 1}": [rank] for rank in range(2, 9)}}
    assert [domain["voters"] for domain in status["domains"]] == [1] * 5 + [0] * 3
    assert (status["domain_source"], status["survives_domain_loss"]) == ("blocks", True)
    table = store.run_cli("status").stdout
    assert "domains: 8 (blocks); the store survives the loss of any one\n" in table
    assert table.endswith(" block7\n")


def test_status_denies_survival_once_two_domains_remain(start_store):
    store = start_store(5, "--failure-domain", "ranks:2")
    assert store.get_status()["survives_domain_loss"]
    store.kill_node(4)
    store.wait_until_protected(4)
    assert not store.get_status()["survives_domain_loss"]
    assert "block0 has 2 of 4 voters" in store.run_cli("status").stdout


def test_dominant_domain_keeps_two_copies_and_is_reported(store, daemons, tmp_path):
    rack_file = tmp_path / "rack"
    rack_file.write_text("large\r\n")
    store.environment["RACK"] = "large"
    rules = ["large", "env:RACK", f"file:{rack_file}", "small"]
    for supervisor in [daemons.spawn_rank(rank, "--failure-domain", rule)
                       for rank, rule in enumerate(rules)]:
        wait_until_ready(supervisor)
    status = store.get_status()
    assert map_ranks_by_domain(status) == {"large": [0, 1, 2], "small": [3]}
    assert (status["state"], status["same_domain_shards"]) == ("ready", 128)
    assert not status["survives_domain_loss"]


def test_slurm_switches_are_the_domains_also_after_a_restart(store, daemons):
    def spawn_rank(rank, switch):
        store.environment = {"SLURM_TOPOLOGY_ADDR": f"core.{switch}.node{rank}",
                             "SLURM_TOPOLOGY_ADDR_PATTERN": "switch.switch.node"}
        return daemons.spawn_rank(rank)

    for supervisor in [spawn_rank(rank, switch) for rank, switch in enumerate("aabc")]:
        wait_until_ready(supervisor)
    status = store.get_status()
    assert map_ranks_by_domain(status) == {"a": [0, 1], "b": [2], "c": [3]}
    assert (status["domain_source"], status["survives_domain_loss"]) == ("slurm", True)
    store.kill_node(3)
    store.wait_until_protected(3)
    wait_until_ready(spawn_rank(3, "b"))
    store.wait_until_protected(4)
    status = store.get_status()
    assert map_ranks_by_domain(status) == {"a": [0, 1], "b": [2, 3]}
    assert not status["survives_domain_loss"]


def test_bring_up_fails_if_only_some_daemons_name_a_domain(daemons):
    supervisors = [daemons.spawn_rank(rank, *["--failure-domain=a"] * (rank != 2), "--deadline=5")
                   for rank in range(4)]
    assert "rank 2" in (errors := wait_for_exit(supervisors[0], None).stderr)
    assert "--failure-domain" in errors
    assert all(supervisor.wait(30) != 0 for supervisor in supervisors)


@pytest.mark.parametrize("rule, cause", [
    ("rack1", "would put all daemons into one domain"),
    ("ranks:0", "'ranks:0' is not ranks:N"),
    ("env:ABSENT_RACK", "env:ABSENT_RACK gives a name of 0 bytes"),
    ("file:/absent/rack", "file:/absent/rack"),
])
def test_bad_rule_is_named(store, rule, cause):
    result = store.run_cli("up", *store.get_options(2), f"--failure-domain={rule}",
                           expected_code=None)
    assert result.returncode != 0 and cause in result.stderr
