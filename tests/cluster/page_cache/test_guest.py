"""The guest fixture itself."""

import pytest

from support import guest
from support.guest import GUEST_TESTS_DIRECTORY, run_in_guest, run_pytest_in_guest


@pytest.mark.parametrize("kernel", ["5.10", "6.1"])
def test_guest_runs_selected_kernel_and_discards_writes(kernel, tmp_path):
    (tmp_path / "file").write_text("host\n")
    script = f"cat {tmp_path}/file; echo guest > {tmp_path}/file && uname -r; exit 3"
    result = run_in_guest(["sh", "-c", script], kernel)
    assert result.returncode == 3
    assert result.stdout.startswith(f"host\n{kernel}.")
    assert "Show Blocked State" in result.stderr
    assert (tmp_path / "file").read_text() == "host\n"


def test_guest_survives_patching_of_running_kernel_code():
    # Each write to the sysctl patches the scheduler, which the pipelines keep running.
    script = """
        for pipeline in 1 2 3; do dd if=/dev/zero bs=1 | dd of=/dev/null bs=1 & done
        for iteration in $(seq 300); do
            echo $((iteration % 2)) > /proc/sys/kernel/sched_schedstats || exit
        done"""
    assert run_in_guest(["sh", "-c", script]).returncode == 0


def test_failed_boot_is_repeated(monkeypatch):
    run_emulator = guest.run_emulator

    def run_paused_emulator(qemu, output_path, _, deadline):
        monkeypatch.undo()
        run_emulator([*qemu, "-S"], output_path, 1, deadline)

    monkeypatch.setattr(guest, "run_emulator", run_paused_emulator)
    with pytest.warns(UserWarning, match="did not boot"):
        assert run_in_guest(["echo", "booted"]).stdout == "booted\n"


def test_guest_has_cgroups_and_nfs():
    run_pytest_in_guest(GUEST_TESTS_DIRECTORY / "guest_environment.py")
