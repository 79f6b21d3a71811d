"""What `mayfly run` checks before COMMAND, and what it says when the store ends."""

import json
import os
import re
import signal
import subprocess

import pytest

from support.store import wait_for_exit
from support.system import find_processes, signal_processes, wait_until

# Each task gets a mount namespace of its own, as from some Slurm plugins, except $SHARED_RANK.
ISOLATING_SRUN = """#!/bin/bash
while [[ $1 == --* ]]; do shift; done
for rank in 0 1; do
  prefix=(unshare --mount --propagation private)
  [[ $rank != "$SHARED_RANK" ]] || prefix=()
  "${prefix[@]}" "$@" --rank $rank &
done
wait
"""


def run_script(store, tmp_path, script, *options):
    """Returns the output and the JSON summary."""
    result = store.run_job(2, *options, "--summary", tmp_path / "summary", "--",
                           "bash", "-ec", f'cd "$MAYFLY_ROOT"; {script}')
    return result.stderr, json.loads((tmp_path / "summary").read_text())


def test_teardown_names_what_no_transfer_covers(store, tmp_path):
    (tmp_path / "input").mkdir()
    (tmp_path / "input/file").touch()
    output, summary = run_script(
        store, tmp_path,
        "mkdir -p night/out night/out2 empty; touch night/out/a night/out2/b $'line\\nbreak'",
        "--stage-in", tmp_path / "input", "raw/", "--stage-out", "/night/out", tmp_path / "archive")
    assert 'discarded: "/line\\nbreak", "/night/out2/"\n' in output
    assert summary["discarded"] == {"paths": ["/line\nbreak", "/night/out2/"], "truncated": False}


def test_list_of_discarded_paths_is_bounded(store, tmp_path):
    output, summary = run_script(store, tmp_path, "touch {100..299}")
    assert '"/108", "/109" and more\n' in output
    assert summary["discarded"]["truncated"] and len(summary["discarded"]["paths"]) == 10


def test_stage_out_of_the_root_discards_nothing(store, tmp_path):
    output, summary = run_script(store, tmp_path, "touch a", "--stage-out", "/", tmp_path / "out")
    assert "discarded" not in output
    assert summary["discarded"] == {"paths": [], "truncated": False}


@pytest.mark.skipif(os.geteuid() != 0, reason="unshare --mount needs root")
def test_invisible_mount_prevents_the_command(store, tmp_path):
    (tmp_path / "srun").write_text(ISOLATING_SRUN)
    (tmp_path / "srun").chmod(0o755)
    store.environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    result = store.run_job(2, "--launcher", "slurm", "--", "echo", "started", expected_code=121)
    assert result.stdout == "" and "another mount namespace" in result.stderr
    # A host that stands for two of the scheduler's nodes needs only the mount of MAYFLY_ROOT.
    store.environment["SHARED_RANK"] = "0"
    result = store.run_job(2, "--launcher", "slurm", "--", "sh", "-c", 'mountpoint "$MAYFLY_ROOT"')
    assert "is a mountpoint" in result.stdout
    assert re.search("warning: the mount .* of rank 1 is not visible", result.stderr)


def start_job(store, tmp_path, *options, **spawn_options):
    script = 'cd "$MAYFLY_ROOT"; mkdir out; echo data | tee out/file notes; exec sleep 600'
    job = store.spawn_cli("run", *store.get_options(4), *options, "--report", tmp_path / "report",
                          "--stage-out", "/out", tmp_path / "archive", "--", "sh", "-c", script,
                          **spawn_options)
    assert job.stdout.readline() == "data\n"
    wait_until(lambda: (store.get_mounts()[1] / "notes").read_text() == "data\n")
    return job


def test_daemons_name_what_they_discard_in_the_jobs_output(store, tmp_path):
    with open(tmp_path / "output", "a") as output:
        start_job(store, tmp_path, stderr=output).kill()
    store.assert_nothing_left(timeout_seconds=60)
    assert (tmp_path / "output").read_text().endswith(
        'was killed; the daemons have run the stage-out and end the store\n  discarded: "/notes"\n')


def test_run_that_returns_after_the_timeout_keeps_the_daemons_report(store, tmp_path):
    job = start_job(store, tmp_path, "--silence-timeout", "6s")
    node = store.get_node(0)
    pids = [job.pid, node["pid"], node["supervisor_pid"]]
    signal_processes(pids, signal.SIGSTOP)
    wait_until(lambda: list(find_processes(store.directory).values()).count("mayfly") == 2, 60)
    report = (tmp_path / "report").read_text()
    signal_processes(pids, signal.SIGCONT)
    assert "the daemons have ended the job" in wait_for_exit(job, 125).stderr
    assert (tmp_path / "report").read_text() == report and '"file"' in report
    assert (tmp_path / "archive/file").read_text() == "data\n"


def test_stage_out_runs_although_the_end_time_has_passed(store, tmp_path):
    run_script(store, tmp_path, "sleep 1; head -c 100M /dev/urandom > file", "--time-left", "1ms",
               "--staging", "blocking", "--stage-out", "/", tmp_path / "archive")
    assert (tmp_path / "archive/file").stat().st_size == 100 << 20


@pytest.mark.parametrize("options, expected_seconds", [("", 600), ("--time-left 5min", 300)])
def test_end_time_limits_the_wait_for_a_full_archive(start_slurm, options, expected_seconds):
    slurm = start_slurm(2)
    archive = slurm.shared_directory / "archive"
    archive.mkdir()
    for name in slurm.hosts:
        subprocess.run([*slurm.hosts[name].get_command_prefix(archive), "mount", "-t", "tmpfs",
                        "-o", "size=4k,mode=777", "none", archive], check=True)
    job = slurm.submit_job("--nodes=2", "--time=10", script=f"""
        exec mayfly run --interface eth0 --memory 128M --disk 0 --stage-out / archive {options} \\
          -- sh -c 'sleep 2; head -c 1M /dev/urandom > $MAYFLY_ROOT/file'""")
    job.wait_for_output("retrying for up to")
    seconds = int(re.search(r"retrying for up to (\d+) s", job.read_output())[1])
    assert expected_seconds - 120 < seconds < expected_seconds


def test_summary_page_shows_discarded_names_as_text(store, tmp_path):
    run_script(store, tmp_path, "touch '<b>'", "--summary", tmp_path / "page.html")
    assert "/&lt;b&gt;" in (tmp_path / "page.html").read_text()
