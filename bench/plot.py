"""Draws the rate and the p99 latency through the drill, as SVG, one pair of panels for each system."""

import math
from collections.abc import Callable
from html import escape

from screen import Result

WIDTH, PANEL, LEFT, RIGHT, TITLE, GAP = 900, 110, 80, 20, 44, 26
SPANS = {"backup": "#dbeafe", "frozen": "#e5e7eb", "failover": "#fecaca", "rejoin": "#d1fae5"}
COLOURS = {"tideline": "#0e7490", "postgres": "#b45309"}
LOWEST_MS = 0.1


def label(x: float, y: float, words: str, anchor: str = "start", style: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" {style}>{escape(words)}</text>'


def box(x: float, y: float, width: float, height: float, colour: str) -> str:
    return f'<rect x="{x:.1f}" y="{y}" width="{max(width, 1):.1f}" height="{height}" fill="{colour}"/>'


class Chart:
    """All systems share the scales, so that their panels can be compared by eye."""

    def __init__(self, results: list[Result]) -> None:
        points = [point for result in results for point in result["series"]]
        self.seconds = max(point[0] for point in points)
        self.top_rate = 1.5 * max(result["rate"] for result in results)
        self.decades = math.ceil(math.log10(max(1, *(point[2] for point in points)) / LOWEST_MS))

    def x(self, seconds: float) -> float:
        return LEFT + seconds / self.seconds * (WIDTH - LEFT - RIGHT)

    def rate_share(self, rate: float) -> float:
        return float(rate / self.top_rate)

    def latency_share(self, ms: float) -> float:
        return math.log10(max(ms, LOWEST_MS) / LOWEST_MS) / self.decades

    def panel(
        self, result: Result, top: int, column: int, share: Callable[[float], float], ticks: dict[float, str]
    ) -> list[str]:
        def y(value: float) -> float:
            return top + PANEL * (1 - min(share(value), 1))

        parts = []
        for name, colour in SPANS.items():
            start, end = map(self.x, result["spans"][name])
            parts.append(box(start, top, end - start, PANEL, colour))
        for value, words in ticks.items():
            parts.append(f'<path d="M{LEFT} {y(value):.1f}H{WIDTH - RIGHT}" stroke="#d1d5db"/>')
            parts.append(label(LEFT - 6, y(value) + 4, words, "end"))
        path, pen = "", "M"
        for point in result["series"]:
            has_value = column == 1 or point[1] > 0
            path += f"{pen}{self.x(point[0]):.1f} {y(point[column]):.1f}" if has_value else ""
            pen = "L" if has_value else "M"
        return [
            *parts,
            f'<path d="{path}" fill="none" stroke="{COLOURS[result["system"]]}" stroke-width="1.5"/>',
        ]

    def system(self, result: Result, top: int) -> list[str]:
        title = f"{result['system']}: payments a second and p99 latency. "
        title += f"Write outage {result['write_outage_s']} s, whole again in {result['rejoin']['seconds']} s"
        rates = {0: "0", result["rate"]: f"{result['rate']:,} /s"}
        waits = {LOWEST_MS * 10**power: f"{LOWEST_MS * 10**power:,g} ms" for power in range(self.decades + 1)}
        parts = [label(LEFT, top + TITLE - 12, title, style='font-weight="bold"')]
        parts += self.panel(result, top + TITLE, 1, self.rate_share, rates)
        parts += self.panel(result, top + TITLE + PANEL + GAP, 2, self.latency_share, waits)
        base = top + TITLE + 2 * PANEL + GAP + 16
        step = 5 * math.ceil(self.seconds / 60)
        return parts + [
            label(self.x(at), base, f"{at} s", "middle") for at in range(0, int(self.seconds) + 1, step)
        ]


def draw(results: list[Result]) -> str:
    chart, block = Chart(results), TITLE + 2 * (PANEL + GAP)
    height = block * len(results) + GAP
    parts = [box(0, 0, WIDTH, height, "white")]
    for index, result in enumerate(results):
        parts += chart.system(result, index * block)
    for index, (name, colour) in enumerate(SPANS.items()):
        x, words = LEFT + 150 * index, "standbys frozen" if name == "frozen" else name
        parts += [box(x, height - 20, 12, 12, colour), label(x + 18, height - 10, words)]
    frame = f'viewBox="0 0 {WIDTH} {height}" font-family="sans-serif" font-size="12" fill="#111827"'
    return f'<svg xmlns="http://www.w3.org/2000/svg" {frame}>\n' + "\n".join(parts) + "\n</svg>\n"
