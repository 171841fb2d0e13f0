"""Divides the traffic of a run among its load generators."""

import argparse
import os

from topology import list_nodes

CLIENT_ID_TRAFFIC_SHARE = 1 / 12
MIN_NODES_PER_GENERATOR = 20


def uses_client_ids(options: argparse.Namespace, generator: int) -> bool:
    return options.traffic == "mixed" and generator % 4 == 3


def get_rank(options: argparse.Namespace, generator: int) -> float:
    """Return 1 for the first and busiest generator, falling linearly to -1 for the last."""
    return 1 - 2 * generator / (options.generators - 1) if options.generators > 1 else 0


def get_rate(options: argparse.Namespace) -> float:
    """Weights fall from 3 to 1 with the rank. Generators with client ids divide their own share of the total rate."""
    client_ids = uses_client_ids(options, options.generator)
    peers = [number for number in range(options.generators) if uses_client_ids(options, number) == client_ids]
    share = CLIENT_ID_TRAFFIC_SHARE if client_ids else 1 - CLIENT_ID_TRAFFIC_SHARE
    if len(peers) == options.generators:
        share = 1
    weights = {number: 2 + get_rank(options, number) for number in peers}
    return options.total_rate * share * weights[options.generator] / sum(weights.values())


def build_mixed_arguments(options: argparse.Namespace) -> dict[str, object]:
    shard_count = options.total_shards / options.generators * (1 + 0.32 * get_rank(options, options.generator))
    arguments = {
        "--shape": "mixed",
        "--shards": max(1, round(shard_count)),
        "--writers": 68,
        "--bulk-size": 400,
        "--bulk-size-sigma": 1.3,
        "--searches-per-second": 1.04,
    }
    if uses_client_ids(options, options.generator):
        arguments |= {"--client-ids": "true", "--bulk-size": 50, "--burst": 3}
    return arguments


def select_urls(options: argparse.Namespace, urls: list[str]) -> list[str]:
    """Give every node equally many generators, and each generator enough nodes that one slow node cannot hold its writers."""
    max_stride = max(1, len(urls) // MIN_NODES_PER_GENERATOR)
    stride = max(stride for stride in range(1, max_stride + 1) if options.generators % stride == 0)
    return urls[options.generator % stride :: stride]


def generate_load(options: argparse.Namespace) -> None:
    """Run "seqstore bench" as generator --generator of --generators. The remaining arguments override its options."""
    nodes = list_nodes(options, "data")
    urls = [node.url for node in nodes if not (options.skip_first_rack and node.rack == "rack-0")]
    prefix = f"{options.name}-{options.generator}"
    output_prefix = options.output_directory / prefix
    log_name = "client-id-bulks" if uses_client_ids(options, options.generator) else "bulks"
    arguments = {
        "--url": ",".join(select_urls(options, urls)),
        "--index": prefix,
        "--rate": get_rate(options),
        "--node-timeout": 2,
        "--request-log": f"{output_prefix}.{log_name}.csv",
        "--search-log": f"{output_prefix}.searches.csv",
    } | (build_mixed_arguments(options) if options.traffic == "mixed" else {})
    overridden_names = {argument.split("=")[0] for argument in options.bench_arguments}
    command = [
        options.seqstore,
        "bench",
        "--json",
        "--shared-cluster",
        "--keep-indices",
        *(f"{name}={value}" for name, value in arguments.items() if name not in overridden_names),
        *options.bench_arguments,
    ]
    with open(f"{output_prefix}.bench.json", "w") as report:
        os.dup2(report.fileno(), 1)
    os.execv(options.seqstore, command)
