"""Reads and checks the header and one slab of numbered files, as a reconstruction does.

Usage: scan_program.py DIRECTORY. It prints a line before the file in the middle, and reads it once
its standard input has a line or has ended. The file PAUSE_INDEX + 1 must then have the seed of that
line."""

import os
import random
import sys

FILE_COUNT = 200
FILE_SIZE = 300_000
PAUSE_INDEX = FILE_COUNT // 2
RANGES = [(0, 4096), (150_272, 48_000)]


def get_name(index):
    return f"projection_{3 * index + 95}.tif"


def make_contents(seed):
    return random.Random(seed).randbytes(FILE_SIZE)


def main():
    seeds = list(range(FILE_COUNT))
    for index in range(FILE_COUNT):
        if index == PAUSE_INDEX:
            print("paused", flush=True)
            seeds[index + 1] = int(sys.stdin.readline() or index + 1)
        expected = make_contents(seeds[index])
        descriptor = os.open(os.path.join(sys.argv[1], get_name(index)), os.O_RDONLY)
        for offset, length in RANGES:
            assert os.pread(descriptor, length, offset) == expected[offset:offset + length], index
        os.close(descriptor)


if __name__ == "__main__":
    main()
