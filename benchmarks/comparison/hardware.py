"""The limits that no file system can pass: raw loopback TCP and the raw disk."""

import json
import subprocess
from pathlib import Path

from .measurement import UNSHARE
from .settings import MIB, Metrics

DURATION_SECONDS = 3
FIO_FILE_MIB = 512


def measure_tcp(stream_count: int) -> Metrics:
    script = (f"ip link set lo up; iperf -s -l 1M >/dev/null & sleep 0.5; "
              f"iperf -c 127.0.0.1 -l 1M -P {stream_count} -t {DURATION_SECONDS} -y C")
    output = subprocess.check_output([*UNSHARE, "sh", "-c", script], text=True, timeout=60)
    bits_per_second = sum(float(line.split(",")[8]) for line in output.splitlines())
    return {f"TCP, {stream_count} streams, MiB/s": bits_per_second / 8 / MIB}


def measure_disk(directory: Path, file_count: int,
                 directions: tuple[str, ...] = ("write", "read")) -> Metrics:
    metrics = {}
    for direction in directions:
        output = subprocess.check_output(
            ["fio", "--name=raw", f"--directory={directory}", f"--rw={direction}", "--bs=1M",
             f"--size={FIO_FILE_MIB}M", f"--numjobs={file_count}", "--direct=1", "--iodepth=8",
             "--ioengine=libaio", "--group_reporting", "--output-format=json"], timeout=600)
        job = json.loads(output)["jobs"][0]
        bytes_per_second = job[direction.removeprefix("rand")]["bw_bytes"]
        metrics[f"disk {direction}, MiB/s"] = bytes_per_second / MIB
    return metrics
