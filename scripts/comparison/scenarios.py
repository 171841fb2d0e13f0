"""The measurements. Each takes a started cluster and returns a report."""

import csv
import dataclasses
import re
import shlex
import signal
import statistics
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from comparison import copies, disturbances
from comparison.clusters import NODE_RANGE, Cluster, wait_until
from comparison.runs import Report, Run, measure_load, measure_peak_rate, wait_for_report

# One node's share of 1.5M writes/s on 400 nodes with 3 copies, and two minutes of that.
NODE_DOCUMENTS_PER_SECOND = 11_250
MISSED_OPERATION_COUNT = 1_350_000


def measure_user_load(options: str, run: Run) -> Report:
    """Run the same load on other indices first, because compilation takes minutes to settle at this rate."""
    if run.jit_warmup_seconds > 0:
        report = wait_for_report(run.start_bench(f"{options} --warmup=0 --duration={run.jit_warmup_seconds}"))
        if report.get("wrong_answers"):
            raise RuntimeError(f"wrong answers during the JIT warm-up: {report.get('wrong_answer_examples')}")
    return measure_load(options, run)


def measure_file_load(options: str, run: Run) -> Report:
    if run.document_file is None:
        raise RuntimeError("this scenario needs --documents")
    return measure_user_load(f"{options} --documents={shlex.quote(str(run.document_file))}", run)


def measure_idle(options: str, run: Run) -> Report:
    """Write for 10 s, leave the cluster idle during both warm-ups, and then read the CPU time of its nodes."""
    cluster = run.cluster
    report = measure_load(f"--rate={NODE_DOCUMENTS_PER_SECOND} {options} --warmup=0 --duration=10 --keep-indices", run)
    time.sleep(run.jit_warmup_seconds + run.warmup_seconds)
    start_cpu_seconds = sum(map(cluster.get_cpu_seconds, NODE_RANGE))
    time.sleep(run.duration_seconds)
    cpu_seconds = sum(map(cluster.get_cpu_seconds, NODE_RANGE)) - start_cpu_seconds
    return report | {"idle_cpu_percent": round(100 * cpu_seconds / len(NODE_RANGE) / run.duration_seconds, 2)}


def measure_relative_load(fraction_of_peak: float, writer_count: int, run: Run) -> Report:
    peak_rate = measure_peak_rate(run)
    report = measure_load(f"--rate={fraction_of_peak * peak_rate} --writers={writer_count}", run)
    logs = "".join(log_file.read_text() for log_file in run.cluster.directory.glob("*.log"))
    removals = re.findall(r"from the in-sync set|resigns term \d+ to \S+ \((?!handoff)|failing shard", logs)
    return report | {"peak_rate": peak_rate, "removed_copies": len(removals)}


def measure_beside_flood(flood_options: str, run: Run) -> Report:
    """Time 10 bulks per second on one index, first alone and then while closed-loop writers saturate another."""
    measure_peak_rate(run)
    quiet_options = "--shared-cluster --index=quiet --shards=3 --rate=10000 --searches-per-second=0 --warmup=5"
    alone = wait_for_report(run.start_bench(quiet_options))
    flood = run.start_bench(
        f"--shared-cluster --index=flood --warmup=0 --duration={run.duration_seconds + 12} {flood_options}"
    )
    report = measure_load(f"{quiet_options} --request-log={run.timeline_file.with_suffix('.bulk.csv')}", run)
    return report | {
        "alone_latency_ms": alone["latency_ms"],
        "flood_documents_per_second": wait_for_report(flood)["documents_per_second"],
    }


def measure_stall(inject_fault: Callable[[int], None], victim_is_leader: bool, run: Run) -> Report:
    """Inject a fault into one node at 70% of the peak rate. Clients call the other two, and the slowest bulk is the stall."""
    peak_rate = measure_peak_rate(run)
    victim = (run.cluster.find_leader() + (0 if victim_is_leader else 1)) % 3
    bench = run.start_recorded_bench(f"--rate={0.7 * peak_rate} --writers=128 --warmup=3 --duration=15", victim, 5)
    fault_time = time.time()
    inject_fault(victim)
    report = wait_for_report(bench)
    return report | {"peak_rate": peak_rate, "stall_ms": report["latency_ms"]["max"], "events": {"fault": fault_time}}


def measure_signal(fault: signal.Signals, victim_is_leader: bool, run: Run) -> Report:
    return measure_stall(lambda victim: run.cluster.processes[victim].send_signal(fault), victim_is_leader, run)


def measure_slow_disk(victim_is_leader: bool, run: Run) -> Report:
    """Restart the nodes with slow_fsync.c preloaded, then activate it on one of them."""
    cluster = run.cluster
    library = cluster.directory / "slow_fsync.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_fsync.c")], check=True)
    cluster.kill_nodes()
    cluster.environment["LD_PRELOAD"] = str(library)
    cluster.start_nodes()

    def delay_fsyncs(victim: int) -> None:
        marker = cluster.directory / f"node-{victim}" / "slow-disk"
        marker.touch()
        time.sleep(10)
        # The final flush would take minutes on the slow disk.
        marker.unlink()

    report = measure_stall(delay_fsyncs, victim_is_leader, run)
    return report | {
        "seconds_above_250_ms": sum(
            float(row["p99_ms"]) > 250 or row["documents"] == "0" for row in run.read_timeline()[:-1]
        )
    }


def find_slowest_bulks(request_log: Path, events: dict[str, float]) -> Report:
    """A p99 of a few dozen bulks is their maximum, so the reference is the median maximum of equally long steady intervals."""
    bulks = [
        (int(row["epoch_millis"]) / 1000, int(row["latency_micros"]) / 1000)
        for row in csv.DictReader(request_log.read_text().splitlines())
    ]

    def find_maximum(start_time: float, seconds: float) -> float:
        return max((millis for end_time, millis in bulks if 0 <= end_time - start_time < seconds), default=0)

    steady_seconds = events["kill"] - bulks[0][0]
    catch_up_seconds = events["in_sync"] + 1 - events["join"]
    interval_seconds = min(steady_seconds, catch_up_seconds)
    return {
        "steady_max_ms": statistics.median_low(
            find_maximum(bulks[0][0] + index * interval_seconds, interval_seconds)
            for index in range(int(steady_seconds / interval_seconds))
        ),
        "catch_up_max_ms": find_maximum(events["join"], catch_up_seconds),
        "backlog_indexing_max_ms": find_maximum(events["in_sync"], events["search_ready"] + 1 - events["in_sync"]),
    }


def measure_catch_up(run: Run) -> Report:
    """Kill a node until it has missed MISSED_OPERATION_COUNT operations, and restart it while ingest continues."""
    cluster = run.cluster
    leader = cluster.find_leader()
    victim = (leader + 1) % 3
    duration_seconds = 10 + MISSED_OPERATION_COUNT // NODE_DOCUMENTS_PER_SECOND + 2 * run.duration_seconds
    request_log = run.timeline_file.with_suffix(".requests.csv")
    bench = run.start_recorded_bench(
        f"--rate={NODE_DOCUMENTS_PER_SECOND} --shards=45 --duration={duration_seconds} --request-log={request_log}",
        victim,
        10,
    )
    kill_time, kill_row = time.time(), len(run.read_timeline())
    cluster.processes[victim].kill()
    cluster.processes[victim].wait()
    wait_until(
        lambda: sum(int(row["documents"]) for row in run.read_timeline()[kill_row:]) >= MISSED_OPERATION_COUNT,
        "the missed operations",
    )

    launch_time = time.time()
    cluster.launch_node(victim)
    wait_until(lambda: cluster.get_health(leader)["number_of_data_nodes"] == 3, "the node to join")
    join_time = time.time()
    wait_until(lambda: cluster.get_health(leader)["status"] == "green", "green health")
    green_time = time.time()
    count_path = f"/bench-*/_count?q=message:failed&preference=_only_nodes:node-{victim}"
    wait_until(lambda: cluster.get_json(victim, count_path)["count"], "a search on the restarted node")
    search_time = time.time()
    recoveries = [
        row
        for row in cluster.get_json(leader, "/_cat/recovery?format=json&bytes=b")
        if row["target_node"] == f"node-{victim}"
    ]

    report = wait_for_report(bench)
    report.pop("cpu_micros_per_document", None)
    events = {
        "kill": kill_time,
        "launch": launch_time,
        "join": join_time,
        "in_sync": green_time,
        "search_ready": search_time,
    }
    report |= find_slowest_bulks(request_log, events)
    return report | {
        "join_to_in_sync_seconds": round(green_time - join_time, 2),
        "join_to_search_ready_seconds": round(search_time - join_time, 2),
        "operations_replayed": sum(int(row["translog_ops_recovered"]) for row in recoveries),
        "file_bytes": sum(int(row["bytes_recovered"]) for row in recoveries),
        "steady_p99_ms": round(statistics.mean(run.get_p99_values(0, kill_time)), 2),
        "catch_up_p99_ms": round(statistics.mean(run.get_p99_values(join_time, green_time + 1)), 2),
        "backlog_indexing_p99_ms": round(statistics.mean(run.get_p99_values(green_time, search_time + 1)), 2),
        "events": events,
    }


def measure_restart(run: Run) -> Report:
    """Read the resident memory of an idle node, then time its restart."""
    cluster = run.cluster
    time.sleep(10)
    resident_mebibytes = statistics.median(cluster.get_resident_mebibytes(index) for index in NODE_RANGE)
    cluster.processes[0].terminate()
    cluster.processes[0].wait()
    launch_time = time.monotonic()
    cluster.launch_node(0)
    cluster.wait_for_http(0)
    return {"start_seconds": round(time.monotonic() - launch_time, 2), "idle_resident_mib": resident_mebibytes}


def time_crash_recovery(cluster: Cluster, victim: int) -> float:
    """Kill victim for 5 s, and return the seconds from its launch until every copy is in sync."""
    cluster.processes[victim].kill()
    time.sleep(5)
    launch_time = time.monotonic()
    cluster.launch_node(victim)
    wait_until(lambda: cluster.get_health((victim + 1) % 3)["status"] == "green", "green health")
    return round(time.monotonic() - launch_time, 2)


def measure_soak(run: Run) -> Report:
    """For 30 durations, fill one shard at 12,000 documents/s and overwrite another. Crash a node early and late."""
    cluster = run.cluster
    options = f"--shards=1 --shared-cluster --warmup=0 --duration={30 * run.duration_seconds}"
    ingest = run.start_recorded_bench(f"{options} --rate=12000 --index=appended", 2, 1)
    overwrite = run.start_bench(f"{options} --rate=3000 --index=overwritten --workload=overwrite --keys=100000", 2)
    start_time = time.monotonic()
    samples, recovery_seconds = [], []
    for period in range(1, 30):
        readings = [cluster.get_metrics(0)]
        while time.monotonic() < start_time + period * run.duration_seconds:
            time.sleep(1)
            readings.append(cluster.get_metrics(0))
        samples.append(
            {
                "min_heap_mib": round(min(reading["heap_used_bytes"] for reading in readings) / 2**20),
                "max_backlog": round(max(reading["indexing_backlog_operations"] for reading in readings)),
                "max_history_mib": round(max(reading["retained_history_bytes"] for reading in readings) / 2**20),
            }
        )
        if period in (1, 29):
            recovery_seconds.append(time_crash_recovery(cluster, 2))
    return wait_for_report(ingest) | {
        "overwrite": wait_for_report(overwrite),
        "samples": samples,
        "small_shard_recovery_seconds": recovery_seconds[0],
        "large_shard_recovery_seconds": recovery_seconds[1],
    }


@dataclasses.dataclass(frozen=True)
class Scenario:
    measure: Callable[[Run], Report]
    # Dotted paths into the report.
    metrics: tuple[str, ...]
    heap: str | None = None
    processor_count: int | None = None
    seqstore_only: bool = False


def define_load(options: str, *metrics: str) -> Scenario:
    return Scenario(partial(measure_load, options), metrics or ("cpu_micros_per_document",))


def define_user_load(
    options: str, rate: int = NODE_DOCUMENTS_PER_SECOND, measure: Callable[[str, Run], Report] = measure_user_load
) -> Scenario:
    metrics = ("cpu_micros_per_document", "latency_ms.p99", "disk_bytes_per_document")
    return Scenario(partial(measure, f"--rate={rate} {options}"), metrics, heap="4g", processor_count=2)


def define_idle(options: str) -> Scenario:
    return Scenario(partial(measure_idle, options), ("idle_cpu_percent",), heap="4g", processor_count=2)


SEARCH_METRICS = [
    f"search_{kind}_ms.{percentile}"
    for kind in ("rare_term", "common_term", "phrase", "newest_500", "histogram", "terms")
    for percentile in ("p50", "p99")
]
FLOOD_METRICS = (
    "alone_latency_ms.p50",
    "alone_latency_ms.p99",
    "latency_ms.p50",
    "latency_ms.p99",
    "flood_documents_per_second",
)
DISTURBANCE_METRICS = tuple(
    f"{phase}_{kind}_ms.{percentile}"
    for kind in ("bulk", "search")
    for phase in ("steady", "disturbed")
    for percentile in ("p50", "p99")
)
RESTART_METRICS = (*DISTURBANCE_METRICS, "disturbance_seconds")
DENSE_OPTIONS = "--shards=45 --searches-per-second=10"
DENSE_RATE = 10 * NODE_DOCUMENTS_PER_SECOND
STALL_METRICS = ("stall_ms", "failed_documents")

SCENARIOS: dict[str, Scenario] = {
    "dense": define_user_load(DENSE_OPTIONS, DENSE_RATE),
    "dense-bulk-100": define_user_load(f"{DENSE_OPTIONS} --bulk-size=100", DENSE_RATE),
    "dense-client-ids": define_user_load(f"{DENSE_OPTIONS} --client-ids", 75_000),
    "dense-mixed": define_user_load(f"{DENSE_OPTIONS} --shape=mixed --bulk-size=400 --bulk-size-sigma=1.3", 75_000),
    "dense-file": define_user_load(f"{DENSE_OPTIONS} --mapping=dynamic", 45_000, measure_file_load),
    "500-indices": define_user_load("--indices=500 --shards=1 --index-per-document --searches-per-second=0"),
    "steady": define_user_load("--shards=45"),
    "dashboards": define_user_load("--shards=45 --bulk-size=100 --searches-per-second=10"),
    "tenants": define_user_load("--indices=15 --shards=3 --bulk-size=100 --mapping=dynamic --searches-per-second=10"),
    "scattered-ids": define_user_load("--shards=45 --client-ids --bulk-size=200"),
    "idle-45-copies": define_idle("--shards=45"),
    "idle-1000-copies": define_idle("--indices=20 --shards=50"),
    "reference": define_load("", "cpu_micros_per_document", "documents_per_second", "disk_bytes_per_document"),
    "45-copies": define_load("--shards=45"),
    "one-shard": define_load("--shards=1 --writers=64", "cpu_micros_per_document", "documents_per_second"),
    **{
        f"one-shard-{count}-writers": define_load(f"--shards=1 --writers={count}", "documents_per_second")
        for count in (1, 4, 16)
    },
    "many-indices": define_load("--indices=30 --shards=2"),
    "dynamic-mapping": define_load("--mapping=dynamic"),
    "client-ids": define_load("--client-ids"),
    "not-indexed": define_load("--mapping=disabled"),
    "small": define_load("--shape=small"),
    "large": define_load("--shape=large --bulk-size=100"),
    "wide": define_load("--shape=wide"),
    "nested": define_load("--shape=nested"),
    "unicode": define_load("--shape=unicode"),
    "gzip": define_load("--gzip"),
    "bulk-1": define_load("--bulk-size=1 --writers=64"),
    "bulk-10": define_load("--bulk-size=10 --writers=64"),
    "bulk-100": define_load("--bulk-size=100 --writers=64"),
    "bulk-10000": define_load("--bulk-size=10000"),
    "overwrite": define_load("--workload=overwrite --shards=1 --writers=64 --bulk-size=300", "documents_per_second"),
    "put": define_load("--workload=put --writers=64", "documents_per_second"),
    "update": define_load("--workload=update --writers=64 --keys=300000", "documents_per_second"),
    "update-and-get": define_load(
        "--workload=update --get-percent=90 --writers=64 --keys=300000", "documents_per_second"
    ),
    "mget": define_load("--workload=get --ids-per-get=100 --keys=300000", "documents_per_second"),
    "get-uniform": define_load("--workload=get --uniform-keys --writers=64 --keys=2000000", "documents_per_second"),
    "get": define_load("--workload=get --writers=64 --keys=300000", "documents_per_second"),
    "fixed-rate": define_load("--rate=14000 --searches-per-second=24", "latency_ms.p99"),
    "search": define_load("--preload=5000000 --rate=10000 --searches-per-second=60", *SEARCH_METRICS),
    "70-percent": Scenario(partial(measure_relative_load, 0.7, 128), ("latency_ms.p99",)),
    "overload": Scenario(
        partial(measure_relative_load, 5, 2000),
        ("documents_per_second", "peak_rate", "failed_documents", "removed_copies"),
    ),
    "beside-flood": Scenario(partial(measure_beside_flood, "--writers=64"), FLOOD_METRICS),
    "beside-large-flood": Scenario(partial(measure_beside_flood, "--writers=160"), FLOOD_METRICS),
    "beside-unindexed-flood": Scenario(partial(measure_beside_flood, "--writers=256 --mapping=disabled"), FLOOD_METRICS),
    "beside-heavy-searches": Scenario(disturbances.measure_heavy_searches, DISTURBANCE_METRICS),
    "rolling-restart": Scenario(disturbances.measure_rolling_restart, RESTART_METRICS, seqstore_only=True),
    "disk-replacement": Scenario(disturbances.measure_disk_replacement, RESTART_METRICS, seqstore_only=True),
    "rack-return": Scenario(disturbances.measure_rack_return, DISTURBANCE_METRICS, seqstore_only=True),
    "mostly-paused": Scenario(
        disturbances.measure_mostly_paused_node, (*DISTURBANCE_METRICS, "settled_search_ms.p50"), seqstore_only=True
    ),
    "new-copy": Scenario(
        copies.measure_new_copy, ("in_sync_seconds", "searchable_seconds", "cpu_seconds"), seqstore_only=True
    ),
    "450-copies-return": Scenario(copies.measure_many_copies, ("in_sync_seconds",), seqstore_only=True),
    "one-shard-searches": Scenario(copies.measure_one_shard_searches, ("searches_per_second",), seqstore_only=True),
    "sigterm": Scenario(partial(measure_signal, signal.SIGTERM, False), STALL_METRICS),
    "sigterm-leader": Scenario(partial(measure_signal, signal.SIGTERM, True), STALL_METRICS),
    "kill": Scenario(partial(measure_signal, signal.SIGKILL, False), STALL_METRICS),
    "kill-leader": Scenario(partial(measure_signal, signal.SIGKILL, True), STALL_METRICS),
    "pause": Scenario(partial(measure_signal, signal.SIGSTOP, False), STALL_METRICS),
    "pause-leader": Scenario(partial(measure_signal, signal.SIGSTOP, True), STALL_METRICS),
    "slow-disk": Scenario(partial(measure_slow_disk, False), (*STALL_METRICS, "seconds_above_250_ms")),
    "slow-disk-leader": Scenario(partial(measure_slow_disk, True), (*STALL_METRICS, "seconds_above_250_ms")),
    "catch-up": Scenario(
        measure_catch_up,
        (
            "join_to_in_sync_seconds",
            "join_to_search_ready_seconds",
            "file_bytes",
            "steady_p99_ms",
            "catch_up_p99_ms",
            "backlog_indexing_p99_ms",
            "steady_max_ms",
            "catch_up_max_ms",
            "backlog_indexing_max_ms",
        ),
    ),
    "soak": Scenario(
        measure_soak,
        ("documents_per_second", "small_shard_recovery_seconds", "large_shard_recovery_seconds"),
        heap="1g",
        seqstore_only=True,
    ),
    # A small heap, because OpenSearch makes its whole heap resident.
    "restart": Scenario(measure_restart, ("start_seconds", "idle_resident_mib"), heap="512m"),
}
