"""Stage-out gives directories and files the permissions that a direct write would give them."""

import os
import pwd
import stat
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.precopies import kill_job, read_contents, wait_until_saved
from support.store import Store
from support.system import wait_until
from support.unprivileged import copy_programs, get_unprivileged_prefix

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
OWNER, OWNING_GROUP, NAMED_GROUP, MASK, OTHERS = 0x01, 0x04, 0x08, 0x10, 0x20
PROJECT_GROUP = 2002

# Takes the destination as its argument.
WRITE_TREE = """umask 002; cd "$1"; mkdir -p project/new/deeper plain/new
for directory in project project/new project/new/deeper plain/new; do
  echo data > $directory/shared
  (umask 077; echo data > $directory/private; mkdir $directory/private_directory)
  (umask 222; echo data > $directory/read_only; mkdir $directory/read_only_directory)
done"""

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="changing an owner requires root")


def read_permissions(directory):
    """Returns {relative path: (mode, group, ACLs)}."""
    return {
        str(path.relative_to(directory)): (
            stat.filemode(path.stat().st_mode),
            path.stat().st_gid,
            {name: os.getxattr(path, name) for name in os.listxattr(path)},
        )
        for path in directory.rglob("*")
    }


def create_project_archive(directory):
    """Creates a setgid directory whose default ACL admits a second group and no others."""
    project = directory / "project"
    project.mkdir(parents=True)
    os.chown(project, -1, PROJECT_GROUP)
    project.chmod(0o2770)
    entries = [(OWNER, 7, -1), (OWNING_GROUP, 7, -1), (NAMED_GROUP, 7, 2003), (MASK, 5, -1),
               (OTHERS, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(project, DEFAULT_ACL, acl)
    return directory


@requires_root
@pytest.mark.parametrize("staging", ["blocking", "overlapped"])
def test_new_entries_equal_those_of_direct_write(store, tmp_path, staging):
    archive = create_project_archive(tmp_path / "archive")
    reference = create_project_archive(tmp_path / "reference")
    subprocess.run(["sh", "-ec", WRITE_TREE, "sh", reference], check=True)
    # A default ACL overrides the umask of a direct write. Stage-out keeps the narrower mode.
    for path in reference.glob("project/**/private*"):
        path.chmod(path.stat().st_mode & ~0o077)
    for path in reference.glob("project/**/read_only*"):
        path.chmod(path.stat().st_mode & ~0o222)

    store.run_job(3, "--staging", staging, "--stage-out", "/", archive, "--", "sh", "-ec",
                  f'set -- "$MAYFLY_ROOT"; {WRITE_TREE}; sleep 1', umask=0o077)

    actual = read_permissions(archive)
    assert actual == read_permissions(reference)
    assert actual["project/new/shared"][:2] == ("-rw-r-----", PROJECT_GROUP)
    assert ACCESS_ACL in actual["project/new/shared"][2]


def test_existing_directories_keep_their_modes(store, tmp_path):
    archive = tmp_path / "archive"
    # The mode in the archive, and the mode in the store.
    modes = [(0o2770, 0o755), (0o700, 0o777), (0o755, 0o555), (0o550, 0o755), (0o500, 0o555),
             (0o3775, 0o2775), (0o1777, 0o555), (0o1700, 0o555), (0o1755, 0o555),
             (0o3755, 0o555)]
    script = 'cd "$MAYFLY_ROOT"'
    for index, (archive_mode, store_mode) in enumerate(modes):
        (archive / str(index)).mkdir(parents=True)
        (archive / str(index)).chmod(archive_mode)
        script += f"; mkdir {index}; echo data > {index}/file; chmod {store_mode:o} {index}"

    store.run_job(2, "--stage-out", "/", archive, "--", "sh", "-ec", script)

    for index, (archive_mode, _) in enumerate(modes):
        assert stat.S_IMODE((archive / str(index)).stat().st_mode) == archive_mode
        assert (archive / str(index) / "file").read_text() == "data\n"


@pytest.mark.parametrize("archive_mode, expected_mode", [
    (0o1700, 0o1700),
    (0o1455, 0o555),  # An earlier stage-out has ended after its mkdir,
    (0o5755, 0o555),  # or after its chmod.
])
def test_only_a_provisional_directory_gets_the_mode_of_the_store(start_store, tmp_path,
                                                                 archive_mode, expected_mode):
    store = start_store(2)
    (store.mounts[0] / "scan").mkdir(0o555)
    (tmp_path / "archive/scan").mkdir(parents=True)
    (tmp_path / "archive/scan").chmod(archive_mode)
    store.run_cli("stage-out", "/", tmp_path / "archive")
    assert stat.S_IMODE((tmp_path / "archive/scan").stat().st_mode) == expected_mode


def test_partial_files_are_private(store, tmp_path):
    archive = tmp_path / "archive"
    (archive / "restricted").mkdir(mode=0o700, parents=True)
    script = """umask 022; cd "$MAYFLY_ROOT"; mkdir restricted
                exec 3> restricted/scan; echo data >&3; kill -KILL $$"""

    store.run_job(2, "--stage-out", "/", archive, "--", "sh", "-ec", script, expected_code=None)

    (job_directory,) = (archive / ".mayfly-partial").iterdir()
    assert (job_directory / "restricted/scan").read_text() == "data\n"
    assert stat.S_IMODE(job_directory.stat().st_mode) == 0o700


@pytest.fixture
def user_store(monkeypatch):
    """A store of the user nobody. The parent of its directory is writable for everybody."""
    user = pwd.getpwnam("nobody")
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        directory.chmod(0o777)
        copy_programs(directory, "mayfly", monkeypatch)
        (directory / "devices").mkdir()
        with Store(directory / "store") as store:
            os.chown(store.directory, user.pw_uid, user.pw_gid)
            store.command_prefix = get_unprivileged_prefix(user, directory / "devices")
            yield store


def create_read_only_directory(directory):
    """Creates `directory` with the file "old". Both belong to the user nobody, like the parent."""
    user = pwd.getpwnam("nobody")
    directory.mkdir(parents=True)
    (directory / "old").write_text("old\n")
    for path in [directory.parent, directory, directory / "old"]:
        os.chown(path, user.pw_uid, user.pw_gid)
    directory.chmod(0o555)


@requires_root
def test_directories_of_another_user_are_filled(user_store):
    directory = user_store.directory.parent
    archive = directory / "archive"
    for path in [archive, archive / "scan"]:
        path.mkdir()
        os.chown(path, 4001, pwd.getpwnam("nobody").pw_gid)
        path.chmod(0o3775)
    script = 'cd "$MAYFLY_ROOT"; mkdir -p scan/new; echo data > scan/new/volume'
    user_store.run_job(2, "--stage-out", "/", archive, "--", "sh", "-ec", script, cwd=directory)

    assert (archive / "scan/new/volume").read_text() == "data\n"
    assert stat.S_IMODE((archive / "scan").stat().st_mode) == 0o3775
    assert (archive / "scan/new").stat().st_mode & stat.S_ISGID


@requires_root
@pytest.mark.parametrize("staging", ["blocking", "overlapped"])
def test_read_only_directory_passes_on_a_group_that_the_user_lacks(user_store, staging):
    archive = user_store.directory.parent / "archive"
    archive.mkdir()
    os.chown(archive, -1, PROJECT_GROUP)
    archive.chmod(0o2777)
    script = 'cd "$MAYFLY_ROOT"; mkdir scan; echo data > scan/volume; chmod 555 scan'
    user_store.run_job(2, "--staging", staging, "--stage-out", "/", archive,
                       "--", "sh", "-ec", script, cwd=archive.parent)
    assert (archive / "scan/volume").stat().st_gid == PROJECT_GROUP
    assert stat.S_IMODE((archive / "scan").stat().st_mode) & ~stat.S_ISGID == 0o555
    assert os.listdir(archive / "scan") == ["volume"]
    assert not list(archive.glob(".mayfly-provisional*"))


@requires_root
@pytest.mark.parametrize("archive_mode, has_marker",
                         [(0o3755, True), (0o1355, True), (0o1355, False)])
def test_interrupted_directory_of_a_group_that_the_user_lacks_is_finished(user_store, archive_mode,
                                                                          has_marker):
    archive = user_store.directory.parent / "archive"
    create_read_only_directory(archive / "scan")
    if has_marker:
        (archive / "scan/.mayfly-provisional").touch()
    os.chown(archive / "scan", -1, PROJECT_GROUP)
    (archive / "scan").chmod(archive_mode)
    user_store.run_job(2, "--stage-out", "/", archive, "--", "sh", "-ec",
                       'mkdir -m 555 "$MAYFLY_ROOT/scan"', cwd=archive.parent)
    assert stat.S_IMODE((archive / "scan").stat().st_mode) == 0o555
    assert os.listdir(archive / "scan") == ["old"]


@requires_root
def test_sticky_directory_of_a_group_that_the_user_lacks_keeps_its_mode(user_store):
    archive = user_store.directory.parent / "archive"
    create_read_only_directory(archive / "scan")
    os.chown(archive / "scan", -1, PROJECT_GROUP)
    (archive / "scan").chmod(0o3755)
    user_store.run_job(2, "--stage-out", "/", archive, "--", "sh", "-ec",
                       'mkdir -m 555 "$MAYFLY_ROOT/scan"', cwd=archive.parent)
    assert stat.S_IMODE((archive / "scan").stat().st_mode) == 0o3755


@requires_root
def test_checkpoint_is_committed_in_read_only_directories(user_store):
    directory = user_store.directory.parent
    archive = directory / "archive"
    for name in ["pruned", "new_file", "new_directory"]:
        create_read_only_directory(archive / name)
    script = """cd "$MAYFLY_ROOT/state"; chmod u+w *; rm -r pruned
                mkdir new_directory/sub; echo new | tee new_file/new > new_directory/sub/new"""

    for command in [script, "true"]:
        user_store.run_job(2, "--checkpoint", "/state", archive, "--", "sh", "-ec", command,
                           cwd=directory)

    assert not (archive / "pruned").exists()
    for path in ["new_file/new", "new_directory/sub/new"]:
        assert (archive / path).read_text() == "new\n"


@requires_root
def test_recovery_publishes_into_a_read_only_directory(user_store):
    directory = user_store.directory.parent
    archive = directory / "archive"
    create_read_only_directory(archive / "scan")
    script = """cd "$MAYFLY_ROOT"; mkdir scan; echo new > scan/new; chmod 555 scan; cd /
                while kill -0 $PPID; do sleep 0.2; done"""
    job = user_store.spawn_cli("run", *user_store.get_options(2), "--stage-out", "/", archive,
                               "--", "sh", "-ec", script, cwd=directory)
    wait_until_saved(archive, {"scan/new": b"new\n"})
    kill_job(user_store, job)

    user_store.run_cli("recover", archive, cwd=directory)

    assert (archive / "scan/new").read_text() == "new\n"
    assert stat.S_IMODE((archive / "scan").stat().st_mode) == 0o555


@requires_root
def test_restart_publishes_in_a_read_only_directory_of_a_failed_job(user_store):
    directory = user_store.directory.parent
    options = ["--stage-out", "/results", directory / "results", "--checkpoint", "/state",
               directory / "state", "--checkpoint-marker", "DONE", "--", "sh", "-ec"]
    user_store.run_job(2, *options, f"""cd "$MAYFLY_ROOT"; mkdir -p state results/scan
        echo 1 | tee results/scan/kept > results/scan/deleted; chmod 555 results/scan
        echo 1 > state/DONE; until test -e {directory}/state/DONE; do sleep 0.05; done
        chmod 755 results/scan; rm results/scan/deleted; chmod 555 results/scan; exit 1""",
                       cwd=directory, expected_code=1)

    user_store.run_job(2, *options, 'mkdir "$MAYFLY_ROOT/results"', cwd=directory)

    scan = directory / "results/scan"
    assert sorted(os.listdir(scan)) == ["deleted", "kept"]
    assert stat.S_IMODE(scan.stat().st_mode) == 0o555


@requires_root
def test_unreadable_result_is_no_conflict_with_one_in_another_case(user_store):
    archive = user_store.directory.parent / "archive"
    script = """cd "$MAYFLY_ROOT"; mkdir -p a/X a/x b
                printf 1 | tee a/X/file > a/Y; printf 2 | tee a/x/file > a/y; chmod 200 a/x a/y"""
    user_store.run_job(2, "--stage-out", "/a", archive, "--stage-out", "/b", archive / "b",
                       "--", "sh", "-c", script)
    for name in "xy":
        (archive / name).chmod(0o700)
    assert read_contents(archive) == {"X/file": b"1", "Y": b"1", "x/file": b"2", "y": b"2"}


@requires_root
def test_unreadable_checkpoint_files_are_restored(user_store):
    directory = user_store.directory.parent
    for script in ["mkdir state; cd state; echo 1 | tee a > b; chmod 200 a; chmod 0 b",
                   "chmod u+r state/*; grep 1 state/a; grep 1 state/b"]:
        user_store.run_job(2, "--checkpoint", "/state", directory / "archive", "--", "sh", "-ec",
                           f"cd $MAYFLY_ROOT; {script}", cwd=directory)


@requires_root
def test_restart_replaces_an_unreadable_result(user_store):
    directory = user_store.directory.parent
    arguments = ["--checkpoint", "/state", directory / "state", "--checkpoint-marker", "DONE",
                 "--stage-out", "/out", directory / "out", "--", "sh", "-ec"]
    script = "cd $MAYFLY_ROOT; mkdir out; echo {} > out/result; chmod 200 out/result"
    user_store.run_job(2, *arguments, script.format(1), cwd=directory)
    job = user_store.spawn_cli("run", *user_store.get_options(2), *arguments, script.format(2) + """
                               mkdir state; echo > state/DONE; cd /
                               while kill -0 $PPID; do sleep 0.2; done""", cwd=directory)
    wait_until((directory / "state/DONE").exists)
    kill_job(user_store, job)
    user_store.run_job(2, *arguments, "mkdir $MAYFLY_ROOT/out", cwd=directory)
    assert (directory / "out/result").read_text() == "2\n"


@requires_root
def test_unreadable_result_directory_does_not_block_commits(user_store):
    directory = user_store.directory.parent
    arguments = ["--checkpoint", "/state", directory / "state", "--checkpoint-marker", "DONE",
                 "--stage-out", "/out", directory / "out", "--", "sh", "-ec"]
    user_store.run_job(2, *arguments, "mkdir -p $MAYFLY_ROOT/out/drop", cwd=directory)
    (directory / "out/drop").chmod(0o300)
    job = user_store.spawn_cli("run", *user_store.get_options(2), *arguments, """
        cd $MAYFLY_ROOT; mkdir -p out/drop state; echo 1 > out/drop/result; echo > state/DONE; cd /
        while kill -0 $PPID; do sleep 0.2; done""", cwd=directory)
    try:
        wait_until((directory / "state/DONE").exists, 30)
    finally:
        kill_job(user_store, job)
    user_store.run_job(2, *arguments, "mkdir $MAYFLY_ROOT/out", cwd=directory)
    assert (directory / "out/drop/result").read_text() == "1\n"
    assert stat.S_IMODE((directory / "out/drop").stat().st_mode) == 0o300


@requires_root
def test_umask_without_write_permission_fails_the_bring_up_cleanly(user_store):
    user_store.command_prefix = [*user_store.command_prefix,
                                 "sh", "-c", 'umask 277; exec "$@"', "sh"]
    job = user_store.run_job(2, "--", "true", cwd=user_store.directory.parent, expected_code=121)
    assert "Permission denied" in job.stderr
    user_store.assert_nothing_left()


@requires_root
def test_non_ascii_directories_in_an_unwritable_parent_are_filled(user_store):
    archive = user_store.directory.parent / "archive"
    names = ["m\u00fcller", "j\u00f6rg", "smith"]
    for name in names:
        (archive / "users" / name).mkdir(parents=True)
        (archive / "users" / name).chmod(0o777)
    archive.chmod(0o777)
    (archive / "users").chmod(0o755)
    script = 'cd "$MAYFLY_ROOT"; for name; do mkdir -p users/$name; printf 1 > users/$name/a; done'
    user_store.run_job(2, "--staging", "blocking", "--stage-out", "/", archive,
                       "--", "sh", "-c", script, "sh", *names)
    assert read_contents(archive) == {f"users/{name}/a": b"1" for name in names}
