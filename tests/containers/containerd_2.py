#!/usr/bin/python3
"""Stands in for containerd 2, which Debian 12 lacks, in `config default` and `--config FILE config dump`.

It keeps the rule that matters: a file of version 2 has its runtimes under the old plugin's name, and they
count only if it has none under the new one.
"""

import json
import sys
import tomllib
from pathlib import Path

OLD, NEW = "io.containerd.grpc.v1.cri", "io.containerd.cri.v1.runtime"
BLANK = {"runtime_type": "", "pod_annotations": [], "sandboxer": ""}
OPTIONS = {"BinaryName": "", "SystemdCgroup": False}
RUNC = BLANK | {"runtime_type": "io.containerd.runc.v2", "options": OPTIONS}


def show(name, table):
    print(f"  [{name}]")
    for key, value in sorted(table.items(), key=lambda item: isinstance(item[1], dict)):
        show(f"{name}.{key}", value) if isinstance(value, dict) else print(f"    {key} = {json.dumps(value)}")


file = tomllib.loads(Path(sys.argv[2]).read_text()) if sys.argv[1] == "--config" else {"version": 4}
plugins = file.get("plugins", {})
section = plugins.get(OLD, {}).get("containerd", {}) if file.get("version", 1) < 3 else {}
section = {"default_runtime_name": "runc"} | section | plugins.get(NEW, {}).get("containerd", {})
given = section.get("runtimes", {})
section["runtimes"] = {"runc": RUNC} | {name: BLANK | runtime for name, runtime in given.items()}
print("version = 4")
show(f"plugins.'{NEW}'.containerd", section)
