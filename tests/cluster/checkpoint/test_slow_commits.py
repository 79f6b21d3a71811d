"""A commit that makes progress may take longer than --archive-timeout."""

import struct

from support.system import BIN_DIRECTORY

DIRECTORY_COUNT = 200
KEPT_FILE_COUNT = 750
OPERATION_NANOSECONDS = 20_000_000
BYTES_PER_SECOND = 10**10


def test_commit_of_many_directories_does_not_count_as_hung(store, tmp_path):
    """The removal of the previous commit is one blocking function, which takes 15 s here."""
    archive = tmp_path / "archive"
    archive.mkdir()
    (tmp_path / "archive.state").write_bytes(
        struct.pack("4q", BYTES_PER_SECOND, OPERATION_NANOSECONDS, 0, 0))
    store.environment |= {"SLOW_ARCHIVE": str(archive),
                          "LD_PRELOAD": str(BIN_DIRECTORY / "libslow_archive.so")}
    previous = archive / "state/.mayfly-checkpoint/previous"
    script = f"""export SLOW_ARCHIVE=/nonexistent
        cd "$MAYFLY_ROOT"; mkdir state; cd state; mkdir $(seq {DIRECTORY_COUNT}); touch 1/model
        mkdir -p {previous}/files; cd {previous}/files; touch $(seq {KEPT_FILE_COUNT})"""
    result = store.run_job(2, "--checkpoint", "/state", archive / "state", "--checkpoint-interval",
                           "0", "--archive-timeout", "1s", "--memory", "1G", "--", "sh", "-ec",
                           script, timeout=300)
    assert "does not respond" not in result.stderr
    assert len(list(archive.glob("state/[0-9]*"))) == DIRECTORY_COUNT
    assert (archive / "state/1/model").exists()
    assert not previous.exists()
