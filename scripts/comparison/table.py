"""Formats recorded runs as a Markdown table."""

import statistics
from typing import Any

from comparison.clusters import SYSTEMS
from comparison.runs import Report
from comparison.scenarios import SCENARIOS


def get_metric(report: Report, path: str) -> float | None:
    value: Any = report
    for key in path.split("."):
        value = (value or {}).get(key)
    return value


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_values(values: list[float]) -> str:
    """Return the median, followed by the range if there are several runs."""
    if not values:
        return ""
    median = format_number(statistics.median(values))
    return (
        median
        if min(values) == max(values)
        else f"{median} ({format_number(min(values))}–{format_number(max(values))})"
    )


def format_table(reports: list[Report]) -> str:
    systems = [system for system in SYSTEMS if any(report["system"] == system for report in reports)]
    rows = [["Scenario", "Metric", *systems], ["---"] * (2 + len(systems))]
    for name, scenario in SCENARIOS.items():
        for metric in scenario.metrics:
            cells = []
            for system in systems:
                values = [
                    get_metric(report, metric)
                    for report in reports
                    if (report["scenario"], report["system"]) == (name, system)
                ]
                cells.append(format_values([value for value in values if value is not None]))
            if any(cells):
                rows.append([name, metric, *cells])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)
