"""Merges the output directories of all hosts into figures and a plot."""

import argparse
import csv
import json
import math
from collections import defaultdict
from pathlib import Path

Series = dict[float, float]

PLOT_LEFT, PLOT_WIDTH, PANEL_HEIGHT, PANEL_SPACING = 80, 700, 120, 170


def read_rows(directory: Path, pattern: str) -> list[list[str]]:
    lines = (line for path in directory.rglob(pattern) for line in path.read_text().splitlines())
    return sorted(row for row in csv.reader(lines) if row and row[0].isdigit())


def render_panel(title: str, series: Series, top: int, duration: float) -> str:
    maximum = max([1, *series.values()])
    bottom = top + PANEL_HEIGHT
    points = " ".join(
        f"{PLOT_LEFT + PLOT_WIDTH * second / duration:.0f},{bottom - PANEL_HEIGHT * value / maximum:.0f}"
        for second, value in sorted(series.items())
    )
    elements = [f'<text x="{PLOT_LEFT}" y="{top - 10}" font-weight="bold">{title}</text>']
    for fraction in (0, 0.5, 1):
        y = bottom - PANEL_HEIGHT * fraction
        elements.append(f'<path d="M{PLOT_LEFT},{y}h{PLOT_WIDTH}" stroke="#ddd"/>')
        elements.append(f'<text x="{PLOT_LEFT - 6}" y="{y + 4}" text-anchor="end">{maximum * fraction:,.0f}</text>')
    for second in range(0, int(duration), 30):
        x = PLOT_LEFT + PLOT_WIDTH * second / duration
        elements.append(f'<text x="{x:.0f}" y="{bottom + 16}" text-anchor="middle">{second} s</text>')
    elements.append(f'<polyline points="{points}" fill="none" stroke="#1f6feb" stroke-width="1.5"/>')
    return "\n".join(elements)


def write_plot(path: Path, panels: dict[str, Series], duration: float) -> None:
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{PLOT_LEFT + PLOT_WIDTH + 20}"'
        f' height="{PANEL_SPACING * len(panels) + 10}" font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
    ]
    for index, (title, series) in enumerate(panels.items()):
        elements.append(render_panel(title, series, 30 + PANEL_SPACING * index, duration))
    path.write_text("\n".join(elements) + "\n</svg>\n")


def summarize_generators(options: argparse.Namespace) -> None:
    texts = [path.read_text() for path in options.output_directory.rglob(f"{options.name}-*.bench.json")]
    reports = [json.loads(text) for text in texts if text]
    print(f"{len(reports)} of {len(texts)} generators finished")
    counters = "documents documents_per_second failed_documents rejected_documents failed_searches wrong_answers"
    print({name: sum(report[name] for report in reports) for name in counters.split()})
    for percentile in ("p50", "p99", "max"):
        print(f"bulk {percentile} ms by generator:", sorted(report["latency_ms"][percentile] for report in reports))


def summarize_catch_up(directory: Path, out_of_sync: Series, start_millis: int) -> None:
    """Print when restarted nodes listened, and the first sample after which every copy stayed in sync."""
    event_seconds = [
        (int(row[0]) - start_millis) / 1000 for row in read_rows(directory, "events.csv") if row[1] == "listening"
    ]
    if listening_seconds := [second for second in event_seconds if 0 <= second <= max(out_of_sync, default=0)]:
        print(f"restarted nodes listened from second {min(listening_seconds):.1f} to {max(listening_seconds):.1f}")
    if degraded_seconds := [second for second, count in out_of_sync.items() if count]:
        in_sync_second = min((second for second in out_of_sync if second > degraded_seconds[-1]), default=math.inf)
        print(f"copies were out of sync from second {degraded_seconds[0]:.1f} to {in_sync_second:.1f}")


def print_report(options: argparse.Namespace) -> None:
    """Summarize load run --name from the files of all hosts, gathered under --output-directory."""
    summarize_generators(options)
    rows = read_rows(options.output_directory, f"{options.name}-*.timeline.csv")
    start_millis = int(rows[0][0])
    duration = (int(rows[-1][0]) - start_millis) // 1000
    throughput: Series = defaultdict(float)
    latency: Series = defaultdict(float)
    for row in rows:
        # A row covers the second before its timestamp, which overlaps two seconds of the merged series.
        second, fraction = divmod((int(row[0]) - start_millis) / 1000, 1)
        throughput[second] += int(row[1]) * (1 - fraction)
        throughput[second + 1] += int(row[1]) * fraction
        latency[second] = max(latency[second], float(row[4]))
    health_rows = read_rows(options.output_directory, "health.csv")
    out_of_sync = {(int(row[0]) - start_millis) / 1000: float(row[2]) for row in health_rows}
    panels = {
        "Acknowledged documents per second": throughput,
        "Slowest bulk of each second, ms": latency,
        "Out-of-sync copies": {second: count for second, count in out_of_sync.items() if 0 <= second <= duration},
    }
    summarize_catch_up(options.output_directory, panels["Out-of-sync copies"], start_millis)
    print(f"start epoch {start_millis / 1000:.1f}; columns: second, documents/s, slowest bulk ms, out-of-sync copies")
    for start in range(0, duration, options.interval):
        rates, latencies, counts = (
            [value for second, value in series.items() if start <= second < start + options.interval] or [0]
            for series in panels.values()
        )
        print(f"{start:5} {sum(rates) / options.interval:10,.0f} {max(latencies):8,.0f} {max(counts):6,.0f}")
    if options.plot:
        write_plot(options.plot, panels, duration)
