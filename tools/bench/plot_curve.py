#!/usr/bin/python3
"""Draws latency against load as SVG: nearwire bench curve --json | plot_curve.py > curve.svg"""

import json
import statistics
import sys
from typing import Any

import matplotlib
from matplotlib.figure import Figure

PATHS = {"tcp": "Plain TCP", "sockmap": "eBPF sockmap", "nearwire": "Nearwire", "bare": "Bare ring"}


def draw(axes: Any, rows: list[dict[str, Any]], figure: str) -> None:
    """One line a path, up to the load that every round kept up with: the median, and a bar for the range."""
    for path, label in PATHS.items():
        points = [row["paths"][path] for row in rows if path in row["paths"]]
        if not points:
            continue
        points = [rounds for rounds in points if len(rounds) == len(points[0])]
        loads = [statistics.median(one["requests_per_second"] for one in rounds) for rounds in points]
        times = [[one[figure] / 1000 for one in rounds] for rounds in points]
        (line,) = axes.plot(loads, [statistics.median(each) for each in times], marker=".", label=label)
        axes.vlines(loads, list(map(min, times)), list(map(max, times)), color=line.get_color(), alpha=0.5)
    axes.set(xlabel="Requests a second", ylabel=f"{figure.removesuffix('_us')} (ms)", yscale="log")
    axes.set_xlim(left=0)
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.3)


def main() -> None:
    rows = json.load(sys.stdin)["rows"]
    matplotlib.rcParams["svg.fonttype"] = "none"
    picture = Figure(figsize=(10, 3.8), layout="constrained")
    for axes, figure in zip(picture.subplots(1, 2), ("p50_us", "p99_us")):
        draw(axes, rows, figure)
    picture.axes[0].legend()
    picture.savefig(sys.stdout.buffer, format="svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
