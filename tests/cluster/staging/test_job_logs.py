"""No stage-out or recovery replaces a log that the job writes in the archive."""

import subprocess

import pytest

from support.expected_failures import require_success
from support.precopies import kill_job, wait_until_saved
from support.system import BIN_DIRECTORY

MAYFLY = BIN_DIRECTORY / "mayfly"
WRITE_RESULTS = 'cd "$MAYFLY_ROOT"; mkdir -p r; echo result | tee r/job.log > r/table'
# A program of a pipeline sets up its descriptors at any time, so a line must have passed them all.
WAIT_FOR_LOG = 'echo start; until [ -s "$LOG" ]; do sleep 0.01; done'


@pytest.fixture
def log(tmp_path):
    (tmp_path / "archive").mkdir()
    return tmp_path / "archive/job.log"


def wrap_in_shell(log, script):
    """Returns a `command_prefix`. "$@" in `script` is the `mayfly` command."""
    return ["env", f"LOG={log}", "bash", "-o", "pipefail", "-c", script, "bash"]


@pytest.mark.parametrize("script", [
    f'{{ {WAIT_FOR_LOG}; "$@"; }} | tee "$LOG"',
    f'{{ {WAIT_FOR_LOG}; "$@"; }} 2>&1 | cat | cat > "$LOG"',
    f'exec > >(tee "$LOG"); {WAIT_FOR_LOG}; "$@"',
    'exec > "$LOG"; "$@" > /dev/null; echo output',
    f'exec 3> "$LOG"; {{ {WAIT_FOR_LOG}; "$@"; }} | cat >&3',
    f'F=${{LOG%/*}}.fifo; mkfifo "$F"; cat < "$F" > "$LOG" &'
    f'{{ {WAIT_FOR_LOG}; "$@"; }} > "$F" && wait',
], ids=["tee", "pipeline", "substitution", "batch_script", "descriptor", "fifo"])
def test_stage_out_in_place_keeps_an_indirect_log(store, log, script):
    (log.parent / "input").write_text("input\n")
    store.run_job(2, "--stage-in", log.parent, "/w", "--stage-out", "/w", log.parent, "--", "sh",
                  "-c", 'cd "$MAYFLY_ROOT/w"; cp input copy; echo output',
                  command_prefix=wrap_in_shell(log, script))
    assert "output" in log.read_text().splitlines()
    assert (log.parent / "copy").read_text() == "input\n"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="only the programs of a pipeline are known to relay the output")
def test_stage_out_in_place_keeps_a_log_that_a_driver_writes(store, log):
    with open(log, "w") as output, require_success():
        output.write(store.run_job(2, "--stage-in", log.parent, "/w", "--stage-out", "/w",
                                   log.parent, "--", "echo", "output").stdout)
    assert log.read_text() == "output\n"


def test_input_that_the_shell_has_open_is_no_log(store, log):
    result = store.run_job(2, "--stage-in", log.parent, "/w", "--", "sh", "-c",
                           'cat "$MAYFLY_ROOT/w/job.log"', command_prefix=wrap_in_shell(
                               log, 'exec 3> "$LOG"; echo input >&3; "$@" | cat'))
    assert result.stdout == "input\n"


def test_output_of_an_ancestor_is_input_if_no_stage_out_can_replace_it(store, log):
    store.run_job(2, "--stage-in", log.parent, "/w", "--", "sh", "-c",
                  'cat "$MAYFLY_ROOT/w/job.log"', command_prefix=wrap_in_shell(
                      log, 'exec > "$LOG"; echo input; row=$("$@"); echo "read $row"'))
    assert log.read_text() == "input\nread input\n"


def test_stage_in_names_the_indirect_log_that_it_leaves_out(store, log):
    result = store.run_job(2, "--stage-in", log.parent, "/w", "--stage-out", "/w", log.parent,
                           "--", "true", command_prefix=wrap_in_shell(
                               log, 'exec > "$LOG"; "$@" > /dev/null; echo output'))
    assert result.stderr.count(f'the stage-in leaves out "{log}"') == 1


def test_stage_out_fails_for_a_renamed_input_with_the_path_of_the_log(store, log, tmp_path):
    (tmp_path / "other").mkdir()
    (tmp_path / "other/data").write_text("input\n")
    with open(log, "w") as output:
        store.run_job(2, "--stage-in", tmp_path / "other", "/in", "--stage-out", "/w", log.parent,
                      "--", "sh", "-ec", 'cd "$MAYFLY_ROOT"; mkdir -p w; mv in/data w/job.log',
                      stdout=output, expected_code=123)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="an indirect log outside a stage-out's directory counts as an input")
def test_growing_log_of_tee_does_not_fail_the_stage_in(store, log):
    log.write_bytes(b"earlier\n" * 2_500_000)
    store.run_job(2, "--stage-in", log.parent, "/in", "--", "sh", "-c",
                  "for step in $(seq 500); do echo $step; sleep 0.001; done",
                  command_prefix=wrap_in_shell(
                      log, '{ "$@"; echo $? > "${LOG%/*}.code"; } | tee -a "$LOG"'))
    assert log.parent.with_suffix(".code").read_text() == "0\n"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the store does not know that the file is a copy of the truncated log")
def test_stage_out_command_skips_the_staged_in_version_of_its_log(store, log):
    log.write_text("earlier run\n")
    store.run_job(2, "--", "sh", "-ec", f"""{MAYFLY} stage-in {log.parent} /w
        cp "$MAYFLY_ROOT/w/job.log" "$MAYFLY_ROOT/w/copy"
        {{ {MAYFLY} stage-out /w {log.parent}; echo output; }} > {log}""")
    assert log.read_text() == "output\n"
    assert (log.parent / "copy").read_text() == "earlier run\n"


@pytest.mark.parametrize("suffix, expected_code", [("", 0), ("x", 123)], ids=["prefix", "changed"])
def test_stage_out_skips_only_a_prefix_of_the_log(store, log, suffix, expected_code):
    script = f"""seq 20000; cp -r {log.parent} "$MAYFLY_ROOT/w"; echo output
                 printf '{suffix}' >> "$MAYFLY_ROOT/w/job.log" """
    with open(log, "a") as output:
        store.run_job(2, "--stage-out", "/w", log.parent, "--", "sh", "-ec", script, stdout=output,
                      expected_code=expected_code)
    assert log.read_text().endswith("\n20000\noutput\n")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a log is known only if it is open at the start of the job")
def test_stage_out_in_place_keeps_a_log_that_is_opened_for_each_line(store, log):
    log.write_text("earlier\n")
    script = f"""cat "$MAYFLY_ROOT/w/job.log" > /dev/null; echo output
                 until grep -q output {log}; do sleep 0.01; done"""
    with require_success():
        store.run_job(2, "--stage-in", log.parent, "/w", "--stage-out", "/w", log.parent, "--",
                      "sh", "-c", script, command_prefix=wrap_in_shell(
                          log, '"$@" | while read -r line; do echo "$line" >> "$LOG"; done'))
    assert log.read_text() == "earlier\noutput\n"


# The orphan has no ancestor with the log, like a task on another host.
RUN_AS_ORPHAN = """run() {
  (sh -c "sleep 0.2; $1; echo \\$? >&3" 3>&1 > /dev/null 2>&1 &) | grep -qx 0
}; run"""
LAUNCHERS = pytest.mark.parametrize("launcher", ["eval", RUN_AS_ORPHAN], ids=["child", "orphan"])


@LAUNCHERS
def test_stage_out_command_fails_a_file_with_the_path_of_the_log(store, log, launcher):
    script = f"{WRITE_RESULTS}; {launcher} '{MAYFLY} stage-out /r {log.parent}'; echo code $?"
    with open(log, "a") as output:
        store.run_job(2, "--", "sh", "-c", script, stdout=output)
    assert log.read_text() == "code 1\n"
    assert (log.parent / "table").read_text() == "result\n"


@LAUNCHERS
def test_staging_commands_in_place_keep_the_log(store, log, launcher):
    commands = f"{MAYFLY} stage-in {log.parent} /w && {MAYFLY} stage-out /w {log.parent}"
    with open(log, "a") as output:
        store.run_job(2, "--", "sh", "-c", f"{launcher} '{commands}'; echo code $?", stdout=output)
    assert log.read_text() == "code 0\n"


def kill_job_with_results(store, log, *options, is_logged):
    script = f"{WRITE_RESULTS}; mkdir state; echo 1 > state/step; echo first; echo ready >&2"
    with open(log, "a") as output:
        job = store.spawn_cli("run", *store.get_options(2), "--stage-out", "/r", log.parent,
                              *options, "--", "sh", "-c", script + "; sleep 300",
                              **{"stdout": output} if is_logged else {})
    while (line := job.stderr.readline()) != "ready\n":
        assert line
    wait_until_saved(log.parent, dict.fromkeys(["job.log", "table"], b"result\n"))
    kill_job(store, job)


def read_kept_results(log):
    return {path.read_text() for path in log.parent.glob(".mayfly-partial/*/job.log")}


@pytest.mark.parametrize("owner", ["job", "recovery"])
def test_recovery_keeps_the_log(store, log, owner):
    kill_job_with_results(store, log, is_logged=owner == "job")
    inode = log.stat().st_ino
    with open(log, "a") as output:
        store.run_cli("recover", "--replace", log.parent,
                      **{"stdout": output} if owner == "recovery" else {})
    assert log.stat().st_ino == inode
    assert read_kept_results(log) == {"result\n"}
    assert (log.parent / "table").read_text() == "result\n"


@pytest.mark.parametrize("options", [[], ["--allow-unclosed", "*.log"]], ids=["plain", "allowed"])
def test_restart_keeps_the_log(store, log, tmp_path, options):
    arguments = ["--checkpoint", "/state", tmp_path / "state", "--stage-out", "/r", log.parent,
                 *options, "--", "sh", "-c"]
    script = f"""{WRITE_RESULTS}; mkdir state; echo 1 > state/step; {MAYFLY} checkpoint >&2
                 until [ -e {tmp_path}/state/step ]; do sleep 0.05; done
                 echo first; echo ready >&2; sleep 300"""
    with open(log, "a") as output:
        job = store.spawn_cli("run", *store.get_options(2), *arguments, script, stdout=output)
        while (line := job.stderr.readline()) != "ready\n":
            assert line
        kill_job(store, job)
        result = store.run_job(2, *arguments, 'echo second; cat "$MAYFLY_ROOT/r/table"',
                               stdout=output, expected_code=None)
    assert log.read_text() == "first\nsecond\nresult\n"
    assert result.returncode == 123 and "a report or log of the job has its path" in result.stderr
    assert read_kept_results(log) == {"result\n"}


def run_checkpoint_job(store, log, script, output, expected_code=0):
    script = f'mkdir -p "$MAYFLY_ROOT/state"; cd "$MAYFLY_ROOT/state"; {script}'
    return store.run_job(2, "--checkpoint", "/state", log.parent, "--", "sh", "-c", script,
                         stdout=output, expected_code=expected_code)


def test_log_is_no_part_of_a_checkpoint(store, log):
    with open(log, "a") as output:
        for _ in range(3):
            run_checkpoint_job(store, log, "echo 1 >> step; echo * $(cat step)", output)
    assert log.read_text() == "step 1\nstep 1 1\nstep 1 1 1\n"


def test_checkpoint_with_the_path_of_the_log_is_not_committed(store, log):
    with open(log, "a") as output:
        result = run_checkpoint_job(store, log, "echo state > job.log; echo output", output, 123)
    assert log.read_text() == "output\n"
    assert "job.log" in result.stderr


def test_committed_file_of_a_checkpoint_cannot_become_the_log(store, log):
    run_checkpoint_job(store, log, "echo state | tee step > job.log", subprocess.PIPE)
    with open(log, "a") as output:
        result = run_checkpoint_job(store, log, "echo 2 > step", output, 122)
    assert log.read_text() == "state\n"
    assert '"job.log" is now a log' in result.stderr
