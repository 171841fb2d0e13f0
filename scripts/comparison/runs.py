"""One run of a scenario, and its load generators."""

import csv
import dataclasses
import json
import shlex
import subprocess
from pathlib import Path
from typing import Any

from comparison.clusters import NODE_RANGE, SEQSTORE, Cluster, wait_until

Report = dict[str, Any]


@dataclasses.dataclass
class Run:
    cluster: Cluster
    jit_warmup_seconds: int
    warmup_seconds: int
    duration_seconds: int
    extra_options: list[str]
    document_file: Path | None
    timeline_file: Path
    benches: list[subprocess.Popen[str]] = dataclasses.field(default_factory=list)

    def start_bench(self, options: str, excluded_node: int | None = None) -> subprocess.Popen[str]:
        urls = ",".join(self.cluster.get_url(index) for index in NODE_RANGE if index != excluded_node)
        command = [
            *("taskset", "--cpu-list", self.cluster.resources.client_cpus, str(SEQSTORE), "bench", "--json"),
            *(f"--url={urls}", f"--warmup={self.warmup_seconds}", f"--duration={self.duration_seconds}"),
            *self.cluster.bench_options,
            *shlex.split(options),
            *self.extra_options,
        ]
        self.benches.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        return self.benches[-1]

    def start_recorded_bench(self, options: str, excluded_node: int, steady_seconds: int) -> subprocess.Popen[str]:
        """Return once the measurement has run for steady_seconds."""
        self.timeline_file.unlink(missing_ok=True)
        bench = self.start_bench(f"{options} --timeline={self.timeline_file}", excluded_node)
        wait_until(lambda: bench.poll() is not None or len(self.read_timeline()) >= steady_seconds, "steady load")
        return bench

    def read_timeline(self) -> list[dict[str, str]]:
        return list(csv.DictReader(self.timeline_file.read_text().splitlines()))

    def get_p99_values(self, start_time: float, end_time: float) -> list[float]:
        """Return the p99 of each second of the timeline that ends in the interval."""
        return [
            float(row["p99_ms"])
            for row in self.read_timeline()
            if start_time < int(row["epoch_millis"]) / 1000 <= end_time
        ]


def wait_for_report(bench: subprocess.Popen[str]) -> Report:
    """Return the report even if it has wrong answers, which OpenSearch gives during a failover."""
    output = bench.communicate()[0]
    if not output:
        raise RuntimeError(f"seqstore bench exited with status {bench.returncode} and no report")
    return json.loads(output)


def measure_load(options: str, run: Run) -> Report:
    return wait_for_report(run.start_bench(f"{options} --timeline={run.timeline_file}"))


def measure_peak_rate(run: Run) -> int:
    return measure_load("--duration=10", run)["documents_per_second"]
