"""Samples the CPU time of a host's nodes by thread pool, from /proc."""

import argparse
import json
import re
import time
from collections import Counter
from pathlib import Path

from topology import find_pid, list_local_nodes

HOST_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_thread_times(pid: int) -> dict[tuple[str, str], int]:
    """Return the CPU milliseconds of each thread, by thread id and pool name."""
    times = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            pool_name = re.sub(r"[-#\d\s]+$", "", (task / "comm").read_text())
            times[task.name, pool_name] = int((task / "schedstat").read_text().split()[0]) // 1_000_000
        except OSError:
            continue  # The thread has ended.
    return times


def read_host_times() -> dict[tuple[str, str], int]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {("host", f"host {state}"): 10 * int(count) for state, count in zip(HOST_STATES, ticks)}


def record_thread_usage(options: argparse.Namespace) -> None:
    """Append the CPU milliseconds of each thread pool of this host's nodes to threads.ndjson, for --seconds."""
    deadline = time.monotonic() + options.seconds
    previous_times = None
    with open(options.output_directory / "threads.ndjson", "a", buffering=1) as output:
        while True:
            times = read_host_times()
            for node in list_local_nodes(options):
                if pid := find_pid(options, node):
                    times |= read_thread_times(pid)
            if previous_times is not None:
                usage: Counter[str] = Counter()
                for key, millis in times.items():
                    usage[key[1]] += millis - previous_times.get(key, 0)
                print(json.dumps({"epoch": round(time.time(), 1), "cpu_millis": +usage}), file=output)
            previous_times = times
            if time.monotonic() >= deadline:
                return
            time.sleep(options.interval)
