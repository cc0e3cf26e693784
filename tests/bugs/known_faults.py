#!/usr/bin/python3 -B
"""Usage: known_faults.py [--check]

Writes docs/known-faults.md from the open scripts' headers. With --check, it only says whether that
page is current.
"""

import itertools
import sys

import headers

ROOT = headers.HERE.parents[1]
PAGE = ROOT / "docs/known-faults.md"
INTRODUCTION = """# Known faults

These are the faults that have been reproduced and not fixed, likeliest first. The order is a model's
judgement, not a measurement. Each row links to a script that shows the fault, which
`sudo tests/bugs/run.py NAME` runs. The fleet's simulation shows
[five rare schedules](../journal/keepers.md#the-schedules-that-broke-a-promise) that reset a living connection
or miss a death.

`tests/bugs/known_faults.py` generates this page from those scripts' headers.
"""
LIMIT = """
## One limit that no design can lift

A crash's error is late or missing for as long as its partner's host sees just what it would see of a living
peer. An earlier error would reset healthy connections too. [Crash detection](fleet.md#when-an-error-is-late)
has the cases, and these scripts show some:
{}.
"""
# Each heading, with the last rank under it.
GROUPS = {
    "With no failure and no unusual program": 11,
    "With one ordinary event or setting": 33,
    "With two events at once, or one and an uncommon set-up": 63,
    "With an unusual program or tool": 79,
    "Hardly outside a test": sys.maxsize,
}


def heading_of(script):
    return next(heading for heading, last in GROUPS.items() if script.rank <= last)


def row(script):
    fault = script.fault.replace("|", "\\|")
    return f"| {fault} | {headers.HARMS[script.harm]} | [script](../{script.path.relative_to(ROOT)}) |\n"


def page():
    scripts = [script for script in map(headers.read, headers.paths()) if script.is_open]
    scripts.sort(key=lambda script: (script.rank, script.name))
    lookalikes = [script for script in scripts if script.harm == "lookalike"]
    scripts = [script for script in scripts if script not in lookalikes]
    text = INTRODUCTION
    for heading, group in itertools.groupby(scripts, heading_of):
        text += f"\n## {heading}\n\n| Fault | Kind | Shown by |\n|---|---|---|\n" + "".join(map(row, group))
    links = [f"[{each.name.replace('_', ' ')}](../{each.path.relative_to(ROOT)})" for each in lookalikes]
    return text + LIMIT.format(",\n".join(links))


if sys.argv[1:] == ["--check"]:
    if PAGE.read_text() != page():
        sys.exit(f"{PAGE} is out of date: run {sys.argv[0]}")
elif sys.argv[1:]:
    sys.exit(__doc__)
else:
    PAGE.write_text(page())
