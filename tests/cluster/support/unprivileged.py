"""Lets root run a store as another user."""

import shutil

from .system import BIN_DIRECTORY


def get_unprivileged_prefix(user, device_directory):
    """Returns a command prefix that changes to `user`, in a private mount namespace.

    There, /dev/fuse has Debian's default mode 0666, which a machine without udev lacks.
    """
    script = (
        'mount -t tmpfs none "$0" && cp --archive /dev/fuse "$0" && chmod 0666 "$0/fuse"'
        ' && mount --bind "$0/fuse" /dev/fuse && exec "$@"'
    )
    return [
        *("unshare", "--mount", "sh", "-c", script, device_directory),
        *("setpriv", f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"),
    ]


def copy_programs(directory, program_name, monkeypatch):
    """Makes `Store` use a copy of Mayfly, since the user may have no access to the build tree.

    Returns the new bin directory, which also has `program_name`.
    """
    bin_directory = directory / "bin"
    bin_directory.mkdir()
    for name in ["mayfly", program_name]:
        shutil.copy(BIN_DIRECTORY / name, bin_directory)
    shutil.copytree(BIN_DIRECTORY.with_name("lib"), directory / "lib")
    monkeypatch.setattr("support.store.BIN_DIRECTORY", bin_directory)
    return bin_directory
