"""Merges the output directories of all hosts into figures and a plot."""

import argparse
import csv
import json
import math
import re
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

from plot import Panel, Series, write_plot
from time_usage import HostUsage, format_shares, print_return_phases, print_time_usage
from topology import list_nodes

LOG_NAMES = ("bulks", "client-id-bulks", "searches")
PERCENTILES = {"p50": 50, "p99": 99, "max": 100}
TRACED_PERCENTILES = (50, 90, 99, 99.5, 99.9, 100)
COUNTERS = """documents documents_per_second failed_documents unreachable_documents rejected_documents rejected_requests
    failed_searches unreachable_searches wrong_answers""".split()


class Request(NamedTuple):
    end_millis: int
    latency_millis: float
    size_or_kind: str
    outcome: str
    node_address: str
    trace: str
    generator: int

    @property
    def start_millis(self) -> float:
        return self.end_millis - self.latency_millis


def read_rows(directory: Path, pattern: str) -> list[list[str]]:
    lines = (line for path in directory.rglob(pattern) for line in path.read_text().splitlines())
    return sorted(row for row in csv.reader(lines) if row and row[0].isdigit())


def read_requests(options: argparse.Namespace, log_name: str) -> list[Request]:
    return [
        Request(int(end_millis), int(micros) / 1000, size_or_kind, outcome, address, trace, generator)
        for generator in range(options.generators)
        for end_millis, micros, size_or_kind, outcome, address, trace in read_rows(
            options.output_directory, f"{options.name}-{generator}.{log_name}.csv"
        )
    ]


def get_percentile(requests: list[Request], percentile: float) -> float:
    """Failed requests count with the time until their failure. Requests to an unreachable node do not count."""
    latencies = sorted(request.latency_millis for request in requests if request.outcome != "unreachable")
    return latencies[math.ceil(len(latencies) * percentile / 100) - 1] if latencies else 0


def group_by_start(requests: list[Request], start_millis: float, interval: int) -> dict[int, list[Request]]:
    """Key each request by the first second of the interval that holds its intended send time."""
    groups = defaultdict(list)
    for request in requests:
        groups[int((request.start_millis - start_millis) / 1000 // interval * interval)].append(request)
    return groups


def summarize_generators(options: argparse.Namespace) -> list[int]:
    """Print the totals of the generators that finished, and return the numbers of the others."""
    reports = {
        generator: json.loads(text)
        for generator in range(options.generators)
        for path in options.output_directory.rglob(f"{options.name}-{generator}.bench.json")
        if (text := path.read_text())
    }
    print(f"{len(reports)} of {options.generators} generators finished")
    print({name: sum(report[name] for report in reports.values()) for name in COUNTERS})
    return [generator for generator in range(options.generators) if generator not in reports]


def summarize_requests(options: argparse.Namespace, log_name: str, requests: list[Request]) -> None:
    by_generator = defaultdict(list)
    for request in requests:
        by_generator[request.generator].append(request)
    p99_values = [get_percentile(group, 99) for group in by_generator.values()]
    figures = ", ".join(f"{name} {get_percentile(requests, value):,.0f}" for name, value in PERCENTILES.items())
    if log_name != "searches":
        seconds = (max(request.end_millis for request in requests) - min(r.start_millis for r in requests)) / 1000
        document_count = sum(int(request.size_or_kind) for request in requests if request.outcome == "ok")
        print(f"  {log_name}: {document_count:,} documents acknowledged within {seconds:.1f} s")
    print(
        f"  {log_name}: {figures} ms; p99 by generator {min(p99_values):,.0f} to {max(p99_values):,.0f};",
        dict(Counter(request.outcome for request in requests)),
    )
    if unreachable := [request for request in requests if request.outcome == "unreachable"]:
        racks = {f"{node.host}:{node.http_port}": node.rack for node in list_nodes(options)}
        print(
            f"    unreachable, aborted after at most {max(request.latency_millis for request in unreachable):,.0f} ms:",
            dict(Counter(racks.get(request.node_address, request.node_address) for request in unreachable)),
        )


def get_mean_spans(requests: list[Request]) -> dict[str, int]:
    """Average the requests whose trace the generator logged."""
    requests = [request for request in requests if request.trace]
    totals: dict[str, float] = defaultdict(float)
    for request in requests:
        totals["client"] += request.latency_millis
        for name, millis in re.findall(r"([\w-]+);dur=([\d.]+)", request.trace):
            totals[name] += float(millis)
    return {"traces": len(requests)} | {name: round(total / len(requests)) for name, total in totals.items()}


def print_slowest_hosts(options: argparse.Namespace, requests: list[Request], usage: HostUsage) -> None:
    """Print the hosts of the primaries or search nodes for which most of the requests waited."""
    hosts = {node.name: node.host for node in list_nodes(options)}
    names = (re.search(r'(?:primary|\snode);dur=[\d.]+;desc="?([\w-]+)', request.trace) for request in requests)
    for host, count in Counter(hosts.get(name[1], name[1]) for name in names if name).most_common(5):
        shares = f"; in percent: {format_shares(usage[host])}" if host in usage else ""
        print(f"      {count / len(requests):.0%} waited for {host}{shares}")


def print_traces(options: argparse.Namespace, requests: list[Request], start_millis: int, usage: HostUsage) -> None:
    """Print the mean spans of the middle fifth and of the slowest percent, and the requests at some percentiles."""
    ordered = [request for request in requests if request.outcome != "unreachable"]
    ordered.sort(key=lambda request: request.latency_millis)
    slowest = ordered[len(ordered) * 99 // 100 :]
    print("    middle fifth, mean ms:", get_mean_spans(ordered[len(ordered) * 2 // 5 : len(ordered) * 3 // 5]))
    print("    slowest 1%, mean ms:", get_mean_spans(slowest))
    print_slowest_hosts(options, slowest, usage)
    for percentile in TRACED_PERCENTILES if ordered else ():
        request = ordered[math.ceil(len(ordered) * percentile / 100) - 1]
        second = (request.start_millis - start_millis) / 1000
        print(
            f"    p{percentile}: {request.latency_millis:,.0f} ms at second {second:.1f},",
            f"{request.size_or_kind} to {request.node_address}:",
            request.trace.replace(";dur=", " ").replace(";desc=", " "),
        )


def summarize_catch_up(directory: Path, out_of_sync: Series, start_millis: int) -> None:
    """Print when restarted nodes listened, and the first sample after which every copy stayed in sync."""
    event_seconds = [
        (int(row[0]) - start_millis) / 1000 for row in read_rows(directory, "events.csv") if row[1] == "listening"
    ]
    if listening_seconds := [second for second in event_seconds if 0 <= second <= max(out_of_sync, default=0)]:
        print(f"restarted nodes listened from second {min(listening_seconds):.1f} to {max(listening_seconds):.1f}")
    if degraded_seconds := [second for second, count in out_of_sync.items() if count]:
        in_sync_second = min((second for second in out_of_sync if second > degraded_seconds[-1]), default=math.inf)
        print(f"copies were out of sync from second {degraded_seconds[0]:.1f} to {in_sync_second:.1f}")


def print_intervals(logs: dict[str, list[Request]], start_millis: int, duration: int, interval: int) -> None:
    print(f"start epoch {start_millis / 1000:.1f}; columns: second; {' '.join(PERCENTILES)} ms of {', '.join(logs)}")
    groups = [group_by_start(requests, start_millis, interval) for requests in logs.values()]
    for second in range(0, duration, interval):
        columns = (
            " ".join(f"{get_percentile(group.get(second, []), value):6,.0f}" for value in PERCENTILES.values())
            for group in groups
        )
        print(f"{second:5}", *columns, sep=" | ")


def build_panels(logs: dict[str, list[Request]], start_millis: int, out_of_sync: Series) -> list[Panel]:
    throughput: Series = defaultdict(float)
    latency_panels = []
    for log_name, requests in logs.items():
        for request in requests:
            if request.outcome == "ok" and log_name != "searches":
                throughput[(request.end_millis - start_millis) // 1000] += int(request.size_or_kind)
        groups = group_by_start(requests, start_millis, 1)
        series_by_label: dict[str, Series] = {
            name: {second: get_percentile(group, value) for second, group in groups.items()}
            for name, value in PERCENTILES.items()
        }
        latency_panels.append(Panel(f"Latency of {log_name} by intended send time, ms", series_by_label, True))
    return [
        Panel("Acknowledged documents per second", {"": throughput}),
        *latency_panels,
        Panel("Out-of-sync copies", {"": out_of_sync}),
    ]


def print_report(options: argparse.Namespace) -> None:
    """Summarize load run --name from the files of all hosts, gathered under --output-directory."""
    missing_generators = summarize_generators(options)
    logs = {log_name: requests for log_name in LOG_NAMES if (requests := read_requests(options, log_name))}
    if not logs:
        raise SystemExit(f"no request log of --name {options.name} is under {options.output_directory}")
    start_millis = int(min(request.start_millis for requests in logs.values() for request in requests))
    end_millis = max(request.end_millis for requests in logs.values() for request in requests)
    duration = (end_millis - start_millis) // 1000 + 1
    for start, end in [(0, duration), *options.window]:
        print(f"requests due from second {start:.0f} to {end:.0f}")
        usage = print_time_usage(options, start_millis / 1000 + start, start_millis / 1000 + end)
        for log_name, requests in logs.items():
            selected = [request for request in requests if start <= (request.start_millis - start_millis) / 1000 < end]
            if selected:
                summarize_requests(options, log_name, selected)
                if options.traces:
                    print_traces(options, selected, start_millis, usage)
    out_of_sync = {
        second: float(row[2])
        for row in read_rows(options.output_directory, "health.csv")
        if 0 <= (second := (int(row[0]) - start_millis) / 1000) <= duration
    }
    summarize_catch_up(options.output_directory, out_of_sync, start_millis)
    print_return_phases(options, read_rows(options.output_directory, "events.csv"), start_millis)
    print_intervals(logs, start_millis, duration, options.interval)
    if options.plot:
        write_plot(options.plot, build_panels(logs, start_millis, out_of_sync), duration)
    if missing_generators:
        raise SystemExit(f"generators {missing_generators} did not finish, so their answers were not checked")
