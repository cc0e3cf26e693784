#!/usr/bin/env python3
"""Usage: windows.py NEARWIRE FIRST_CPU LOAD MODES REPEATS ARGUMENT...

Takes one lab through the placements of either patch, in shuffled order, after three windows of TCP.
Prints each one's gain and its p99 over TCP's. A star marks a window with stolen cores.
"""
import json
import random
import statistics
import subprocess
import sys
from pathlib import Path

nearwire, first, load, names, repeats, *arguments = sys.argv[1:]
modes = [mode for _ in range(int(repeats)) for mode in random.sample(names.split(","), names.count(",") + 1)]
file = Path(f"/tmp/homes-mode-{first}")
file.write_text("\n".join(modes))
arguments += ["--seed", str(random.randrange(10**6))]
arguments += ["--cpus", f"{first}-{int(first) + 7}", "--rounds=1", "--json"]


def run(path: str, windows: int, *more: str) -> list[dict[str, float]]:
    loads = ",".join(f"{float(load) + index / 100:g}" for index in range(windows))
    done = subprocess.run([nearwire, "bench", *arguments, "--load", loads, "--paths", path, *more],
                          capture_output=True, text=True, stdin=subprocess.DEVNULL)
    if done.returncode != 0:
        sys.exit(done.stderr[-300:])
    return [row["paths"][path][0] for row in json.loads(done.stdout)["rows"][:windows]]


rows = run("tcp", 3)
keys = "requests_per_cpu_second", "p99_us", "p50_us", "cores", "requests_per_second"
tcp = {key: statistics.median(row[key] for row in rows) for key in keys}
if not any(each.startswith("--tcp-peak") for each in arguments):
    arguments.append(f"--tcp-peak={tcp['requests_per_second'] * 100 / float(load):.0f}")
print(arguments[0], load, "tcp", *(f"{value:.4g}" for value in tcp.values()))
rows = run("nearwire", len(modes), "--observe", f"sed -i 1d {file}")
file.unlink()
for name in names.split(","):
    own = [row for mode, row in zip(modes, rows) if mode == name]
    tails = sorted(f"{row['p99_us'] / tcp['p99_us']:.2f}" + "*" * (row["stolen_cores"] > 0.1) for row in own)
    print(f" {name} {statistics.mean(row[keys[0]] for row in own) / tcp[keys[0]]:.2f};", *tails)
