#!/usr/bin/env python3
"""Usage: grid.py NEARWIRE FIRST_CPU LOAD MODES ARGUMENT...

Takes one lab through the placements of grid.patch, in shuffled order.
Prints each one's gain, and its median and p99 over TCP's.
"""
import json
import random
import statistics
import subprocess
import sys
from pathlib import Path

nearwire, first, load, names, *arguments = sys.argv[1:]
modes = names.split(",")
random.shuffle(modes)
modes.insert(0, "o")
file = Path(f"/tmp/homes-mode-{first}")
file.write_text("\n".join(modes))
loads = ",".join(f"{float(load) + index / 100:g}" for index in range(len(modes)))
cpus = f"{first}-{int(first) + 7}"
done = subprocess.run(
    [nearwire, "bench", *arguments, "--cpus", cpus, "--load", loads, "--rounds=1", "--paths=tcp,nearwire",
     "--json", "--observe", f"[ $BENCH_PATH = tcp ] || sed -i 1d {file}"],
    capture_output=True, text=True)
file.unlink()
if done.returncode != 0:
    sys.exit(done.stderr[-200:])
rows = [row["paths"] for row in json.loads(done.stdout)["rows"]][: len(modes)]
tcp = {key: statistics.median(row["tcp"][0][key] for row in rows)
       for key in ("requests_per_cpu_second", "p50_us", "p99_us", "cores", "stolen_cores")}
words = []
for mode, row in zip(modes, rows):
    own = row["nearwire"][0]
    gain, p50, p99 = (own[key] / tcp[key] for key in list(tcp)[:3])
    homes = f"({own.get('homes', 0):.0f})" if mode == "o" else ""
    words.append(f"{mode}{homes} {gain:.2f};{p50:.1f};{p99:.2f}" + ("*" if own["stolen_cores"] > 0.1 else ""))
print(arguments[:2], load, "tcp", *(f"{value:.4g}" for value in tcp.values()), "|", " ".join(sorted(words)))
