"""Scenarios that compare the latency of bulks and searches before and during a disturbance."""

import csv
import dataclasses
import json
import shutil
import signal
import statistics
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from comparison.clusters import NODE_RANGE, Cluster, wait_until
from comparison.runs import Report, Run, measure_peak_rate, wait_for_report

STEADY_SECONDS = 15
SETTLING_SECONDS = 5
# Each of the first two nodes warms up for up to 30 s before the next may stop.
MIN_RESTART_SECONDS = 110
HEAVY_CLIENT_COUNT = 10


def summarize_log(log_file: Path, start_time: float, end_time: float) -> Report:
    """Return the latency of the requests that were due in the interval. Those to an unreachable node are only counted."""
    rows = [
        row
        for row in csv.DictReader(log_file.read_text().splitlines())
        if start_time <= int(row["epoch_millis"]) / 1e3 - int(row["latency_micros"]) / 1e6 < end_time
    ]
    latencies = [int(row["latency_micros"]) / 1e3 for row in rows if row["outcome"] != "unreachable"]
    if len(latencies) < 2:
        raise RuntimeError(f"{log_file} has {len(latencies)} requests between {start_time} and {end_time}")
    percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
    return {
        "p50": round(percentiles[49], 2),
        "p99": round(percentiles[98], 2),
        "max": round(max(latencies), 2),
        "count": len(latencies),
        "unreachable": len(rows) - len(latencies),
    }


def measure_disturbance(
    run: Run, options: str, disturb: Callable[[], None], prepare: Callable[[], None] = lambda: None
) -> Report:
    """Under load, call prepare, stay steady, and call disturb. The disturbed interval lasts for the duration of the run."""
    logs = {kind: run.timeline_file.with_suffix(f".{kind}.csv") for kind in ("bulk", "search")}
    bench = run.start_recorded_bench(
        f"--searches-per-second=20 --node-timeout=2 --duration={2 * STEADY_SECONDS + run.duration_seconds} "
        f"--request-log={logs['bulk']} --search-log={logs['search']} {options}",
        None,
        1,
    )
    load_end_time = time.time() + 2 * STEADY_SECONDS + run.duration_seconds - 1
    prepare()
    steady_time = time.time()
    time.sleep(STEADY_SECONDS)
    disturbance_time = time.time()
    disturb()
    disturbance_seconds = time.time() - disturbance_time
    if time.time() > load_end_time:
        raise RuntimeError(f"the disturbance outlasted the load; raise --duration={run.duration_seconds}")
    report = wait_for_report(bench)
    report.pop("cpu_micros_per_document", None)
    for kind, log_file in logs.items():
        report[f"steady_{kind}_ms"] = summarize_log(log_file, steady_time, disturbance_time)
        report[f"disturbed_{kind}_ms"] = summarize_log(log_file, disturbance_time, disturbance_time + run.duration_seconds)
    report["settled_search_ms"] = summarize_log(
        logs["search"], disturbance_time + SETTLING_SECONDS, disturbance_time + run.duration_seconds
    )
    return report | {"disturbance_seconds": round(disturbance_seconds, 1)}


def extend_for_restarts(run: Run) -> Run:
    return dataclasses.replace(run, duration_seconds=max(run.duration_seconds, MIN_RESTART_SECONDS))


def format_relative_load(run: Run, fraction_of_peak: float) -> str:
    return f"--rate={fraction_of_peak * measure_peak_rate(run)} --writers=128"


def start_node(cluster: Cluster, index: int) -> None:
    cluster.launch_node(index)
    cluster.wait_for_http(index)
    observer = (index + 1) % len(NODE_RANGE)
    wait_until(lambda: cluster.get_health(index)["number_of_data_nodes"] == len(NODE_RANGE), "the node to join")
    wait_until(lambda: cluster.get_health(observer)["status"] == "green", "green health")


def wait_until_safe_to_stop(cluster: Cluster, index: int) -> None:
    path = f"/_cluster/safe_to_stop?nodes=node-{index}"
    wait_until(lambda: cluster.get_json(index, path)["safe"], f"node-{index} to be safe to stop")


def stop_node(cluster: Cluster, index: int, stop_signal: signal.Signals) -> None:
    cluster.processes[index].send_signal(stop_signal)
    cluster.processes[index].wait()


def measure_rolling_restart(run: Run) -> Report:
    """At 60% of the peak, restart each node once that is safe, and wait for green."""

    def restart_nodes() -> None:
        for index in NODE_RANGE:
            wait_until_safe_to_stop(run.cluster, index)
            stop_node(run.cluster, index, signal.SIGTERM)
            start_node(run.cluster, index)

    return measure_disturbance(extend_for_restarts(run), format_relative_load(run, 0.6), restart_nodes)


def measure_disk_replacement(run: Run) -> Report:
    """With 5M documents stored and 30% of the peak, restart each node with an empty disk once that is safe, and wait for green."""

    def replace_disks() -> None:
        for index in NODE_RANGE:
            wait_until_safe_to_stop(run.cluster, index)
            stop_node(run.cluster, index, signal.SIGTERM)
            shutil.rmtree(run.cluster.directory / f"node-{index}")
            start_node(run.cluster, index)

    options = f"{format_relative_load(run, 0.3)} --preload=5000000"
    return measure_disturbance(extend_for_restarts(run), options, replace_disks)


def measure_rack_return(run: Run) -> Report:
    """At 60% of the peak, compare the absence of one node of three, which is the steady interval, with its return."""
    options = format_relative_load(run, 0.6)
    victim = (run.cluster.find_leader() + 1) % len(NODE_RANGE)
    return measure_disturbance(
        run, options, lambda: start_node(run.cluster, victim), lambda: stop_node(run.cluster, victim, signal.SIGKILL)
    )


def measure_mostly_paused_node(run: Run) -> Report:
    """At 30% of the peak, pause one node for 0.9 s of each second."""
    options = format_relative_load(run, 0.3)
    victim = run.cluster.processes[(run.cluster.find_leader() + 1) % len(NODE_RANGE)]

    def pause_repeatedly() -> None:
        for _ in range(run.duration_seconds):
            victim.send_signal(signal.SIGSTOP)
            time.sleep(0.9)
            victim.send_signal(signal.SIGCONT)
            time.sleep(0.1)

    return measure_disturbance(run, options, pause_repeatedly)


def measure_heavy_searches(run: Run) -> Report:
    """Time a small index, first alone and then beside ten clients that aggregate 3M documents of another."""
    wait_for_report(
        run.start_bench(
            "--index=large --shards=3 --preload=3000000 --rate=100 --warmup=0 --duration=1 --searches-per-second=0 --keep-indices"
        )
    )
    percentiles = {"latency": {"percentiles": {"field": "event.duration"}}}
    body = {"size": 0, "aggs": {"users": {"terms": {"field": "user.id", "size": 1000}, "aggs": percentiles}}}

    def search_until(client_index: int, end_time: float) -> None:
        url = f"{run.cluster.get_url(client_index % len(NODE_RANGE))}/large-0/_search?request_cache=false"
        request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
        while time.time() < end_time:
            urllib.request.urlopen(request, timeout=600).close()

    def run_clients() -> None:
        end_time = time.time() + run.duration_seconds
        with ThreadPoolExecutor(HEAVY_CLIENT_COUNT) as pool:
            list(pool.map(partial(search_until, end_time=end_time), range(HEAVY_CLIENT_COUNT)))

    return measure_disturbance(run, "--shared-cluster --shards=1 --rate=500 --bulk-size=10", run_clients)
