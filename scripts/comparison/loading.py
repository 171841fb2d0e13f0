"""Loads a file of documents into a fresh cluster, for the scripts that measure stored data."""

import argparse
import codecs
import contextlib
import itertools
import json
import os
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from comparison.clusters import NODE_RANGE, Cluster, ReleaseCluster, Resources, SeqstoreCluster, wait_until

BULK_SIZE = 1000


def send_request(cluster: Cluster, method: str, path: str, data: bytes | None = None) -> Any:
    request = urllib.request.Request(cluster.get_url(0) + path, data, {"Content-Type": "application/json"}, method=method)
    with urllib.request.urlopen(request, timeout=600) as response:
        return json.load(response)


def is_idle(cluster: Cluster) -> bool:
    nodes = [node["indices"] for node in cluster.get_json(0, "/_nodes/stats")["nodes"].values()]
    return not any(node["indexing"]["backlog_operations"] or node["merges"]["current"] for node in nodes)


def get_cpu_nanoseconds(cluster: Cluster) -> dict[Path, int]:
    nanoseconds = {}
    for process in cluster.processes.values():
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            try:
                if "Compiler" not in (thread / "comm").read_text():
                    nanoseconds[thread] = int((thread / "schedstat").read_text().split()[0])
            except (FileNotFoundError, ProcessLookupError):
                pass  # The thread has ended.
    return nanoseconds


def read_documents(path: Path) -> Iterator[bytes]:
    with open(path, "rb") as file:
        yield from filter(None, (line.removeprefix(codecs.BOM_UTF8).strip() for line in file))


def create_parser(description: str, shard_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("file", type=Path, help="one JSON document per line")
    parser.add_argument("--mapping", type=Path, help="a JSON file; the default is no mapping")
    parser.add_argument("--shards", type=int, default=shard_count)
    parser.add_argument("--release-directory", type=Path, help="measure this checkout of an earlier release instead")
    parser.add_argument("--base-port", type=int, default=9400, help="first of 16 ports")
    return parser


@contextlib.contextmanager
def start_loaded_cluster(arguments: argparse.Namespace, replica_count: int) -> Iterator[Cluster]:
    """Yield a cluster whose index "logs" has the documents, once indexing and merging are idle."""
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    release_directory = arguments.release_directory and arguments.release_directory.resolve()
    resources = Resources([cpus] * len(NODE_RANGE), cpus, "4g", arguments.base_port, None, release_directory, None)
    with tempfile.TemporaryDirectory(prefix="seqstore-data-") as directory:
        cluster = (ReleaseCluster if release_directory else SeqstoreCluster)(resources, Path(directory))
        try:
            cluster.start_nodes()
            load_documents(cluster, "logs", read_documents(arguments.file), arguments, replica_count)
            yield cluster
        finally:
            cluster.kill_nodes()


def load_documents(
    cluster: Cluster, index: str, documents: Iterator[bytes], arguments: argparse.Namespace, replica_count: int
) -> None:
    mapping = json.loads(arguments.mapping.read_bytes()) if arguments.mapping else {}
    settings = {"number_of_shards": arguments.shards, "number_of_replicas": replica_count}
    send_request(cluster, "PUT", f"/{index}", json.dumps({"settings": settings, "mappings": mapping}).encode())
    while lines := list(itertools.islice(documents, BULK_SIZE)):
        bulk = b"".join(b'{"create":{}}\n' + line + b"\n" for line in lines)
        if send_request(cluster, "POST", f"/{index}/_bulk?filter_path=errors", bulk)["errors"]:
            raise SystemExit(f"{arguments.file} has a line that is not a JSON object")
    # A flush indexes the last documents and starts a merge, and the next one deletes the files that they replace.
    for _ in range(3):
        send_request(cluster, "POST", f"/{index}/_flush")
        time.sleep(2)
        wait_until(lambda: is_idle(cluster), "idle nodes")
