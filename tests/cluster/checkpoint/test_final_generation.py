"""A small file that was written once, after the first generation, looks like a marker. How COMMAND
ends decides whether a last generation without it is committed."""

import pytest

SCRIPT = """
cd $MAYFLY_ROOT; mkdir state
save() {{ {{ echo $1; head -c 100000 /dev/zero; }} > next; mv next state/model; }}
save 1; echo {{}} > state/config.json
until [ -e $0/config.json ]; do sleep 0.05; done
{}
"""
WAIT_FOR_SIGNAL = "kill $PPID; while :; do sleep 0.05; done"


@pytest.mark.parametrize("ending, expected_generation", [
    (f"trap 'sleep 0.1; save 2; exit 143' TERM; {WAIT_FOR_SIGNAL}", b"2"),
    ("save 2; exit 143", b"2"),
    (f"trap 'exit 143' TERM; save 2; {WAIT_FOR_SIGNAL}", b"1"),
    ("save 2; kill -9 $$", b"1"),
], ids=["handler", "exit", "signalled", "killed"])
def test_generation_without_a_marker_that_was_seen_once(store, tmp_path, ending,
                                                        expected_generation):
    archive = tmp_path / "archive"
    store.run_job(2, "--checkpoint", "/state", archive, "--", "bash", "-c", SCRIPT.format(ending),
                  archive, expected_code=143 if expected_generation == b"2" else 123)
    assert (archive / "model").read_bytes()[:1] == expected_generation


def test_failure_after_an_overwrite_in_place_keeps_the_generation(store, tmp_path):
    archive = tmp_path / "archive"
    store.run_job(2, "--checkpoint", "/state", archive, "--", "bash", "-c",
                  SCRIPT.format("echo half > state/model; exit 1"), archive, expected_code=123)
    assert (archive / "model").read_bytes()[:1] == b"1"


def test_resumed_job_knows_that_its_marker_has_ended_two_generations(store, tmp_path):
    archive = tmp_path / "archive"
    options = ["--checkpoint", "/state", archive, "--", "bash", "-c"]
    store.run_job(2, *options, SCRIPT.format("""save 2; echo 2 > state/config.json
        until grep -q 2 $0/config.json; do sleep 0.05; done"""), archive)
    store.run_job(2, *options, "cd $MAYFLY_ROOT; rm state/model; echo half > state/model; exit 137",
                  expected_code=123)
    assert (archive / "model").read_bytes()[:1] == b"2"
