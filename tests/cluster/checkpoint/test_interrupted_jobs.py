"""Kills or signals a whole job at a seeded moment, and compares the archive, the report, `recover`
and a restart with the job's own log. MAYFLY_JOB_SEEDS raises the number of seeds."""

import contextlib
import dataclasses
import itertools
import json
import os
import random
import signal
import sys
import time

import pytest

from support import checkpointing_job
from support.checkpointing_job import (GENERATION_COUNT, LAYOUTS, RESULTS_PER_GENERATION, Settings,
                                       TornCheckpointError, get_result_names, make_result)
from support.staging import compute_checksum, read_report, read_unfinished_cause
from support.store import wait_for_exit
from support.system import find_processes, signal_processes, wait_until

NODE_COUNT = 3
TIMEOUT_SECONDS = 120
EVENT_COUNT = 2 + GENERATION_COUNT * (RESULTS_PER_GENERATION + 1)


@dataclasses.dataclass(frozen=True)
class Fault:
    signals: tuple[signal.Signals, ...]  # Sent in turn, up to 0.5 s apart.
    reaches_all_processes: bool  # Otherwise only `mayfly run` gets them.

    def kills_daemons(self):
        return self.reaches_all_processes and signal.SIGKILL in self.signals

    def is_graceful(self, settings):
        """Returns whether COMMAND completes its generation."""
        return settings.handles_sigterm and signal.SIGKILL not in self.signals


FAULTS = {
    "kill_all": Fault((signal.SIGKILL,), True),
    "kill_run": Fault((signal.SIGKILL,), False),
    "term_all": Fault((signal.SIGTERM,), True),
    "term_run": Fault((signal.SIGTERM,), False),
    "term_then_kill_all": Fault((signal.SIGTERM, signal.SIGKILL), True),
    "usr1_all": Fault((signal.SIGUSR1,), True),
    "usr1_run": Fault((signal.SIGUSR1,), False),
}
CASES = list(itertools.product(FAULTS, LAYOUTS))
SEED_COUNT = int(os.environ.get("MAYFLY_JOB_SEEDS", len(CASES)))


class JobLog:
    def __init__(self, path):
        self.path = path
        path.touch()

    def read_events(self):
        return [json.loads(line) for line in self.path.read_text().split("\n")[:-1]]

    def read_values(self, kind):
        return [value for event_kind, value in self.read_events() if event_kind == kind]


class Night:
    """The runs of one job, with one archive and one report."""

    def __init__(self, store, directory, generator, layout_name):
        self.store = store
        self.directory = directory
        self.generator = generator
        self.results = directory / "archive/results"
        self.checkpoint = directory / "archive/checkpoint"
        self.report = directory / "archive/report.jsonl"
        self.report.parent.mkdir()
        self.settings = Settings(
            layout=layout_name,
            part_bytes=generator.choice([4096, 70_000, 300_000]),
            part_seconds=generator.choice([0, 0.005, 0.03]),
            compute_seconds=generator.choice([0.02, 0.1, 0.3]),
            handles_sigterm=generator.random() < 0.5,
            waiting_generation=generator.randint(1, 4))
        self.archive_options = generator.choice([[], ["--archive-bandwidth", "4MB/s"]])
        self.layout = LAYOUTS[layout_name](self.settings, [self.checkpoint])
        self.observed_generation = 0  # The newest that the archive has shown.
        self.fault_generation = 0  # The job's last, just after the fault.
        print(self.settings, self.archive_options)

    def write_earlier_report(self):
        self.store.run_job(2, "--stage-out", "/out", self.directory / "earlier", "--report",
                           self.report, "--", "sh", "-c", "cd $MAYFLY_ROOT; mkdir out; date >out/a")
        assert self.is_report_verified()

    def start_job(self, log, settings):
        return self.store.spawn_cli(
            "run", *self.store.get_options(NODE_COUNT), *self.archive_options,
            "--stage-out", "/results", self.results, "--checkpoint", "/checkpoint", self.checkpoint,
            *self.layout.options, "--report", self.report, "--", sys.executable,
            checkpointing_job.__file__, json.dumps(dataclasses.asdict(settings)), log.path)

    def observe_archive(self, log):
        """Lets the job proceed once the generation at which it waits has been committed."""
        with contextlib.suppress(FileNotFoundError):
            self.observed_generation = max(self.observed_generation, self.layout.read_generation())
        if self.observed_generation >= self.settings.waiting_generation:
            log.path.with_name(f"{log.path.name}.proceed").touch()

    def wait_for_events(self, process, log, event_count):
        def has_events():
            self.observe_archive(log)
            return len(log.read_events()) >= event_count or process.poll() is not None

        wait_until(has_events, TIMEOUT_SECONDS, poll_seconds=0.005)

    def send_signal(self, process, fault, number):
        if not fault.reaches_all_processes:
            return process.send_signal(number)
        # No process may react to the death of another.
        pids = set()
        while number == signal.SIGKILL and (new := find_processes(self.directory).keys() - pids):
            signal_processes(new, signal.SIGSTOP)
            pids |= new
        signal_processes(pids or find_processes(self.directory), number)

    def run_interrupted_job(self, log, fault):
        """Returns the exit code of `mayfly run`, after all processes of the job have ended."""
        process = self.start_job(log, self.settings)
        # One in seven faults meets the end of COMMAND or the final stage-out.
        event_count = min(self.generator.randint(1, EVENT_COUNT * 7 // 6), EVENT_COUNT)
        self.wait_for_events(process, log, event_count)
        for number, max_delay_seconds in zip(fault.signals, [0.15, 0.5]):
            time.sleep(self.generator.uniform(0, max_delay_seconds))
            self.observe_archive(log)
            self.send_signal(process, fault, number)
        self.fault_generation = len(log.read_values("checkpoint"))
        self.wait_for_events(process, log, sys.maxsize)
        result = wait_for_exit(process, expected_code=None)
        print(f"Fault after event {event_count}: {log.read_events()[event_count - 1:]}\n"
              f"Observed generation: {self.observed_generation}\n{result.stderr}")
        wait_until(lambda: not find_processes(self.directory), TIMEOUT_SECONDS)
        return result.returncode

    def is_report_verified(self):
        return self.store.run_cli("verify", self.report, expected_code=None).returncode == 0

    def check_results(self, required_names):
        """Every visible result is right, and every `ok` line of the report describes one."""
        contents = {str(path.relative_to(self.results)): path.read_bytes()
                    for path in self.results.glob("scan*/[!.]*")}
        assert set(required_names) <= contents.keys() <= set(get_result_names(GENERATION_COUNT))
        for name, actual in contents.items():
            assert compute_checksum(actual) == compute_checksum(make_result(name)), name
        for name, line in read_report(self.report).items():
            if line["status"] == "ok" and line["archive"] == str(self.results):
                assert line["checksum"] == compute_checksum(contents[name]), name

    def check_completion(self):
        self.check_results(get_result_names(GENERATION_COUNT))
        assert self.layout.load_generation() == GENERATION_COUNT

    def find_temporary_files(self):
        return [path for path in self.report.parent.rglob(".*")
                if path.name not in (".mayfly-checkpoint", ".mayfly-partial")]


def check_interrupted_job(night, log, fault, exit_code):
    closed_names = log.read_values("result")
    is_graceful = fault.is_graceful(night.settings)
    night.check_results([] if fault.kills_daemons() else closed_names)
    if signal.SIGUSR1 in fault.signals:
        assert exit_code == 0
        # The signal is forwarded asynchronously, so the last generation may end before it arrives.
        assert log.read_values("signal") or night.fault_generation >= GENERATION_COUNT - 2
    is_verified = night.is_report_verified()
    if is_verified or exit_code == 0:
        assert log.read_values("finished")
        night.check_completion()
    assert is_verified or exit_code != 0
    if not log.read_values("finished"):
        assert read_unfinished_cause(night.report)
    if not fault.kills_daemons():
        assert night.layout.load_generation() >= night.observed_generation
    if is_graceful:
        assert night.layout.load_generation() == max(log.read_values("checkpoint"))


def check_recovery(night, log):
    """Returns the recovered generation."""
    was_verified = night.is_report_verified()
    directories = [night.results, night.checkpoint]
    for directory in night.generator.sample(directories, k=2):
        result = night.store.run_cli("recover", directory, expected_code=None)
        print(result.stderr)
        assert result.returncode == 0 or not directory.exists()
    generation = night.layout.load_generation()
    # The job logs a checkpoint after it has written it.
    assert night.observed_generation <= generation <= len(log.read_values("checkpoint")) + 1
    night.check_results(get_result_names(generation))
    assert night.is_report_verified() == was_verified
    assert not night.find_temporary_files()
    return generation


def check_restart(night, recovered_generation):
    had_finished = night.is_report_verified()
    log = JobLog(night.directory / "restart.log")
    process = night.start_job(log, dataclasses.replace(
        night.settings, part_seconds=0, compute_seconds=0, waiting_generation=0))
    result = wait_for_exit(process, expected_code=None)
    print(result.stderr)
    if TornCheckpointError.__name__ in result.stderr:
        raise TornCheckpointError(result.stderr)
    assert result.returncode == 0
    (generation,) = log.read_values("restored")
    assert generation >= night.observed_generation
    assert recovered_generation in (None, generation)
    night.check_completion()
    # After a finished job, the restart is a new job. Otherwise its report covers both attempts.
    expected_names = (log.read_values("result") if had_finished
                      else get_result_names(GENERATION_COUNT))
    assert set(expected_names) <= read_report(night.report).keys()
    assert night.is_report_verified() or generation == GENERATION_COUNT
    assert not night.find_temporary_files()


@pytest.mark.parametrize("seed, fault_name, layout_name",
                         [(seed, *CASES[seed % len(CASES)]) for seed in range(SEED_COUNT)])
def test_interrupted_job_loses_nothing_committed(store, tmp_path, seed, fault_name, layout_name):
    night = Night(store, tmp_path, random.Random(seed), layout_name)
    night.write_earlier_report()
    log = JobLog(tmp_path / "job.log")
    fault = FAULTS[fault_name]
    exit_code = night.run_interrupted_job(log, fault)
    check_interrupted_job(night, log, fault, exit_code)
    runs_recover = night.generator.random() < 0.6
    recovered_generation = check_recovery(night, log) if runs_recover else None
    check_restart(night, recovered_generation)
