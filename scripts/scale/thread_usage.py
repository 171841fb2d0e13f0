"""Samples the CPU time of a host's nodes by thread pool, and the host's CPU, disk and network counters, from /proc."""

import argparse
import json
import re
import time
from collections import Counter
from pathlib import Path

from topology import find_pid, list_local_nodes

HOST_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512

# Cumulative values, by their source and the name under which their increases are summed.
Counters = dict[tuple[str, str], int]


def read_thread_counters(pid: int) -> Counters:
    counters = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            pool_name = re.sub(r"[-#\d\s]+$", "", (task / "comm").read_text())
            cpu_nanos, run_queue_nanos, _ = map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue  # The thread has ended.
        counters[task.name, f"cpu {pool_name}"] = cpu_nanos // 1_000_000
        counters[task.name, "run queue millis"] = run_queue_nanos // 1_000_000
    return counters


def read_host_counters() -> Counters:
    """Count only devices, since a tunnel or a mapped disk repeats the traffic of the device under it."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {("host", f"host {state}"): 10 * int(count) for state, count in zip(HOST_STATES, ticks)}
    counters["host", "elapsed millis"] = round(time.monotonic() * 1000)
    for disk in (device.parent for device in Path("/sys/block").glob("*/device")):
        fields = (disk / "stat").read_text().split()
        counters[disk.name, "disk written bytes"] = int(fields[6]) * SECTOR_BYTES
        counters[disk.name, "disk busy millis"] = int(fields[9])
    for interface in (device.parent for device in Path("/sys/class/net").glob("*/device")):
        for unit in ("bytes", "packets"):
            counters[interface.name, f"sent {unit}"] = int((interface / "statistics" / f"tx_{unit}").read_text())
    return counters


def record_thread_usage(options: argparse.Namespace) -> None:
    """Append the CPU time of this host's thread pools, and its other counters, to threads.ndjson, for --seconds."""
    deadline = time.monotonic() + options.seconds
    previous_counters = None
    with open(options.output_directory / "threads.ndjson", "a", buffering=1) as output:
        while True:
            counters = read_host_counters()
            for node in list_local_nodes(options):
                if pid := find_pid(options, node):
                    counters |= read_thread_counters(pid)
            if previous_counters is not None:
                increases: Counter[str] = Counter()
                for key, value in counters.items():
                    increases[key[1]] += value - previous_counters.get(key, 0)
                sample = {"epoch": round(time.time(), 1), "host": options.host, "counters": +increases}
                print(json.dumps(sample), file=output)
            previous_counters = counters
            if time.monotonic() >= deadline:
                return
            time.sleep(options.interval)
