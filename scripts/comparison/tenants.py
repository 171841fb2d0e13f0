"""A cluster with room for many data streams, and a client for it."""

import argparse
import contextlib
import http.client
import json
import math
import os
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from comparison.clusters import NODE_RANGE, Cluster, Resources, SeqstoreCluster, wait_until

# Less than a node's limit, as the balance is not exact.
COPIES_PER_NODE = 4_800
RELEASE_COPIES_PER_NODE = 1_000
MAX_NODE_COUNT = 20


class LargeCluster(SeqstoreCluster):
    """Nodes of this checkout, or of the release that the resources name."""

    def get_launcher(self) -> Path:
        release_directory = self.resources.release_directory
        return release_directory / "bin" / "seqstore" if release_directory else super().get_launcher()

    def get_transport_port(self, index: int) -> int:
        return self.resources.base_port + MAX_NODE_COUNT + 2 * index


class Client:
    """Keeps one connection per thread, spread over the nodes."""

    def __init__(self, cluster: Cluster, connection_count: int) -> None:
        self.cluster = cluster
        self.executor = ThreadPoolExecutor(connection_count)
        self.connections: dict[int, http.client.HTTPConnection] = {}

    def send_request(self, method: str, path: str, body: Any = None) -> Any:
        thread_id = threading.get_ident()
        if thread_id not in self.connections:
            node_index = len(self.connections) % len(self.cluster.processes)
            address = self.cluster.get_url(node_index).removeprefix("http://")
            self.connections[thread_id] = http.client.HTTPConnection(address, timeout=120)
        connection = self.connections[thread_id]
        text_body = body if isinstance(body, str | None) else json.dumps(body)
        connection.request(method, path, text_body, {"Content-Type": "application/json"})
        response = connection.getresponse()
        text = response.read()
        if response.status != 200:
            raise SystemExit(f"{method} {path} gave status {response.status}: {text[:500]!r}")
        return json.loads(text)

    def measure_requests(self, method: str, paths: Iterable[str]) -> dict[str, float]:
        start_seconds, start_cpu_seconds = time.monotonic(), self.get_cpu_seconds()
        request_count = len(list(self.executor.map(lambda path: self.send_request(method, path), paths)))
        return {
            "per_second": round(request_count / (time.monotonic() - start_seconds)),
            "node_cpu_ms_each": round(1000 * (self.get_cpu_seconds() - start_cpu_seconds) / max(1, request_count), 1),
        }

    def get_cpu_seconds(self) -> float:
        return sum(map(self.cluster.get_cpu_seconds, self.cluster.processes))


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--streams", type=int, nargs="+", default=[2_000, 20_000], help="in increasing order")
    parser.add_argument("--heap", default="1g")
    parser.add_argument("--release-directory", type=Path, help="measure this checkout of release 0.3.0 instead")
    parser.add_argument("--base-port", type=int, default=9400, help=f"first of {3 * MAX_NODE_COUNT} ports")


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace, copy_count: int) -> Iterator[Cluster]:
    """Start as many nodes as copy_count needs, on the cores of this process. Data goes to TMPDIR."""
    release_directory = arguments.release_directory and arguments.release_directory.resolve()
    copies_per_node = RELEASE_COPIES_PER_NODE if release_directory else COPIES_PER_NODE
    node_count = max(len(NODE_RANGE), math.ceil(copy_count / copies_per_node))
    if node_count > MAX_NODE_COUNT:
        raise SystemExit(f"{copy_count} copies need {node_count} nodes, but the ports allow {MAX_NODE_COUNT}")
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    resources = Resources([cpus] * node_count, cpus, arguments.heap, arguments.base_port, None, release_directory, None)
    with tempfile.TemporaryDirectory(prefix="seqstore-tenants-") as directory:
        cluster = LargeCluster(resources, Path(directory))
        try:
            cluster.start_nodes()
            for index in range(len(NODE_RANGE), node_count):
                cluster.launch_node(index)
            wait_until(lambda: cluster.get_health(0)["number_of_data_nodes"] == node_count, f"{node_count} nodes")
            yield cluster
        finally:
            cluster.kill_nodes()
