import time
from collections.abc import Callable

# Detects hangs. It is no speed target, so it allows for sanitizers on a busy machine.
TIMEOUT_SECONDS = 150.0


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_SECONDS} s until {description}")
        time.sleep(0.05)
