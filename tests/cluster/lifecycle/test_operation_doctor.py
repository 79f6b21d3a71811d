"""`mayfly doctor`. The `store` fixture asserts that it leaves nothing behind."""

import ctypes
import os
import re
import subprocess

import pytest

from support.slurm import SlurmCluster

PR_SET_THP_DISABLE = 41


def run_doctor(store, *options, **run_options):
    """Returns a dictionary from each check's name to its severity and its text."""
    store_options = store.get_options(2)
    if "--disk-dir" in options:
        index = store_options.index("--disk-dir")
        del store_options[index:index + 2]
    output = store.run_cli("doctor", *store_options, *options, **run_options).stdout
    findings = re.findall(r"^  (ok|WARN|FAIL) +(.+?)  +(.*(?:\n {4}.*)*)", output, re.MULTILINE)
    return {name: (severity, text) for severity, name, text in findings}


def select_problems(findings):
    return {name: severity for name, (severity, _) in findings.items() if severity != "ok"}


@pytest.mark.sanitizer
def test_healthy_node_passes(store):
    findings = run_doctor(store, "--disk", "0")
    assert {"FUSE", "memory", "open files", "disk", "network", "launcher"} <= findings.keys()
    assert "Yama" in findings
    assert not select_problems(findings)
    assert not store.find_leftovers() and not store.log_directory.exists()


@pytest.mark.parametrize(
    "release, severity",
    [
        ("4.18.0-513.5.1.el8_9.x86_64", "WARN"),
        ("4.18.0-553.el8_10.x86_64", "ok"),
        ("5.14.0-284.11.1.el9_2.x86_64", "WARN"),
        ("5.14.0-362.8.1.el9_3.x86_64", "ok"),
        ("6.12.0-55.el10.x86_64", "ok"),
    ],
)
def test_enterprise_kernel_with_the_truncate_deadlock_is_named(store, tmp_path, release, severity):
    source = f"""
        #include <string.h>
        #include <sys/syscall.h>
        #include <sys/utsname.h>
        #include <unistd.h>

        int uname(struct utsname* system) {{
          const int result = syscall(SYS_uname, system);
          strcpy(system->release, "{release}");
          return result;
        }}"""
    subprocess.run(["clang-19", "-shared", "-fPIC", "-x", "c", "-o", tmp_path / "uname.so", "-"],
                   input=source, text=True, check=True)
    store.environment["LD_PRELOAD"] = str(tmp_path / "uname.so")
    assert run_doctor(store, "--disk", "0")["kernel"][0] == severity


@pytest.mark.parametrize(
    "options, name, severity, expected_cause",
    [
        (["--memory", "1M"], "memory", "FAIL", "too small"),
        (["--memory", "900T"], "memory", "WARN", "but the job has"),
        (["--disk-dir", "{file}/disk"], "disk", "FAIL", "Not a directory"),
        (["--disk-dir", "/dev/shm"], "disk", "WARN", "tmpfs"),
        (["--mount", "{file}"], "FUSE", "FAIL", "Not a directory"),
        (["--log-dir", "{file}"], "logs", "FAIL", "Not a directory"),
        (["--interface", "absent0"], "network", "FAIL", "absent0"),
        (["--ports", "21000-21001"], "network", "FAIL", "no port from 21000 to 21001"),
        (["--s3-interface", "absent0"], "S3", "FAIL", "absent0"),
        (["--launcher-arg=--absent", "--launcher", "mpi"], "launcher", "FAIL", "--absent"),
    ],
)
def test_problem_has_its_cause_and_a_fix(store, tmp_path, options, name, severity, expected_cause):
    (tmp_path / "file").touch()
    options = [option.format(file=tmp_path / "file") for option in options]
    findings = run_doctor(store, *options, expected_code=int(severity == "FAIL"))
    assert select_problems(findings)[name] == severity
    cause, fix = findings[name][1].split("fix: ")
    assert expected_cause in cause and options[0].split("=")[0] in fix


def test_descriptor_limit_agrees_with_bring_up(store):
    run_options = {"command_prefix": ["prlimit", "--nofile=400"], "expected_code": 1}
    cause, fix = run_doctor(store, **run_options)["open files"][1].split("fix: ")
    assert "limits.conf" in fix
    assert cause.strip() in store.run_cli("up", *store.get_options(2), **run_options).stderr


def test_large_memory_without_huge_pages_is_slow_to_free(store):
    def disable_huge_pages():
        ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)

    for memory, severity in [("176G", "WARN"), ("8G", "ok")]:
        findings = run_doctor(store, "--memory", memory, preexec_fn=disable_huge_pages)
        assert findings["teardown"][0] == severity


@pytest.mark.skipif(os.geteuid() != 0, reason="a loop mount needs root")
@pytest.mark.parametrize("mount_option, severity", [("discard", "WARN"), ("nodiscard", "ok")])
def test_large_disk_with_synchronous_discard_is_slow_to_free(store, tmp_path, mount_option,
                                                             severity):
    image, directory = tmp_path / "image", tmp_path / "ssd"
    directory.mkdir()
    subprocess.run(["/sbin/mkfs.ext4", "-q", "-T", "largefile4", "-O", "^has_journal,^resize_inode",
                    image, "1T"], check=True)
    script = f'mount -o loop,noinit_itable,{mount_option} {image} {directory} && exec "$0" "$@"'
    findings = run_doctor(store, "--disk-dir", directory, "--disk", "400G",
                          command_prefix=["unshare", "--mount", "sh", "-c", script])
    assert findings["teardown"][0] == severity


def test_running_store_is_named_and_not_disturbed(start_store):
    store = start_store(2)
    (store.mounts[0] / "file").write_text("data")
    assert "a store already uses" in run_doctor(store, expected_code=1)["state"][1]
    assert (store.mounts[1] / "file").read_text() == "data"


def test_mpirun_accepts_the_launch_flags(store):
    assert run_doctor(store, "--launcher", "mpi")["launcher"] == ("ok", "mpirun starts the daemons")


def test_srun_is_tried_only_inside_an_allocation(store):
    with SlurmCluster(2) as slurm:
        store.environment = slurm.environment
        assert run_doctor(store, "--launcher", "slurm")["launcher"][0] == "WARN"
        options = [*store.get_options(2), "--launcher", "slurm", "--log-dir", store.directory]
        script = 'exec "$0" "$@" --state-dir "$3-$SLURM_PROCID"'  # Both nodes are on this host.
        prefix = ["srun", "--nodes=2", "sh", "-c", script]
        output = store.run_cli("doctor", *options, "--disk", "0", command_prefix=prefix).stdout
        assert output.count("mounted and unmounted") == 2
        assert output.count("srun starts the daemons") == 1
