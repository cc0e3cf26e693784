"""Reads a script's header: the lines `# Key: value` that follow its first. README.md has the keys."""

import dataclasses
import os
import re
from pathlib import Path

HERE = Path(__file__).resolve().parent
HARMS = {
    "bytes": "Lost or wrong bytes",
    "reset": "Error on a healthy connection",
    "delay": "Late error or stall",
    "lookalike": "Late error, where a crash looks like a living peer",
    "results": "Result unlike the kernel's",
    "speed": "Stays on TCP",
    "operations": "Operations",
}
NEEDS = r"backstop|debian-kernel|installed|links|quiet|release-\d+\.\d+\.\d+"


@dataclasses.dataclass
class Script:
    path: Path
    status: str
    fault: str = ""
    harm: str = ""
    rank: int = 0
    why: str = ""
    tries: int = 10
    runs: int = 1
    since: str = ""
    cores: int = 1
    seconds: int = 600
    needs: tuple = ()
    boot: str = ""
    ringless: str = ""
    prints: str = ""

    @property
    def name(self):
        return self.path.stem

    @property
    def is_open(self):
        return self.status == "open"

    @property
    def release(self):
        releases = [need.removeprefix("release-") for need in self.needs if need.startswith("release-")]
        return releases[0] if releases else None


def read(path):
    types = {field.name: field.type for field in dataclasses.fields(Script)}
    types["needs"] = lambda text: tuple(text.split(", "))
    fields = {}
    for line in path.read_text().splitlines()[1:]:
        if not (match := re.fullmatch(r"# ([A-Z][a-z]+): (.*)", line)):
            break
        if (key := match[1].lower()) not in types:
            raise ValueError(f"{path}: its header has the unknown key {match[1]}")
        fields[key] = types[key](match[2])
    if fields.get("status") not in ("open", "fixed"):
        raise ValueError(f"{path}: its header needs `# Status: open` or `# Status: fixed`")
    script = Script(path, **fields)
    if script.is_open and not (script.fault and script.rank and script.harm in HARMS):
        raise ValueError(f"{path}: an open bug needs a Fault, a Rank, and a Harm out of {list(HARMS)}")
    if not script.is_open and fields.keys() & {"fault", "harm", "rank", "why", "tries", "since"}:
        raise ValueError(f"{path}: a fixed bug has no Fault, Harm, Rank, Why, Tries or Since")
    if unknown := [need for need in script.needs if not re.fullmatch(NEEDS, need)]:
        raise ValueError(f"{path}: its header has the unknown need {unknown[0]}")
    if not os.access(path, os.X_OK):
        raise ValueError(f"{path}: it is not executable")
    return script


def paths(name="*"):
    found = {path for path in HERE.glob(f"*/{name}.*") if path.suffix in (".py", ".sh")}
    return sorted(found - {HERE / "containers/box.py"})
