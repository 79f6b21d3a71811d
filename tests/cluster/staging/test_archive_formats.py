"""A job that was killed with only the first fields of format version 1 can be resumed."""

import json

from support.precopies import write_contents
from support.staging import compute_checksum, read_report

JOB_PREFIX = ".mayfly-00000000000000a1"


def write_records(path, *records):
    text = "".join(json.dumps(record | {"version": 1}) + "\n" for record in records)
    write_contents(path.parent, {path.name: text.encode()})


def write_copy(path, data):
    """Returns the fields that describe the new file."""
    write_contents(path.parent, {path.name: data})
    return {"type": "file", "size": len(data), "checksum": compute_checksum(data),
            "mtime_ns": path.stat().st_mtime_ns}


def test_restart_completes_a_commit_and_publishes_its_result(store, tmp_path):
    results, state, report = tmp_path / "results", tmp_path / "state", tmp_path / "report"
    journals = results / f"{JOB_PREFIX}.precopy"
    wall_time_ns = 1_700_000_000 * 10**9
    write_contents(tmp_path, {"report.carried": b""})
    write_records(journals / "job.jsonl",
                  {"archive": ".", "report": str(report), "start_time_ns": wall_time_ns})
    precopy = write_copy(results / f"{JOB_PREFIX}-00000000000000b2.precopy", b"result")
    write_records(journals / "files-0000000000000001.jsonl",
                  precopy | {"location": ".", "id": "00000000000000b2", "name": "volume",
                             "pass": wall_time_ns, "ctime_ns": wall_time_ns})
    hidden_name = ".mayfly-checkpoint-00000000000000c3.precopy"
    write_records(
        state / ".mayfly-checkpoint/commit-0000000000000001-2.jsonl",
        {"record": "precopies", "path": str(journals)},
        write_copy(state / hidden_name, b"7")
        | {"record": "entry", "path": "DONE", "store_mode": 0o644, "store_mtime_ns": 1,
           "store_file": 1, "store_sync_count": 1, "store_truncate_count": 0},
        {"record": "operation", "stage": 0, "path": "DONE", "type": "file",
         "hidden_name": hidden_name},
        {"record": "summary", "owner": 1, "generation": 2, "marker": "DONE"})
    for directory in [journals, state / ".mayfly-checkpoint"]:
        (directory / "lock").touch()

    job = store.run_job(2, "--checkpoint", "/state", state, "--stage-out", "/results", results,
                        "--report", report, "--", "sh", "-ec",
                        'cd "$MAYFLY_ROOT"; mkdir results; cat state/DONE')

    assert job.stdout == "7"
    assert list(read_report(report)) == ["volume"]
    store.run_cli("verify", report)
