"""Derives node names, racks and ports from lists of hosts, and starts and stops the nodes of one host."""

import argparse
import os
import signal
import socket
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    host: str
    host_id: str
    rack: str
    http_port: int

    @property
    def transport_port(self) -> int:
        return self.http_port + 1

    @property
    def url(self) -> str:
        return f"http://{self.host}:{self.http_port}"


def list_nodes(options: argparse.Namespace, role: str | None = None) -> list[Node]:
    """Every node has its own ports, so a host may be listed several times."""
    nodes: list[Node] = []

    def add_node(name: str, node_role: str, host: str, host_id: str, rack: str) -> None:
        nodes.append(Node(name, node_role, host, host_id, rack, options.base_port + 2 * len(nodes)))

    for index, host in enumerate(options.controller_hosts):
        add_node(f"controller-{index}", "controller", host, f"controller-{index}", f"controller-{index}")
    for index, host in enumerate(options.data_hosts):
        rack = f"rack-{index * options.racks // len(options.data_hosts)}"
        for node_number in range(options.nodes_per_host):
            add_node(f"data-{index}-{node_number}", "data", host, f"host-{index}", rack)
    return [node for node in nodes if role in (None, node.role)]


def list_local_nodes(options: argparse.Namespace) -> list[Node]:
    nodes = [node for node in list_nodes(options) if node.host == options.host]
    if not nodes:
        raise SystemExit(f"--host {options.host} is in neither --controller-hosts nor --data-hosts")
    return nodes[: options.node_limit]


def record_event(options: argparse.Namespace, event: str, subject: str, epoch_millis: int | None = None) -> None:
    with open(options.output_directory / "events.csv", "a") as events:
        print(epoch_millis or round(time.time() * 1000), event, subject, sep=",", file=events)


def get_pid_file(options: argparse.Namespace, node: Node) -> Path:
    return options.output_directory / f"{node.name}.pid"


def launch_node(options: argparse.Namespace, node: Node) -> subprocess.Popen[bytes]:
    controllers = list_nodes(options, "controller")
    local_node_count = sum(peer.host == node.host for peer in list_nodes(options))
    settings = {
        "cluster.name": "scale-test",
        "cluster.controllers": ",".join(f"{peer.name}@{peer.host}:{peer.transport_port}" for peer in controllers),
        "node.name": node.name,
        "node.roles": node.role,
        "node.rack": node.rack,
        "node.host_id": node.host_id,
        "node.processors": max(1, len(os.sched_getaffinity(0)) // local_node_count),
        "path.data": options.data_directory / node.name,
        "network.host": options.bind_address or node.host,
        "network.publish_host": node.host,
        "http.port": node.http_port,
        "transport.port": node.transport_port,
    } | dict(setting.split("=", 1) for setting in options.setting)
    command = [options.seqstore, "server", *(f"--setting={key}={value}" for key, value in settings.items())]
    with open(options.output_directory / f"{node.name}.log", "ab") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    get_pid_file(options, node).write_text(str(process.pid))
    record_event(options, "launched", node.name)
    return process


def is_listening(node: Node) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((node.host, node.http_port)) == 0


def start_nodes(options: argparse.Namespace) -> None:
    """Start the nodes of --host, and wait until they listen."""
    subprocess.run(
        [options.seqstore, "create-aot-cache"], stdout=subprocess.DEVNULL, check=False
    )  # As the systemd unit.
    processes = {node: launch_node(options, node) for node in list_local_nodes(options)}
    while processes:
        time.sleep(0.05)
        for node, process in list(processes.items()):
            if is_listening(node):
                record_event(options, "listening", node.name)
                del processes[node]
            elif process.poll() is not None:
                raise SystemExit(f"{node.name} exited with status {process.returncode}; see {options.output_directory}")


def find_pid(options: argparse.Namespace, node: Node) -> int | None:
    """Check the command line too, because the process id may have been reused."""
    try:
        pid = int(get_pid_file(options, node).read_text())
        arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    except OSError:
        return None
    return pid if f"--setting=path.data={options.data_directory / node.name}" in arguments else None


def stop_nodes(options: argparse.Namespace) -> None:
    """Send SIGTERM, or SIGKILL with --kill, to the nodes of --host, and wait until they exit."""
    nodes = list_local_nodes(options)
    for node in nodes:
        if pid := find_pid(options, node):
            record_event(options, "stopped", node.name)
            os.kill(pid, signal.SIGKILL if options.kill else signal.SIGTERM)
    while any(find_pid(options, node) for node in nodes):
        time.sleep(0.05)
