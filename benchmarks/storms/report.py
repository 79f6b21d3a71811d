"""The output of the storms: one JSON line for each measurement, from host 0."""

import json

from .hosts import Hosts


def report_measurement(hosts: Hosts, name: str, **values: object) -> None:
    if hosts.index == 0:
        rounded = {key: round(value, 3) if isinstance(value, float) else value
                   for key, value in values.items()}
        print(json.dumps({"name": name, **rounded}), flush=True)
