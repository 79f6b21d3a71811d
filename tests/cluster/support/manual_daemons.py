"""Starts `mayfly daemon` directly, as a foreign launcher does."""

import secrets


class ManualDaemons:
    def __init__(self, store, node_count, rendezvous_port):
        self._store = store
        self._node_count = node_count
        self._secret_file = store.directory.with_name("secret")
        self._secret_file.write_text(secrets.token_hex())
        self._rendezvous = f"127.0.0.1:{rendezvous_port}"
        self.first_start_file = store.directory.with_name("first-start")
        self.first_start_file.touch()

    def spawn_rank(self, rank, *options, **spawn_options):
        return self._store.spawn_cli(
            "daemon",
            *self._store.get_options(self._node_count),
            *("--rendezvous", self._rendezvous, "--secret-file", self._secret_file, "--rank", rank),
            *("--first-start-file", self.first_start_file),
            *options,
            **spawn_options,
        )

    def start_all(self):
        """Returns the supervisors once the store is ready."""
        supervisors = [self.spawn_rank(rank) for rank in range(self._node_count)]
        for supervisor in supervisors:
            wait_until_ready(supervisor)
        self._store.mounts = self._store.get_mounts()
        return supervisors


def wait_until_ready(supervisor):
    line = supervisor.stderr.readline()
    assert "is ready" in line, line
