"""Shared by the tests of the installed files and of the packages."""

import subprocess

C_PROGRAM = """
#include <fcntl.h>
#include <mayfly.h>

int main(int argc, char** argv) {
  mayfly_file* file;
  if (argc != 2 || mayfly_open(argv[1], O_CREAT | O_WRONLY, 0644, &file) != 0) return 1;
  return mayfly_pwrite(file, "slab", 4, 0) != 4 || mayfly_close(file) != 0;
}
"""


def run_command(*words, **options):
    """Returns the output of a command that must succeed."""
    result = subprocess.run(
        words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options
    )
    assert result.returncode == 0, result.stdout
    return result.stdout
