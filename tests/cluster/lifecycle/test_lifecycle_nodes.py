"""Control commands with dead and paused nodes, and the restart of a node."""

import os
from pathlib import Path

import pytest

from support.manual_daemons import wait_until_ready
from support.store import wait_for_exit
from support.system import wait_until

FILES = {f"file{index}": f"contents {index}" for index in range(50)}


def write_files(directory):
    for name, text in FILES.items():
        (directory / name).write_text(text)


def read_files(directory):
    return {path.name: path.read_text() for path in directory.iterdir()}


def test_status_reports_usage(start_store):
    store = start_store(2, "--memory", "64 MiB")
    (store.mounts[0] / "file").write_bytes(os.urandom(80 << 20))
    status = store.get_status()
    assert (status["state"], status["epoch"], status["under_replicated_shards"]) == ("ready", 1, 0)
    for rank, node in enumerate(status["nodes"]):
        assert (node["rank"], node["memory_limit_bytes"]) == (rank, 64 << 20)
        assert node["memory_used_bytes"] < 64 << 20
        assert node["memory_used_bytes"] + node["disk_used_bytes"] >= 80 << 20
        assert node["mount"] in store.run_cli("status").stdout


def test_ready_node_has_neither_touched_its_memory_nor_connected_to_every_peer(start_store):
    node_count = 48
    process = Path(f"/proc/{start_store(node_count, '--memory', '1G').get_node(-1)['pid']}")
    resident_page_count = int((process / "statm").read_text().split()[1])
    assert resident_page_count * os.sysconf("SC_PAGE_SIZE") < 100 << 20
    assert sum(path.is_socket() for path in (process / "fd").iterdir()) < node_count - 1


@pytest.mark.sanitizer
def test_commands_work_with_a_dead_and_a_paused_node(start_store, tmp_path):
    store = start_store(5)
    write_files(store.mounts[0])
    expected_nodes = [(node["pid"], node["mount"]) for node in store.get_status()["nodes"]]
    store.kill_node(1)
    store.wait_until_protected(4)
    store.pause_node(0)
    nodes = store.get_status()["nodes"]
    assert [node["state"] for node in nodes[:2]] == ["unreachable", "dead"]
    assert [(node["pid"], node["mount"]) for node in nodes] == expected_nodes
    store.run_cli("stage-out", "/", tmp_path / "archive", "--report", tmp_path / "report")
    assert read_files(tmp_path / "archive") == FILES
    store.run_cli("stage-in", tmp_path / "archive", "/copy")
    assert read_files(store.mounts[2] / "copy") == FILES
    store.run_cli("down")
    store.run_cli("verify", tmp_path / "report")


def test_survivor_of_two_nodes_is_read_only(start_store):
    store = start_store(2)
    store.kill_node(0)
    wait_until(lambda: store.get_status()["state"] == "read_only")
    assert store.get_status()["under_replicated_shards"] == 128


@pytest.mark.sanitizer
@pytest.mark.parametrize("rank", [0, 2])
@pytest.mark.parametrize("victim", ["data process", "supervisor"])
@pytest.mark.parametrize("has_old_state", [True, False])
def test_restarted_daemon_joins_the_running_store(store, daemons, rank, victim, has_old_state):
    supervisors = daemons.start_all()
    write_files(store.mounts[rank])
    options = ["--state-dir", store.directory / "new", "--rendezvous", store.get_node(3)["address"]]
    if victim == "supervisor":
        supervisors[rank].kill()
    else:
        store.kill_node(rank)
    wait_until(lambda: store.get_node(rank)["state"] == "dead")

    successor = daemons.spawn_rank(rank, *([] if has_old_state else options))
    wait_until_ready(successor)
    wait_for_exit(supervisors[rank], expected_code=None)
    store.wait_until_protected(4)
    assert store.get_node(rank)["supervisor_pid"] == successor.pid
    mount = store.get_mounts()[rank]
    assert (mount == store.mounts[rank]) == has_old_state
    assert read_files(mount) == FILES
    (mount / "new").write_text("written after the restart")
    assert (store.mounts[1] / "new").read_text() == "written after the restart"
    store.run_cli("down")
    wait_for_exit(successor)


def test_daemon_without_state_finds_the_store_at_the_rendezvous(store, daemons):
    daemons.start_all()[1].kill()
    store.wait_until_protected(3)
    wait_until_ready(daemons.spawn_rank(1, "--state-dir", store.directory / "new"))
    store.wait_until_protected(4)


@pytest.mark.parametrize("rank", [0, 2])
def test_second_daemon_of_a_live_rank_is_refused(store, daemons, rank):
    daemons.start_all()
    assert f"duplicate rank {rank}" in wait_for_exit(daemons.spawn_rank(rank), 1).stderr
    write_files(store.mounts[rank])
    assert store.get_status()["epoch"] == 1
