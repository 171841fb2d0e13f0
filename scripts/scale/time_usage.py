"""Reports where the data hosts spent their time, and which of them finished each phase of a return last."""

import argparse
import json
import math
from collections import Counter, defaultdict
from pathlib import Path

from topology import list_nodes

HostUsage = dict[str, Counter[str]]
BUSY_STATES = ("user", "nice", "system", "irq", "softirq")
RETURN_PHASES = ("launched", "listening", "catching-up", "in-sync")


def read_host_usage(directory: Path, start_epoch: float, end_epoch: float) -> HostUsage:
    """Sum the samples of "threads" that end within the window, by host."""
    usage: HostUsage = defaultdict(Counter)
    for path in directory.rglob("threads.ndjson"):
        for sample in map(json.loads, path.read_text().splitlines()):
            if start_epoch < sample["epoch"] <= end_epoch:
                usage[sample["host"]].update(sample["counters"])
    return usage


def sum_counters(counters: Counter[str], prefix: str) -> int:
    return sum(value for name, value in counters.items() if name.startswith(prefix))


def compute_shares(counters: Counter[str]) -> dict[str, float]:
    """The first five shares add up to 100% of the cores. The others overlap them."""
    core_millis = sum_counters(counters, "host ")
    node_millis = sum_counters(counters, "cpu ")
    shares = {
        "node threads": node_millis,
        "other CPU": sum(counters[f"host {state}"] for state in BUSY_STATES) - node_millis,
        "stolen": counters["host steal"],
        "idle, disk pending": counters["host iowait"],
        "idle": counters["host idle"],
        "node threads waiting for a core": counters["run queue millis"],
    }
    return {name: 100 * millis / core_millis for name, millis in shares.items()} | {
        "disk busy": 100 * counters["disk busy millis"] / counters["elapsed millis"],
        "disk written, MB/s": counters["disk written bytes"] / 1000 / counters["elapsed millis"],
        "sent, MB/s": counters["sent bytes"] / 1000 / counters["elapsed millis"],
        "sent, 1,000 packets/s": counters["sent packets"] / counters["elapsed millis"],
    }


def format_distribution(values: dict[str, float]) -> str:
    ordered = sorted(values.values())
    median, p90 = (ordered[math.ceil(len(ordered) * fraction) - 1] for fraction in (0.5, 0.9))
    return f"50% {median:6.1f}  90% {p90:6.1f}  max {ordered[-1]:6.1f} ({max(values, key=values.__getitem__)})"


def format_shares(counters: Counter[str]) -> str:
    return ", ".join(f"{name} {value:.0f}" for name, value in list(compute_shares(counters).items())[:7])


def print_time_usage(options: argparse.Namespace, start_epoch: float, end_epoch: float) -> HostUsage:
    """Print the distribution of each share over the data hosts, and the cores of each thread pool."""
    all_usage = read_host_usage(options.output_directory, start_epoch, end_epoch)
    usage = {host: counters for host, counters in all_usage.items() if host in options.data_hosts}
    shares = {host: compute_shares(counters) for host, counters in usage.items()}
    for name in next(iter(shares.values()), ()):
        values = {host: host_shares[name] for host, host_shares in shares.items()}
        print(f"  {name:32} mean {sum(values.values()) / len(values):6.1f}  {format_distribution(values)}")
    cores: Counter[str] = Counter()
    for counters in usage.values():
        cores.update({name[4:]: n / counters["elapsed millis"] for name, n in counters.items() if name[:4] == "cpu "})
    if cores:
        pools = ", ".join(f"{name} {value:.1f}" for name, value in cores.most_common(20))
        print(f"  {cores.total():.0f} cores on {len(usage)} hosts: {pools}")
    for host in sorted(all_usage.keys() & set(options.controller_hosts)):
        print(f"  controller {host}: {sum_counters(all_usage[host], 'cpu ') / all_usage[host]['elapsed millis']:.2f} cores")
    return usage


def print_return_phases(options: argparse.Namespace, events: list[list[str]], start_millis: int) -> None:
    """Print when the restarted nodes finished each phase, and how busy the host of the last one was."""
    seconds: dict[str, dict[str, float]] = defaultdict(dict)
    for millis, event, node_name in events:
        if int(millis) >= start_millis:
            seconds[event][node_name] = (int(millis) - start_millis) / 1000
    hosts = {node.name: node.host for node in list_nodes(options)}
    for phase in (phase for phase in RETURN_PHASES if seconds[phase] and seconds["launched"]):
        print(f"{phase:12} at second {format_distribution(seconds[phase])}")
        last_node = max(seconds[phase], key=seconds[phase].__getitem__)
        window = (start_millis / 1000 + second for second in (min(seconds["launched"].values()), seconds[phase][last_node]))
        if counters := read_host_usage(options.output_directory, *window).get(hosts[last_node]):
            print(f"    its host, in percent: {format_shares(counters)}")
