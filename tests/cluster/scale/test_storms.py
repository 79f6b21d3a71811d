"""Small versions of benchmarks.storms, which fails on any error, eviction or leftover."""

import json
import os
import secrets
import shlex
import subprocess
import sys

import pytest

from tools.fault_cluster.node import REPOSITORY_ROOT

TIMEOUT_SECONDS = 400


def start_storm(command_line, *store_options, **popen_options):
    return subprocess.Popen(
        [sys.executable, "-m", "benchmarks.storms", *shlex.split(command_line), "--",
         "--interface=lo", *store_options],
        cwd=REPOSITORY_ROOT, stdout=subprocess.PIPE, text=True, **popen_options)


def read_measurements(process):
    output = process.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert process.returncode == 0, output
    return {line["name"]: line for line in map(json.loads, output.splitlines())}


def test_bring_up_storm():
    measurements = read_measurements(start_storm("bring-up --nodes 32 --repeats 3", "--memory=64M"))
    assert measurements["bring-up"]["nodes"] == 32


@pytest.mark.parametrize("interface_option", ["", "--no-preload"])
def test_create_storm(interface_option):
    measurements = read_measurements(start_storm(
        f"create --nodes 8 --processes 16 --suites small,empty,makedirs,checkpoint "
        f"--empty-files 30 --shared-records 8 {interface_option}", "--memory=256M"))
    assert measurements["requests-total"]["max_over_mean"] <= 1.5


def test_main_job_with_one_command_for_each_node(tmp_path):
    (tmp_path / "secret").write_text(secrets.token_hex())
    hosts = [start_storm(f"main-job --nodes 3 --hosts 3 --host-index {index} --processes 2 "
                         "--projections 8 --projection-size 200kB --slab-reads 50 "
                         f"--coordinator 127.0.0.1:23020 --secret-file {tmp_path}/secret",
                         "--memory=256M", "--disk=0") for index in range(3)]
    measurements = [read_measurements(host) for host in hosts][0]
    assert {"stage-in", "read-slabs", "stage-out", "read-results"} <= measurements.keys()


def test_main_job_outlives_a_host(tmp_path):
    (tmp_path / "secret").write_text(secrets.token_hex())

    def start_host(index, fault_command):
        return start_storm(f"main-job --nodes 4 --hosts 4 --host-index {index} --processes 2 "
                           "--projections 32 --projection-size 200kB --slab-reads 50 "
                           f"--coordinator 127.0.0.1:23030 --secret-file {tmp_path}/secret "
                           f"--fault-command '{fault_command}'", "--memory=256M", "--disk=0",
                           start_new_session=True, env={**os.environ, "TMPDIR": str(tmp_path)})

    victim = start_host(2, "false")
    survivors = [start_host(index, f"kill -KILL -{victim.pid}") for index in (0, 1, 3)]
    measurements = [read_measurements(host) for host in survivors][0]
    victim.communicate(timeout=TIMEOUT_SECONDS)
    assert "read-results" in measurements


def test_node_death_with_one_command_for_each_node(tmp_path):
    (tmp_path / "secret").write_text(secrets.token_hex())
    hosts = [start_storm(f"node-death --nodes 5 --hosts 5 --host-index {index} "
                         "--steady-seconds 0.5 --coordinator 127.0.0.1:23000 "
                         f"--secret-file {tmp_path}/secret",
                         "--memory=96M", "--disk=512M") for index in range(5)]
    measurements = [read_measurements(host) for host in hosts][0]
    assert measurements["re-protection-received"]["nodes"] == 4
    assert measurements["promises-fill"]["operations"] > 0


def test_reprotection_under_reads_and_small_files(tmp_path):
    (tmp_path / "secret").write_text(secrets.token_hex())
    hosts = [start_storm(f"reprotection --nodes 5 --hosts 5 --host-index {index} --victim 2 "
                         "--patterns read small --processes 1 --fill 1.5 --steady-seconds 0.5 "
                         f"--coordinator 127.0.0.1:23010 --secret-file {tmp_path}/secret",
                         "--memory=96M", "--disk=512M") for index in range(5)]
    measurements = [read_measurements(host) for host in hosts][0]
    for pattern in ("read", "small"):
        assert measurements[f"re-protection-{pattern}"]["is_protected"]
        assert measurements[f"re-protection-{pattern}"]["operations_per_second_before"] > 0
