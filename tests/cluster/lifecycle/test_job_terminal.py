"""With a controlling terminal, COMMAND shares the process group of `mayfly run`."""

import contextlib
import fcntl
import os
import termios

from support.store import wait_for_exit

WORKER = """trap 'sleep 0.5; echo saved > "$MAYFLY_ROOT/$0"; exit' TERM
echo started; exec > /dev/null 2>&1; for index in $(seq 600); do sleep 0.1; done"""


def test_sigterm_reaches_the_workers_of_a_job_with_a_terminal(store, tmp_path):
    script = '(sh -c "$0" orphan &); env -i MAYFLY_ROOT="$MAYFLY_ROOT" sh -c "$0" child; true'
    with contextlib.ExitStack() as stack:
        descriptors = os.openpty()
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
        job = store.spawn_cli(
            "run", *store.get_options(2), "--grace-period=60s", "--stage-out", "/",
            tmp_path / "out", "--", "sh", "-c", script, WORKER,
            preexec_fn=lambda: fcntl.ioctl(descriptors[1], termios.TIOCSCTTY, 0))
        assert [job.stdout.readline(), job.stdout.readline()] == ["started\n"] * 2
        job.terminate()
        wait_for_exit(job, 143)
    assert sorted(os.listdir(tmp_path / "out")) == ["child", "orphan"]
