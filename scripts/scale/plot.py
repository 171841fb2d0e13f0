"""Draws time series as an SVG file, in panels with a common time axis."""

import math
from dataclasses import dataclass
from pathlib import Path

Series = dict[float, float]

PLOT_LEFT, PLOT_WIDTH, PANEL_HEIGHT, PANEL_SPACING = 80, 700, 120, 170
COLORS = ("#1f6feb", "#d97706", "#cf222e")


@dataclass(frozen=True)
class Panel:
    title: str
    series_by_label: dict[str, Series]
    logarithmic: bool = False


def render_panel(panel: Panel, top: int, duration: float) -> str:
    maximum = max([10, *(value for series in panel.series_by_label.values() for value in series.values())])
    decade_count = math.ceil(math.log10(maximum))
    ticks = [10**decade for decade in range(decade_count + 1)] if panel.logarithmic else [0, maximum / 2, maximum]
    bottom = top + PANEL_HEIGHT

    def get_x(second: float) -> int:
        return round(PLOT_LEFT + PLOT_WIDTH * second / duration)

    def get_y(value: float) -> int:
        fraction = math.log10(max(1, value)) / decade_count if panel.logarithmic else value / maximum
        return round(bottom - PANEL_HEIGHT * fraction)

    elements = [f'<text x="{PLOT_LEFT}" y="{top - 10}" font-weight="bold">{panel.title}</text>']
    for tick in ticks:
        elements.append(f'<path d="M{PLOT_LEFT},{get_y(tick)}h{PLOT_WIDTH}" stroke="#ddd"/>')
        elements.append(f'<text x="{PLOT_LEFT - 6}" y="{get_y(tick) + 4}" text-anchor="end">{tick:,.0f}</text>')
    for second in range(0, int(duration), 30):
        elements.append(f'<text x="{get_x(second)}" y="{bottom + 16}" text-anchor="middle">{second} s</text>')
    for index, (label, series) in enumerate(panel.series_by_label.items()):
        points = " ".join(f"{get_x(second)},{get_y(value)}" for second, value in sorted(series.items()))
        elements.append(f'<polyline points="{points}" fill="none" stroke="{COLORS[index]}" stroke-width="1.5"/>')
        legend_x = PLOT_LEFT + PLOT_WIDTH - 150 + 50 * index
        elements.append(f'<text x="{legend_x}" y="{top - 10}" fill="{COLORS[index]}">{label}</text>')
    return "\n".join(elements)


def write_plot(path: Path, panels: list[Panel], duration: float) -> None:
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{PLOT_LEFT + PLOT_WIDTH + 20}"'
        f' height="{PANEL_SPACING * len(panels) + 10}" font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        *(render_panel(panel, 30 + PANEL_SPACING * index, duration) for index, panel in enumerate(panels)),
    ]
    path.write_text("\n".join(elements) + "\n</svg>\n")
