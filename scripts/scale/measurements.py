"""Measures a running cluster through its REST API."""

import argparse
import json
import statistics
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from topology import list_nodes, record_event


def request_json(
    options: argparse.Namespace, method: str, path: str, body: Any = None, timeout: float = 120, node_offset: int = 0
) -> Any:
    """Ask the data node at node_offset before the last, which is outside the first rack."""
    nodes = list_nodes(options, "data")
    request = urllib.request.Request(
        nodes[-1 - node_offset % len(nodes)].url + path,
        None if body is None else json.dumps(body).encode(),
        {"Content-Type": "application/json"},
        method=method,
    )
    with urllib.request.urlopen(request, timeout=timeout) as response:
        return json.load(response)


def find_health(options: argparse.Namespace) -> dict[str, Any] | None:
    try:
        return request_json(options, "GET", "/_cluster/health", timeout=5)
    except OSError:
        return None


def wait_for_green(options: argparse.Namespace) -> None:
    """Wait at most --seconds until every data node has joined and every copy is in sync."""
    start = time.monotonic()
    health = None
    while time.monotonic() - start < options.seconds:
        health = find_health(options)
        if health and (health["status"], health["number_of_data_nodes"]) == ("green", len(list_nodes(options, "data"))):
            print(f"green at epoch {time.time():.1f} with {health['active_shards']} copies")
            return
        time.sleep(0.2)
    raise SystemExit(f"not green after {options.seconds} s: {health}")


def create_shards(options: argparse.Namespace) -> None:
    """Create --indices idle indices of --shards shards, and report the time until green."""
    start = time.monotonic()
    for index_number in range(options.indices):
        request_json(options, "PUT", f"/idle-{index_number}", {"settings": {"number_of_shards": options.shards}})
    wait_for_green(options)
    print(f"created {options.indices * options.shards} shards in {time.monotonic() - start:.1f} s")


def create_streams(options: argparse.Namespace) -> None:
    """Create --streams data streams of --shards shards with one document each, and report the time until green."""
    template = {"settings": {"number_of_shards": options.shards, "number_of_replicas": 2}}
    request_json(
        options, "PUT", "/_index_template/tenant", {"index_patterns": "tenant-*", "data_stream": {}, "template": template}
    )

    def create_stream(number: int) -> None:
        document = {"@timestamp": round(time.time() * 1000), "message": f"first line of tenant {number}"}
        request_json(options, "POST", f"/tenant-{number}/_doc", document, node_offset=number % 64)

    start = time.monotonic()
    with ThreadPoolExecutor(256) as executor:
        list(executor.map(create_stream, range(options.streams)))
    wait_for_green(options)
    print(f"created {options.streams} streams in {time.monotonic() - start:.1f} s")
    print(request_json(options, "GET", "/tenant-*/_count"))


def monitor_health(options: argparse.Namespace) -> None:
    """Append the node count and the out-of-sync copies to health.csv twice a second, for --seconds."""
    deadline = time.monotonic() + options.seconds
    with open(options.output_directory / "health.csv", "a", buffering=1) as output:
        while time.monotonic() < deadline:
            if health := find_health(options):
                out_of_sync = health["initializing_shards"] + health["unassigned_shards"]
                row = round(time.time() * 1000), health["number_of_data_nodes"], out_of_sync, health["status"]
                print(*row, sep=",", file=output)
            time.sleep(0.5)


def monitor_history(options: argparse.Namespace) -> None:
    """Print the megabytes of superseded versions and tombstones on all running copies every 5 s, for --seconds."""
    deadline = time.monotonic() + options.seconds
    while time.monotonic() < deadline:
        store = request_json(options, "GET", "/_stats/store?level=cluster")["_all"]["total"]["store"]
        print(round(time.time() * 1000), store["retained_history_size_in_bytes"] // 1_000_000, sep=",", flush=True)
        time.sleep(5)


def summarize_values(values: list[float]) -> dict[str, float]:
    summary = {"median": statistics.median(values), "max": max(values), "sum": sum(values)}
    return {name: round(value, 1) for name, value in summary.items()}


def measure_usage(options: argparse.Namespace) -> None:
    """Report CPU use over --seconds, and open files, by role."""
    samples = []
    for delay in (0, options.seconds):
        time.sleep(delay)
        nodes = request_json(options, "GET", "/_nodes/stats/process")["nodes"].values()
        samples.append((time.monotonic(), {node["name"]: node["process"] for node in nodes}))
    (start, before), (end, after) = samples
    for role in ("controller", "data"):
        names = [node.name for node in list_nodes(options, role) if node.name in before and node.name in after]
        cpu_millis = [after[name]["cpu"]["total_in_millis"] - before[name]["cpu"]["total_in_millis"] for name in names]
        usage = {
            "nodes": len(names),
            "percent_of_core": summarize_values([millis / 10 / (end - start) for millis in cpu_millis]),
            "open_files": summarize_values([after[name]["open_file_descriptors"] for name in names]),
        }
        print(role, json.dumps(usage))


def summarize_recoveries(options: argparse.Namespace) -> None:
    """Sum the latest recoveries of the copies in the first rack, and of all other copies, and record their times."""
    columns = ("translog_ops_recovered", "ops_bytes", "bytes_recovered", "ops_rolled_back")
    header = ",".join(("target_node", "mode", "start_time_millis", "time", *columns))
    rows = request_json(options, "GET", f"/_cat/recovery?format=json&bytes=b&time=ms&h={header}")
    first_rack = {node.name for node in list_nodes(options) if node.rack == "rack-0"}
    for label, in_first_rack in (("rack-0", True), ("other racks", False)):
        selected = [row for row in rows if (row["target_node"] in first_rack) == in_first_rack]
        totals = {column: sum(int(row[column]) for row in selected) for column in columns}
        print(label, json.dumps(totals | {"modes": Counter(row["mode"] for row in selected)}))
    for node_name in first_rack:
        replays = [row for row in rows if row["target_node"] == node_name and row["start_time_millis"]]
        if spans := [(int(row["start_time_millis"]), int(row["time"])) for row in replays]:
            record_event(options, "catching-up", node_name, min(spans)[0])
            record_event(options, "in-sync", node_name, max(map(sum, spans)))
