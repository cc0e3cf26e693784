#!/usr/bin/python3
"""Compares the forecasts of `assess` and `status` with the cores that Nearwire then saves on a benchmark.

Usage: check_forecast.py NEARWIRE SCENARIO [OPTION...], where the options leave one case of `nearwire bench`.
"""

import json
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path


def main(nearwire: str, *scenario: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        own = shlex.quote(nearwire)
        assess = f"{own} assess --json --seconds 3 --netns /run/nearwire/labs/$NEARWIRE_LAB/netns/vm*"
        status = f"sleep 20; {own} status --json"  # its rates must first forget the warm-up
        look = f"if [ $BENCH_PATH = tcp ]; then {assess}; else {status}; fi >{folder}/$BENCH_PATH"
        options = ["--json", "--rounds=1", "--turns=0", "--paths=tcp,nearwire", f"--observe={look}"]
        measured = json.loads(subprocess.check_output([nearwire, "bench", *scenario, *options]))
        before, after = (json.loads(Path(folder, path).read_text()) for path in ("tcp", "nearwire"))
    (case,) = measured["rows"]
    (tcp,), (rings,) = case["paths"]["tcp"], case["paths"]["nearwire"]
    saved = tcp["cores"] * (1 - tcp["requests_per_cpu_second"] / rings["requests_per_cpu_second"])
    figures = {"case": case["name"], "tcp_cores": tcp["cores"], "saved_at_tcps_rate": saved}
    figures |= {"assess": before["cores_saved"], "status": after["cores_saved"]}
    figures |= {key: before[key] for key in ("cores", "kernel_cores")}
    figures["messages"] = sum(each["messages_per_second"] for each in before["services"]) / 2
    figures["bytes"] = before["classes"]["rings"]["bytes"] / before["seconds"]
    print(json.dumps(json.loads(json.dumps(figures), parse_float=lambda text: round(float(text), 2))))


if __name__ == "__main__":
    main(*sys.argv[1:])
