"""The summary with which `mayfly run` ends, and `--summary`."""

import json
import os
import re
from xml.etree import ElementTree

import pytest

from support.posix import MIB
from support.store import wait_for_exit


@pytest.fixture
def summary_options(tmp_path):
    return ["--summary", tmp_path / "summary.json", "--summary", tmp_path / "summary.html"]


def read_summary(tmp_path):
    return json.loads((tmp_path / "summary.json").read_text())


@pytest.mark.sanitizer
@pytest.mark.parametrize("staging_mode", ["blocking", "overlapped"])
def test_summary_has_phases_bytes_and_the_stage_out(store, tmp_path, summary_options, staging_mode):
    (tmp_path / "input").mkdir()
    (tmp_path / "input/file").write_bytes(os.urandom(3 * MIB))
    script = 'cd "$MAYFLY_ROOT"; mkdir out; cat in/file | tail -c 2M > out/file; echo end; exit 3'
    result = store.run_job(
        3,
        *("--staging", staging_mode, "--stage-in", tmp_path / "input", "/in"),
        *("--stage-out", "/out", tmp_path / "output", *summary_options, "--", "sh", "-c", script),
        expected_code=3,
    )
    assert result.stdout == "end\n"
    assert "2.0 MiB written, 3.0 MiB read, 3.0 MiB staged in, 2.0 MiB staged out" in result.stderr
    assert result.stderr.endswith("  faults:    none\n  stage-out: 1 file verified\n")

    summary = read_summary(tmp_path)
    assert (summary["exit_code"], summary["command_exit_code"], summary["error"]) == (3, 3, None)
    phase_names = [phase["name"] for phase in summary["phases"]]
    assert phase_names == ["bring-up", "stage-in", "command", "stage-out", "teardown"]
    assert summary["stage_out"] == {
        "status": "ok", "verified_files": 1, "failures": 0, "partial_files": 0, "fallback_files": 0
    }
    assert summary["samples"][-1]["staged_out_bytes"] == 2 * MIB
    assert summary["peak_memory_bytes"] >= 2 * 5 * MIB


def test_fault_is_listed_and_marked_in_both_charts(store, tmp_path, summary_options):
    script = f"echo started; until test -e {tmp_path}/proceed; do sleep 0.05; done"
    command = ["sh", "-c", script, os.fsdecode(b"<script>\xff")]
    job = store.spawn_cli("run", *store.get_options(4), *summary_options, "--", *command)
    job.stdout.readline()
    store.kill_node(2)
    store.wait_until_protected(3)
    (tmp_path / "proceed").touch()
    assert re.search(r"faults: +1\n +at .*: rank 2 on \S+ died\n", wait_for_exit(job).stderr)

    events = [(event["kind"], event["rank"]) for event in read_summary(tmp_path)["events"]]
    assert events == [("died", 2), ("protected", None)]
    page = (tmp_path / "summary.html").read_text(errors="replace")
    assert not re.search(r"<script|src=|href=|url\(", page)
    charts = [ElementTree.fromstring(svg) for svg in re.findall("<svg.*?</svg>", page, re.DOTALL)]
    assert len(charts) == 2
    for chart in charts:
        assert chart.findtext("g[@class='marker failure']/title").endswith("died")


def test_failed_stage_out_is_summarized(store, tmp_path, summary_options):
    script = f"cd $MAYFLY_ROOT; mkdir -p out {tmp_path}/output/bad/obstacle; touch out/good out/bad"
    arguments = ["--stage-out", "/out", tmp_path / "output", *summary_options]
    result = store.run_job(2, *arguments, "--", "sh", "-c", script, expected_code=123)
    assert "stage-out: FAILED: 1 failure, 1 file verified" in result.stderr
    summary = read_summary(tmp_path)
    assert (summary["exit_code"], summary["command_exit_code"]) == (123, 0)
    assert summary["stage_out"]["status"] == "failed"


def test_failed_bring_up_replaces_an_older_summary(store, tmp_path, summary_options):
    (tmp_path / "summary.json").write_text("older" * 1000)
    store.run_job(2, "--memory", "1M", *summary_options, "--", "true", expected_code=121)
    summary = read_summary(tmp_path)
    assert (summary["exit_code"], summary["command_exit_code"]) == (121, None)
    assert "too small" in summary["error"]
    assert "too small" in (tmp_path / "summary.html").read_text()


def test_bad_summary_path_prevents_the_job(store, tmp_path):
    path = tmp_path / "absent/summary.json"
    result = store.run_job(2, "--summary", path, "--", "echo", "started", expected_code=2)
    assert result.stdout == "" and str(path) in result.stderr


def test_summary_on_a_full_disk_keeps_the_exit_code(store):
    assert "No space left" in store.run_job(2, "--summary", "/dev/full", "--", "true").stderr


def test_command_inherits_neither_the_samplers_limit_nor_its_descriptors(store, summary_options):
    result = store.run_job(
        2,
        *("--no-preload", *summary_options, "--", "sh", "-c", "ulimit -Sn; ls /proc/$$/fd"),
        command_prefix=["prlimit", "--nofile=777:"],
    )
    assert result.stdout.split() == ["777", "0", "1", "2"]
