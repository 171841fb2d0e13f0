"""Three-node clusters of seqstore and OpenSearch on loopback, behind one interface."""

import abc
import dataclasses
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

SEQSTORE = Path(__file__).resolve().parents[2] / "bin" / "seqstore"
NODE_RANGE = range(3)


@dataclasses.dataclass(frozen=True)
class Resources:
    """What each system is given."""

    node_cpus: list[str]
    client_cpus: str
    heap: str
    base_port: int
    opensearch_prefix: Path | None
    release_directory: Path | None
    processor_count: int | None


def wait_until(condition: Callable[[], Any], description: str, timeout_seconds: float = 600) -> None:
    """Poll condition until it is true. A connection or HTTP error counts as false."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.03)
    raise TimeoutError(f"waited {timeout_seconds} s for {description}")


class Cluster(abc.ABC):
    bench_options: list[str] = []

    def __init__(self, resources: Resources, directory: Path) -> None:
        self.resources = resources
        self.directory = directory
        self.environment = dict(os.environ)
        self.extra_settings: dict[str, str] = {}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    @abc.abstractmethod
    def prepare_node(self, index: int, node_directory: Path) -> list[str]:
        """Write the node's files and return its command line."""

    def get_url(self, index: int) -> str:
        return f"http://127.0.0.1:{self.resources.base_port + index}"

    def get_transport_port(self, index: int) -> int:
        return self.resources.base_port + 10 + 2 * index

    def get_common_settings(self, index: int) -> dict[str, Any]:
        processor_count = self.resources.processor_count
        return self.extra_settings | ({"node.processors": processor_count} if processor_count else {}) | {
            "node.name": f"node-{index}",
            "network.host": "127.0.0.1",
            "http.port": self.resources.base_port + index,
            "transport.port": self.get_transport_port(index),
        }

    def get_json(self, index: int, path: str) -> Any:
        with urllib.request.urlopen(self.get_url(index) + path, timeout=60) as response:
            return json.load(response)

    def get_health(self, index: int) -> Any:
        return self.get_json(index, "/_cluster/health")

    def get_metrics(self, index: int) -> dict[str, float]:
        with urllib.request.urlopen(self.get_url(index) + "/metrics", timeout=60) as response:
            return {
                name: float(value)
                for name, value in re.findall(r"^seqstore_(\w+) (\S+)", response.read().decode(), re.MULTILINE)
            }

    def find_leader(self) -> int:
        return int(self.get_json(0, "/_cat/master?format=json")[0]["node"].removeprefix("node-"))

    def get_resident_mebibytes(self, index: int) -> int:
        status = Path(f"/proc/{self.processes[index].pid}/status").read_text()
        return int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) // 1024

    def get_cpu_seconds(self, index: int) -> float:
        fields = Path(f"/proc/{self.processes[index].pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def launch_node(self, index: int) -> None:
        node_directory = self.directory / f"node-{index}"
        node_directory.mkdir(exist_ok=True)
        command = ["taskset", "--cpu-list", self.resources.node_cpus[index], *self.prepare_node(index, node_directory)]
        with open(self.directory / f"node-{index}.log", "ab") as log:
            self.processes[index] = subprocess.Popen(
                command, cwd=node_directory, env=self.environment, stdout=log, stderr=log
            )

    def wait_for_http(self, index: int) -> None:
        process = self.processes[index]
        wait_until(lambda: process.poll() is not None or self.get_json(index, "/"), f"HTTP on node-{index}")
        if process.poll() is not None:
            raise RuntimeError(f"node-{index} exited: {(self.directory / f'node-{index}.log').read_text()[-2000:]}")

    def start_nodes(self) -> None:
        for index in NODE_RANGE:
            self.launch_node(index)
        for index in NODE_RANGE:
            self.wait_for_http(index)
        wait_until(lambda: all(self.get_health(index)["number_of_data_nodes"] == 3 for index in NODE_RANGE), "3 nodes")

    def kill_nodes(self) -> None:
        for process in self.processes.values():
            process.send_signal(signal.SIGKILL)
        for process in self.processes.values():
            process.wait()


class SeqstoreCluster(Cluster):
    def get_launcher(self) -> Path:
        return SEQSTORE

    def prepare_node(self, index: int, node_directory: Path) -> list[str]:
        controllers = ",".join(f"node-{peer}@127.0.0.1:{self.get_transport_port(peer)}" for peer in NODE_RANGE)
        settings = self.get_common_settings(index) | {
            "node.rack": f"rack-{index}",
            "node.host_id": f"host-{index}",
            "cluster.controllers": controllers,
            "path.runtime": node_directory / "runtime",
        }
        if index not in NODE_RANGE:
            settings["node.roles"] = "data"
        java_options = f"SEQSTORE_JAVA_OPTS=-Xmx{self.resources.heap} {os.environ.get('SERVER_JAVA_OPTS', '')}"
        return [
            "env",
            java_options,
            str(self.get_launcher()),
            "server",
            *(f"--setting={key}={value}" for key, value in settings.items()),
        ]


class ReleaseCluster(SeqstoreCluster):
    """The servers of an earlier release. The load generator is that of this checkout."""

    def get_launcher(self) -> Path:
        assert self.resources.release_directory is not None
        return self.resources.release_directory / "bin" / "seqstore"


class OpenSearchCluster(Cluster):
    # OpenSearch promises no bound on staleness. The delay keeps it from reallocating during the catch-up scenario.
    bench_options = ["--allow-stale-searches", "--index-setting=index.unassigned.node_left.delayed_timeout=10m"]
    node_settings: dict[str, str] = {}

    def prepare_node(self, index: int, node_directory: Path) -> list[str]:
        prefix = self.resources.opensearch_prefix
        if prefix is None:
            raise SystemExit("--opensearch-prefix is required to run OpenSearch")
        if not (node_directory / "bin").exists():
            shutil.copytree(prefix / "libexec" / "opensearch", node_directory, dirs_exist_ok=True)
            (node_directory / "plugins").mkdir(exist_ok=True)
        settings = (
            self.get_common_settings(index)
            | self.node_settings
            | {
                "discovery.seed_hosts": ",".join(f"127.0.0.1:{self.get_transport_port(peer)}" for peer in NODE_RANGE),
                "cluster.initial_cluster_manager_nodes": ",".join(f"node-{peer}" for peer in NODE_RANGE),
                "cluster.routing.allocation.disk.threshold_enabled": "false",
            }
        )
        command = [
            "env",
            f"OPENSEARCH_HOME={node_directory}",
            f"OPENSEARCH_JAVA_HOME={prefix}/lib/jvm",
            f"OPENSEARCH_JAVA_OPTS=-Xms{self.resources.heap} -Xmx{self.resources.heap}",
            "bin/opensearch",
            *(f"-E{key}={value}" for key, value in settings.items()),
        ]
        if os.geteuid() != 0:
            return command
        # OpenSearch refuses to run as root.
        subprocess.run(["chown", "-R", "daemon:", node_directory], check=True)
        return ["setpriv", "--reuid=daemon", "--regid=daemon", "--clear-groups", *command]


class TunedOpenSearchCluster(OpenSearchCluster):
    bench_options = [
        *OpenSearchCluster.bench_options,
        "--routing-per-bulk",
        "--filter-response",
        "--index-setting=index.replication.type=SEGMENT",
        "--index-setting=index.append_only.enabled=true",
        "--index-setting=index.translog.flush_threshold_size=4gb",
    ]
    node_settings = {"indices.memory.index_buffer_size": "30%", "indices.replication.max_bytes_per_sec": "2gb"}


SYSTEMS: dict[str, type[Cluster]] = {
    "seqstore": SeqstoreCluster,
    "release": ReleaseCluster,
    "opensearch": OpenSearchCluster,
    "opensearch-tuned": TunedOpenSearchCluster,
}
