#!/usr/bin/python3
"""Says where the time went, from what fleet_job.py printed on each machine."""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import accumulate
from pathlib import Path
from statistics import mean, median
from typing import Any

from fleet_meters import SAMPLES_A_SECOND, TICK

Record = dict[str, Any]
# What one machine recorded of a turn, and of one phase in it.
Part = tuple[Record, Record]


def at(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, round(share * len(ordered)) - 1)] if ordered else float("nan")


def spread(values: Iterable[float], digits: int = 2) -> str:
    listed = list(values)
    return " / ".join(f"{at(listed, share):.{digits}f}" for share in (0.5, 0.9, 1))


def latency_ms(phases: Iterable[Record], share: float) -> float:
    counts: Counter[int] = Counter()
    for phase in phases:
        counts.update(dict(phase["latency_ns"]))
    ordered, wanted = sorted(counts), share * counts.total()
    return next((each / 1e6 for each, below in zip(ordered, accumulate(counts[each] for each in ordered))
                 if below >= wanted), float("nan"))


def thread_times(phase: Record, name: str, column: int) -> list[float]:
    return [times[column] for thread, times in phase["threads"].items() if name in thread] or [0]


def shares(parts: list[Part], seconds: float) -> Counter[str]:
    """The profile of a phase's first `seconds`, in percent of all cores."""
    samples: Counter[str] = Counter()
    count = max(1, round(seconds / TICK))
    for turn, phase in parts:
        first = round((phase["start"] - turn["start"]) / TICK)
        for tick in range(first, first + count):
            samples.update(turn["profile"]["ticks"].get(str(tick), {}))
    whole = sum(turn["cores"] for turn, _ in parts) * count * TICK * SAMPLES_A_SECOND
    found = Counter({label: 100 * number / whole for label, number in samples.items() if "idle" not in label})
    found["not sampled at work"] = 100 - found.total()
    return found


def print_shares(parts: list[Part], seconds: float) -> None:
    found = shares(parts, seconds)
    for name, side in (("owner", 0), ("part", -1)):
        sums: Counter[str] = Counter()
        for label, share in found.items():
            sums[label.split("/")[side]] += share
        print(f"    % of cores by {name}, first {seconds:.1f} s:",
              ", ".join(f"{label} {share:.1f}" for label, share in sums.most_common() if share >= 0.1))
    print("    both:", ", ".join(f"{label} {share:.1f}" for label, share in found.most_common(16)))


def describe(phase: Record, tunnel: str) -> dict[str, float]:
    seconds = phase["seconds"]
    sent = max(count for name, count in phase.items() if name.startswith("sent "))
    return {"busy cores": phase["ran"] / seconds, "stolen": phase["stolen"] / seconds,
            "idle": phase["idle"] / seconds, "disk wait": phase["disk_wait"] / seconds,
            "disk MB": phase["disk_bytes"] / 1e6,
            "agents' cores": phase["agent_cpu"] / seconds,
            "services' cores": sum(thread_times(phase, "larkspur", 0)) / seconds,
            "services waiting for a core": sum(thread_times(phase, "larkspur", 1)) / seconds,
            "tunnel's cores": sum(thread_times(phase, tunnel, 0)) / seconds,
            "its busiest thread": max(thread_times(phase, tunnel, 0)) / seconds,
            "tunnel waiting for a core": sum(thread_times(phase, tunnel, 1)) / seconds,
            "GB/s": phase.get("bytes", 0) / seconds / 1e9, "link MB/s": sent / seconds / 1e6,
            "% of segments repeated": 100 * phase["repeated_segments"] / max(1, phase["segments"]),
            "ping ms": 1000 * at(phase["trips"], 0.5), "slowest ping ms": 1000 * at(phase["trips"], 1),
            "CPU ms a request": 1000 * phase["ran"] / max(1, phase.get("requests", 0)),
            "p99 ms": latency_ms([phase], 0.99)}


def print_load(parts: list[Part], tunnel: str) -> None:
    phases = [phase for _, phase in parts]
    total = {name: sum(phase.get(name, 0) for phase in phases) for name in
             ("requests", "seconds", "ran", "calls", "local_calls", "wrong", "errors", "failed_requests")}
    if total["requests"]:
        print(f"    {total['requests']} requests, {total['requests'] / total['seconds']:.0f} a second a host,"
              f" {total['requests'] / total['ran']:.0f} a CPU-second;"
              f" {100 * total['local_calls'] / total['calls']:.1f}% local; p50, p90, p99, p99.9 in ms:",
              *(f"{latency_ms(phases, share):.2f}" for share in (0.5, 0.9, 0.99, 0.999)))
    print("    " + ", ".join(f"{name} {total[name]}" for name in ("wrong", "errors", "failed_requests")))
    rows = [describe(phase, tunnel) for phase in phases]
    print("    " + "; ".join(f"{name} {spread(row[name] for row in rows)}" for name in rows[0]))
    if statuses := [phase["status"] for phase in phases if "status" in phase]:
        print("    at its end: verdicts", sum(status["fleet"]["host_verdicts"] for status in statuses),
              "restarts", sum(status["restarts"] for status in statuses),
              "home cores", spread((len(status["home_cores"]) for status in statuses), 0),
              "shared MiB", spread((status["totals"]["shm_memory_bytes"] / 2**20 for status in statuses), 0))


def print_last(parts: list[Part], tunnel: str) -> None:
    """Sets the last tenth of the machines to finish beside the first half."""
    ordered = sorted(parts, key=lambda part: part[1].get("done", float("inf")))
    first, last = ordered[:(len(parts) + 1) // 2], ordered[-max(1, len(parts) // 10):]
    rows = [[describe(phase, tunnel) for _, phase in group] for group in (first, last)]
    print("    the last:", *(turn["machine"] for turn, _ in last), "- first half against last tenth:",
          "; ".join(f"{name} " + " ".join(f"{mean(row[name] for row in group):.2f}" for group in rows)
                    for name in rows[0][0]))
    print("    their processors:", *(dict(Counter(turn["processor"] for turn, _ in group))
                                     for group in (first, last)))


def print_moves(parts: list[Part]) -> None:
    moves = [move for turn, phase in parts for move in turn["moves"]
             if 0 <= move["began"] - phase["start"] < phase["seconds"] + phase["late"]]
    if moves:
        failures = Counter(move["failure"] for move in moves if "failure" in move)
        print(f"    {len(moves)} migrations, {failures.total()} failed {failures.most_common(3)}:",
              "; ".join(f"{name} {spread(move[name] for move in moves if name in move)}" for name in
                        ("took", "pause_ms", "depart_ms", "freeze_ms", "copy_ms", "link_ms", "arrive_ms")))


def print_crash(parts: list[Part]) -> None:
    partners = [part for part in parts if part[1].get("partners") and part[0]["machine"] != part[0]["doomed"]]
    moment = next((phase["crash"] / 1e9 for _, phase in parts if "crash" in phase),
                  max((phase["doomed_alive"] for _, phase in partners), default=0))
    errors = [[time - moment for time, _ in turn["complaints"]
               if moment - TICK < time < phase["start"] + phase["seconds"]] for turn, phase in partners]
    print(f"    {len(partners)} machines had {sum(phase['partners'] for _, phase in partners)} connections"
          f" with it; {sum(map(len, errors))} errors, {sum(time > 2 for each in errors for time in each)}"
          f" after 2 s; {sum(phase['partners_left'] for _, phase in partners)} still open. Each machine's"
          f" first: {spread(map(min, filter(None, errors)))}, last: {spread(map(max, filter(None, errors)))}")


def print_turn(turns: list[Record], tunnel: str) -> None:
    print(f"Turn {turns[0]['turn']}, {turns[0]['path']}: {len(turns)} machines of {turns[0]['cores']} cores;",
          "failures:", dict(Counter(turn["failure"][:200] for turn in turns if "failure" in turn)))
    for number in range(max(len(turn["phases"]) for turn in turns)):
        parts = [(turn, phase) for turn in turns for phase in turn["phases"][number:][:1] if "idle" in phase]
        if not parts:
            continue
        phases = [phase for _, phase in parts]
        print(f"  {phases[0]['name']}: began {spread(phase['late'] for phase in phases)} s late")
        for name in ("built", "filled", "started", "moved", "done"):
            if any(name in phase for phase in phases):
                print(f"    {name} after {spread(phase.get(name, float('inf')) for phase in phases)} s")
        if phases[0]["name"] == "down":
            continue
        print_load(parts, tunnel)
        length = median(phase["seconds"] for phase in phases)
        print_shares(parts, at((phase.get("done", length) for phase in phases), 0.9))
        print_moves(parts)
        if any("done" in phase for phase in phases):
            print_last(parts, tunnel)
        if phases[0]["name"] in ("crash", "loss"):
            print_crash(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="a / b / c is the median, 90% and the most.")
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--tunnel", default="\0", help="in the names of any threads that carry the links")
    given = parser.parse_args()
    turns = defaultdict(list)
    for file in given.files:
        for turn in map(json.loads, file.read_text().splitlines()):
            turns[turn["turn"]].append(turn)
    for number in sorted(turns):
        print_turn(turns[number], given.tunnel)


if __name__ == "__main__":
    main()
