"""Runs Python functions and commands in a directory, in processes other than pytest's.

This file is also the program of the process, which exchanges pickles over its standard streams.
"""

import contextlib
import pickle
import subprocess
import sys
import traceback
from pathlib import Path

EXIT_TIMEOUT_SECONDS = 30

entered_contexts = []


class Client:
    """A context manager for a Python process whose working directory is `directory`.

    `command_prefix` starts the process, as `mayfly exec --` does. A function that is passed to a
    method must be importable by its name.
    """

    def __init__(self, directory, command_prefix=()):
        self.directory = directory
        self.command_prefix = command_prefix

    def __enter__(self):
        self._process = subprocess.Popen(
            [*self.command_prefix, sys.executable, __file__],
            cwd=self.directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        return self

    def __exit__(self, *exception_info):
        self.kill_process()
        self._process.stdin.close()
        self._process.stdout.close()

    def kill_process(self):
        self._process.kill()
        self._process.wait(EXIT_TIMEOUT_SECONDS)

    def start_call(self, function, *arguments, **options):
        write_message(self._process.stdin, (function, arguments, options))

    def finish_call(self):
        """Returns the result of the oldest unfinished call, or raises its exception."""
        result, exception = pickle.load(self._process.stdout)
        if exception:
            raise exception
        return result

    def call(self, function, *arguments, **options):
        self.start_call(function, *arguments, **options)
        return self.finish_call()

    def run_shell(self, script, *arguments):
        """Returns the output of the bash `script`, all of whose commands must succeed."""
        command = ["bash", "-euo", "pipefail", "-c", script, "bash", *map(str, arguments)]
        return self.call(subprocess.check_output, command, stdin=subprocess.DEVNULL, text=True)

    @contextlib.contextmanager
    def enter_context(self, function, *arguments, **options):
        """Keeps the process inside `with function(*arguments, **options)`."""
        self.call(push_context, function, arguments, options)
        yield
        self.call(pop_context)


def call_concurrently(clients, function, *arguments):
    """Returns the result of `function(client_index, *arguments)` for each of `clients`."""
    for index, client in enumerate(clients):
        client.start_call(function, index, *arguments)
    return [client.finish_call() for client in clients]


def read_file(path, offset=0, size=-1):
    with open(path, "rb") as file:
        file.seek(offset)
        return file.read(size)


def write_file(path, data, mode="wb", offset=0):
    with open(path, mode) as file:
        file.seek(offset)
        file.write(data)


def push_context(function, arguments, options):
    stack = contextlib.ExitStack()
    stack.enter_context(function(*arguments, **options))
    entered_contexts.append(stack)


def pop_context():
    entered_contexts.pop().close()


def write_message(stream, message):
    stream.write(pickle.dumps(message))
    stream.flush()


def serve_calls():
    while sys.stdin.buffer.peek():
        function, arguments, options = pickle.load(sys.stdin.buffer)
        try:
            reply = function(*arguments, **options), None
        except Exception as exception:
            exception.add_note(traceback.format_exc())
            reply = None, exception
        write_message(sys.stdout.buffer, reply)


if __name__ == "__main__":
    sys.path[0] = str(Path(__file__).parents[1])  # Where pytest finds the test modules.
    serve_calls()
