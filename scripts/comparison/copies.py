"""Scenarios that measure how soon a copy serves, and what the copies of one shard serve together."""

import json
import shutil
import signal
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from comparison.clusters import NODE_RANGE, wait_until
from comparison.disturbances import stop_node
from comparison.runs import Report, Run, wait_for_report

SEARCH_CLIENT_COUNT = 40
ABSENCE_SECONDS = 30


def load_shard(run: Run, document_count: int) -> None:
    """Create the index large-0 with one shard."""
    options = f"--index=large --shards=1 --preload={document_count} --rate=100 --warmup=0 --duration=1 --keep-indices"
    wait_for_report(run.start_bench(f"{options} --searches-per-second=0"))


def measure_new_copy(run: Run) -> Report:
    """Restart a node with an empty disk, and time the first search of its copy of 20M documents, which are 10 GB of JSON."""
    cluster = run.cluster
    load_shard(run, 20_000_000)
    count_path = "/large-0/_count?q=message:failed"
    expected_count = cluster.get_json(0, count_path)["count"]
    leader = cluster.find_leader()
    victim = (leader + 1) % len(NODE_RANGE)
    stop_node(cluster, victim, signal.SIGTERM)
    shutil.rmtree(cluster.directory / f"node-{victim}")
    cluster.launch_node(victim)
    cluster.wait_for_http(victim)
    start_time = time.monotonic()
    start_cpu_seconds = sum(map(cluster.get_cpu_seconds, NODE_RANGE))
    wait_until(lambda: cluster.get_health(leader)["status"] == "green", "green health")
    in_sync_seconds = time.monotonic() - start_time
    count_path += f"&preference=_only_nodes:node-{victim}"
    wait_until(lambda: cluster.get_json(leader, count_path)["count"] == expected_count, "a search of the new copy")
    return {
        "in_sync_seconds": round(in_sync_seconds, 2),
        "searchable_seconds": round(time.monotonic() - start_time, 2),
        "cpu_seconds": round(sum(map(cluster.get_cpu_seconds, NODE_RANGE)) - start_cpu_seconds, 2),
    }


def measure_many_copies(run: Run) -> Report:
    """With 450 copies per node and 45,000 documents/s, kill a node for 30 s, and time its catch-up."""
    cluster = run.cluster
    leader = cluster.find_leader()
    victim = (leader + 1) % len(NODE_RANGE)
    bench = run.start_recorded_bench(f"--rate=45000 --shards=450 --duration={2 * ABSENCE_SECONDS + 5}", victim, 5)
    stop_node(cluster, victim, signal.SIGKILL)
    time.sleep(ABSENCE_SECONDS)
    cluster.launch_node(victim)
    cluster.wait_for_http(victim)
    start_time = time.monotonic()
    wait_until(lambda: cluster.get_health(leader)["status"] == "green", "green health")
    in_sync_seconds = time.monotonic() - start_time
    report = wait_for_report(bench)
    report.pop("cpu_micros_per_document", None)
    return report | {"in_sync_seconds": round(in_sync_seconds, 2)}


def measure_one_shard_searches(run: Run) -> Report:
    """Run 40 closed-loop clients on a histogram of one shard with three copies and 2M documents."""
    load_shard(run, 2_000_000)
    histogram = {"date_histogram": {"field": "@timestamp", "fixed_interval": "1m"}}
    body = {"size": 0, "aggs": {"time": histogram | {"aggs": {"bytes": {"avg": {"field": "http.bytes"}}}}}}
    start_time = time.monotonic() + run.warmup_seconds
    end_time = start_time + run.duration_seconds

    def count_searches(client_index: int) -> int:
        url = f"{run.cluster.get_url(client_index % len(NODE_RANGE))}/large-0/_search?request_cache=false"
        request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
        search_count = 0
        while time.monotonic() < end_time:
            with urllib.request.urlopen(request, timeout=60) as response:
                response.read()
            search_count += start_time <= time.monotonic() < end_time
        return search_count

    with ThreadPoolExecutor(SEARCH_CLIENT_COUNT) as pool:
        search_count = sum(pool.map(count_searches, range(SEARCH_CLIENT_COUNT)))
    return {"searches_per_second": round(search_count / run.duration_seconds, 1)}
