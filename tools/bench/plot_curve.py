#!/usr/bin/python3
"""Draws cores used and p99 against load as SVG: nearwire bench curve --json | plot_curve.py > curve.svg"""

import json
import re
import statistics
import sys
from typing import Any

import matplotlib
from matplotlib.figure import Figure

LABELS = {"tcp": "Plain TCP", "sockmap": "eBPF sockmap", "nearwire": "Nearwire", "floor": "Floor"}


def load_of(row: dict[str, Any]) -> float:
    return float(re.findall(r"at ([\d.]+)% of TCP's peak", row["name"])[0])


def draw(axes: Any, results: dict[str, Any], figure: str, unit: float) -> None:
    """One line a path, up to the load that every round kept up with: the median, and a bar for the range."""
    rounds = len(results["seeds"])
    for path in results["rows"][0]["paths"]:
        rows = [row for row in results["rows"] if len(row["paths"].get(path, [])) == rounds]
        loads = [load_of(row) for row in rows]
        values = [[one[figure] / unit for one in row["paths"][path]] for row in rows]
        medians = [statistics.median(each) for each in values]
        (line,) = axes.plot(loads, medians, marker=".", label=LABELS.get(path, path))
        axes.vlines(loads, list(map(min, values)), list(map(max, values)), color=line.get_color(), alpha=0.5)
    axes.set(xlabel="Load (% of TCP's peak)", xscale="log")
    axes.set_xticks([5, 10, 20, 40, 100, 200, 400], ["5", "10", "20", "40", "100", "200", "400"])
    axes.grid(alpha=0.3)


def main() -> None:
    results = json.load(sys.stdin)
    matplotlib.rcParams["svg.fonttype"] = "none"
    picture = Figure(figsize=(10, 3.8), layout="constrained")
    cores, tail = picture.subplots(1, 2)
    draw(cores, results, "cores", 1)
    cores.set(ylabel="Cores used", ylim=(0, None))
    cores.legend()
    draw(tail, results, "p99_us", 1000)
    tail.set(ylabel="p99 (ms)", yscale="log")
    tail.yaxis.set_major_formatter("{x:g}")
    picture.savefig(sys.stdout.buffer, format="svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
