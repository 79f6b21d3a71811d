"""Selection, retries, checksum lists and archive limits, on real daemons."""

import random
import socket
import subprocess
import time

import pytest

from support.staging import read_failures, read_report, read_tree, write_files
from support.store import Store, wait_for_exit
from support.system import BIN_DIRECTORY, wait_until

NAMES = [
    *("a.tif", "b.h5", ".hidden", "c d", "x[1]", "back\\slash", "star*", "tmp", "é.tif"),
    *("scan1/a.tif", "scan1/b.h5", "scan1/tmp/a.tif", "scan1/deep/er/c.tif", "scan1/deep/scan2"),
    *("scan2/a.tif", "scan2/log", "scan2/scan1/a.tif", "scan10/A.TIF"),
]
PATTERNS = [
    *("*", "*/", "**", "***", "*.tif", "/*.tif", "?.h5", "tmp", "tmp/", "/tmp", "scan1", "/scan1/"),
    *("scan1/a.tif", "/scan1/a.tif", "scan?/*.tif", "scan1/**", "scan1/***", "/scan1/***", ".*"),
    *("**/a.tif", "/**/a.tif", "scan1/**/c.tif", "scan1/**/a.tif", "scan1/*/", "s**c.tif", "an1"),
    *("scan[0-9]", "scan[!1]", "scan[^1]/", "[[:upper:]].*", "x[1]", "x\\[1]", "x[[]1[]]", "x["),
    *("back\\slash", "star\\*", "c d", "?.tif", "deep/er", "*/a.tif", "+ *.h5", "- log", "!", "/"),
]


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    return write_files(tmp_path_factory.mktemp("source"), dict.fromkeys(NAMES, 10))


@pytest.fixture(scope="module")
def filled_store(tmp_path_factory, source):
    """A store whose /data is a copy of `source`."""
    with Store(tmp_path_factory.mktemp("options") / "store") as store:
        store.start(3)
        store.run_cli("stage-in", source, "/data")
        yield store


def assert_same_as_rsync(store, source, directory, options):
    """Copies `source` with `options` by rsync, by stage-out and by stage-in."""
    directory.mkdir(exist_ok=True)
    subprocess.run(["rsync", "-ar", *options, f"{source}/", directory / "rsync"], check=True)
    expected = read_tree(directory / "rsync", has_directory_mtimes=False)
    store.run_cli("stage-out", "/data", directory / "out", *options)
    store.run_cli("stage-in", source, directory.name, *options)
    for copy in (directory / "out", store.mounts[0] / directory.name):
        assert read_tree(copy, has_directory_mtimes=False) == expected, options


def test_patterns_select_what_rsync_selects(filled_store, source, tmp_path):
    generator = random.Random(1)
    rule_lists = [[f"--exclude={pattern}"] for pattern in PATTERNS]
    rule_lists.append(["--include", "*/", "--include", "*.tif", "--exclude", "*"])
    for _ in range(20):
        patterns = generator.sample(PATTERNS, 4)
        rule_lists.append([f"--{generator.choice(['in', 'ex'])}clude={text}" for text in patterns])
    for index, rules in enumerate(rule_lists):
        assert_same_as_rsync(filled_store, source, tmp_path / f"rules{index}", rules)


@pytest.mark.parametrize(
    "options, contents",
    [
        (["--files-from"], "a.tif\r\n\n# note\n/scan1//deep/\n./scan2/log\nscan1/deep/er\nc d"),
        (["--files-from"], ".\na.tif\n"),
        (["--from0", "--files-from"], "star*\0scan2/scan1/a.tif\0"),
        (["--exclude=*.h5", "--files-from"], "b.h5\na.tif\nscan1\n"),
        (["--exclude=deep/", "--files-from"], "scan1/deep/er/c.tif\na.tif\n"),
        (["--exclude-from"], "; note\r\n+ /a.tif\r\n\r\n*.tif\r\ntmp/\r\n"),
        (["--include-from"], "*/\n*.h5\n- *\n"),
        (["--exclude=tmp/", "--files-from"], "scan1\nscan1/tmp/a.tif\n"),
    ],
    ids=range(8),
)
def test_lists_select_what_rsync_selects(filled_store, source, tmp_path, options, contents):
    (tmp_path / "list").write_text(contents)
    assert_same_as_rsync(filled_store, source, tmp_path, [*options, tmp_path / "list"])


@pytest.mark.parametrize("kind", ["file", "socket"])
def test_list_on_standard_input_starts_at_its_offset(filled_store, tmp_path, kind):
    if kind == "file":
        (tmp_path / "list").write_text("a.tif\nb.h5\n")
        stream = open(tmp_path / "list", "rb", buffering=0)
    else:
        sender, receiver = socket.socketpair()
        with sender:
            sender.sendall(b"a.tif\nb.h5\n")
        stream = open(receiver.detach(), "rb", buffering=0)
    with stream:
        stream.readline()
        output = subprocess.check_output(
            [BIN_DIRECTORY / "mayfly", "stage-out", "--state-dir", filled_store.state_directory,
             "/data", tmp_path / "out", "--dry-run", "--files-from", "-"], stdin=stream, timeout=60)
    assert output == b"b.h5\n"


def test_relative_store_path_is_refused_where_it_is_ambiguous(filled_store, tmp_path):
    mount = filled_store.mounts[0]
    for directory, path in [(mount.parent, f"{mount.name}/data/scan1"), (mount / "data", "scan1")]:
        result = filled_store.run_cli("stage-in", tmp_path, path, cwd=directory, expected_code=1)
        assert 'use "/data/scan1"' in result.stderr
    filled_store.run_cli("stage-out", "data/scan1/", tmp_path / "out", cwd=mount)
    assert (tmp_path / "out/deep").is_dir()


def test_long_file_list_reports_each_missing_path(filled_store, tmp_path):
    missing_paths = {"a.tif/child", *(f"scan1/none/{index:0200}" for index in range(5000))}
    (tmp_path / "list").write_text("\n".join(["b.h5", *missing_paths, "tmp"]), encoding="utf-8-sig")
    options = ("--files-from", tmp_path / "list", "--report", tmp_path / "report")
    filled_store.run_cli("stage-out", "/data", tmp_path / "out", *options, expected_code=1)
    assert read_failures(tmp_path / "report").keys() == missing_paths
    assert read_tree(tmp_path / "out").keys() == {"b.h5", "scan1", "tmp"}


@pytest.mark.parametrize(
    "option, contents, message",
    [
        ("--files-from", b"a.tif\n../b\n", 'line 2: the path "../b" contains ".."'),
        ("--files-from", "a.tif\n".encode("utf-16"), "UTF-16"),
        ("--exclude-from", b"*.tif \n", "ends with white space"),
        ("--retry", b"", "has no line for the archive directory"),
    ],
)
def test_malformed_list_copies_nothing(filled_store, tmp_path, option, contents, message):
    (tmp_path / "list").write_bytes(contents)
    arguments = ("stage-out", "/data", tmp_path / "out", option, tmp_path / "list")
    result = filled_store.run_cli(*arguments, expected_code=None)
    assert result.returncode != 0 and message in result.stderr
    assert not (tmp_path / "out").exists()


def test_dry_run_lists_what_would_be_copied_and_writes_nothing(filled_store, source, tmp_path):
    options = ("--dry-run", "--include=*/", "--include=*.h5", "--exclude=*")
    stage_out = ("stage-out", "/data", tmp_path / "out", "--report", tmp_path / "report")
    for arguments in (("stage-in", source, "/dry"), stage_out):
        result = filled_store.run_cli(*arguments, *options)
        assert sorted(result.stdout.splitlines()) == ["b.h5", "scan1/b.h5"]
        assert "would copy 2 files, 20 bytes" in result.stderr
    assert not (filled_store.mounts[0] / "dry").exists() and not list(tmp_path.iterdir())
    filled_store.run_cli(*stage_out, "--exclude=/b.h5")
    assert filled_store.run_cli(*stage_out, *options).stdout == "b.h5\n"


def test_retry_copies_only_failed_files_and_completes_the_report(filled_store, source, tmp_path):
    output, report = tmp_path / "out", tmp_path / "report"
    (output / "b.h5").mkdir(parents=True)
    (output / "scan10").touch()
    stage_out = ("stage-out", "/data", output, "--report", report)
    filled_store.run_cli(*stage_out, expected_code=1)
    assert read_failures(report).keys() == {"b.h5", "scan10", "scan10/A.TIF"}
    (output / "b.h5").rmdir()
    (output / "scan10").unlink()
    (output / "a.tif").rename(tmp_path / "a.tif")
    filled_store.run_cli(*stage_out, "--retry", report)
    assert not (output / "a.tif").exists()
    (tmp_path / "a.tif").rename(output / "a.tif")
    assert read_tree(output) == read_tree(source)
    assert read_report(report).keys() == set(NAMES)
    filled_store.run_cli("verify", report)


def test_retry_keeps_the_failed_lines_that_its_filter_excludes(filled_store, tmp_path):
    output, report = tmp_path / "out", tmp_path / "report"
    for name in ("a.tif", "b.h5", "scan2/log"):
        (output / name).mkdir(parents=True)
    stage_out = ("stage-out", "/data", output, "--report", report)
    filled_store.run_cli(*stage_out, expected_code=1)
    for name in ("a.tif", "b.h5", "scan2/log"):
        (output / name).rmdir()
    filled_store.run_cli(*stage_out, "--retry", report, "--exclude=*.h5", "--exclude=scan2/")
    assert read_failures(report).keys() == {"b.h5", "scan2/log"}
    filled_store.run_cli(*stage_out, "--retry", report)
    assert read_report(report).keys() == set(NAMES) and not read_failures(report)


def test_retry_of_a_directory_needs_the_same_filter(filled_store, tmp_path):
    output, report = write_files(tmp_path / "out", {"scan1": 0}), tmp_path / "report"
    stage_out = ("stage-out", "/data", output, "--report", report)
    filled_store.run_cli(*stage_out, "--exclude=*.h5", expected_code=1)
    (output / "scan1").unlink()
    for options in ([], ["--exclude=*.tif"]):
        result = filled_store.run_cli(*stage_out, "--retry", report, *options, expected_code=1)
        assert "needs the same" in result.stderr
    filled_store.run_cli(*stage_out, "--retry", report, "--exclude=*.h5")
    assert read_report(report).keys() == {name for name in NAMES if not name.endswith(".h5")}


def test_retry_of_an_interrupted_file_list_copies_only_that_list(start_store, tmp_path):
    store = start_store(2, "--archive-bandwidth", "8M")
    write_files(store.mounts[0], {"listed": 16 << 20, "unlisted": 10})
    output, report = tmp_path / "out", tmp_path / "report"
    (tmp_path / "list").write_text("listed\n")
    stage_out = ("stage-out", "/", output, "--report", report)
    command = store.spawn_cli(*stage_out, "--files-from", tmp_path / "list")
    wait_until(output.exists)
    command.terminate()
    wait_for_exit(command, 1)
    store.run_cli(*stage_out, "--retry", report)
    assert read_report(report).keys() == {"listed"} and not (output / "unlisted").exists()
    store.run_cli("verify", report)


def test_sha256sum_accepts_the_checksum_list(filled_store, tmp_path):
    sizes = {"empty": 0, "large": 9_000_001, "new\nline": 1, "back\\slash": 2, "\udcff\r": 3}
    directory = write_files(filled_store.mounts[0] / "sums", sizes)
    with open(directory / "sparse", "wb") as file:
        file.write(b"start")
        file.truncate(5_000_000)
    (directory / "symlink").symlink_to("missing")
    stage_out = ("stage-out", "/sums", tmp_path / "out", "--report", tmp_path / "report")
    check = ["sha256sum", "--strict", "-c", tmp_path / "report.sha256"]
    filled_store.run_cli(*stage_out)
    # The first repetition lacks the digests and copies again. The second one skips every file.
    for skipped in (1, 7):
        result = filled_store.run_cli(*stage_out, "--checksum", "sha256")
        assert f"7 files ({skipped} already verified)" in result.stderr
        assert subprocess.check_output(check).count(b": OK\n") == 6
    (tmp_path / "out/large").write_bytes(b"damaged")
    assert subprocess.run(check, capture_output=True).stdout.count(b": FAILED\n") == 1


def test_archive_bandwidth_covers_all_nodes_and_the_read_back(start_store, tmp_path):
    store = start_store(3, "--archive-bandwidth", "20MB/s", "--archive-concurrency", "2")
    write_files(store.mounts[0] / "data", {str(index): 500_000 for index in range(24)})
    start_time = time.monotonic()
    store.run_cli("stage-out", "/data", tmp_path / "out")
    assert time.monotonic() - start_time > 1
