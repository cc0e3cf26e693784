"""Each folder of the library and of the agent uses only those below it, by symbols and by includes."""

import re
import subprocess
from pathlib import Path

from harness import BUILD

# From the bottom up. The files at the top of src/guest come last.
LAYERS = ["sys", "link", "socket", "wait", "process", "."]
SOURCES = Path(__file__).resolve().parents[2] / "src/guest"
OBJECTS = BUILD / "src/guest/CMakeFiles/nearwire_guest.dir"


def sources(*suffixes):
    return sorted(path.relative_to(SOURCES) for path in SOURCES.rglob("*") if path.suffix in suffixes)


def layer(source):
    # The front end's header declares what process/ defines.
    return LAYERS.index("process" if source == Path("guest.hpp") else str(source.parent))


def symbols(compiled, which):
    command = ["nm", "--demangle", "--extern-only", "--no-weak", "--format=just-symbols", which]
    return subprocess.check_output([*command, compiled], text=True).splitlines()


def test_no_folder_uses_a_symbol_from_above():
    compiled = sources(".cpp", ".S")
    defined = {source: symbols(OBJECTS / f"{source}.o", "--defined-only") for source in compiled}
    homes = {symbol: source for source in compiled for symbol in defined[source]}
    needs = {user: symbols(OBJECTS / f"{user}.o", "--undefined-only") for user in compiled}
    uses = [(user, symbol) for user in compiled for symbol in needs[user]]
    uses = [(user, symbol, homes[symbol]) for user, symbol in uses if symbol in homes]
    assert any(layer(user) > layer(home) for user, _, home in uses)
    upward = [f"{user} uses {symbol} of {home}" for user, symbol, home in uses if layer(user) < layer(home)]
    assert not upward, "\n".join(upward)


def test_no_folder_includes_a_header_from_above():
    """guest.hpp is the exception, since several folders define what it declares for the front end."""
    upward = [
        f"{source} includes {header}"
        for source in sources(".cpp", ".hpp")
        for header in re.findall(r'#include "guest/(.*)"', (SOURCES / source).read_text())
        if header != "guest.hpp" and layer(source) < layer(Path(header))
    ]
    assert not upward, "\n".join(upward)


AGENT = SOURCES.parent / "agent"
SHARED = {"common", "channels", "messages"}
# What each folder of the agent may use, beside itself. The broker and the local part meet only in messages.
AGENTS_LAYERS = {
    "common": set(),
    "processes": set(),
    "placement": set(),
    "channels": {"common"},
    "messages": {"common", "channels"},
    "fleet": {"processes"},
    "local": SHARED | {"processes", "placement"},
    "broker": SHARED | {"fleet"},
    "serial": SHARED | {"fleet"},
    "inside": SHARED | {"serial", "local", "processes", "placement", "fleet"},
    "qemu": SHARED | {"serial", "broker", "local", "processes", "fleet", "reports"},
    "reports": SHARED | {"broker", "local", "processes"},
}
# A VM's kernel is the local part's business.
KERNEL_WORK = re.compile(r"setns|NetnsVisit|pidfd|Conntrack::(?!Entry)|Diag::|read_sequences|sendmsg|recvmsg")


def agents_objects():
    """Yields each compiled source's folder and name, and its object file."""
    for source in AGENT.rglob("*.cpp"):
        folder, *inner = source.relative_to(AGENT).parts
        own = BUILD.glob(f"src/agent/{folder}/CMakeFiles/*/{'/'.join(inner)}.o")
        shared = BUILD.glob(f"src/agent/CMakeFiles/*/{folder}/{'/'.join(inner)}.o")
        yield folder, source.name, max([*own, *shared], key=lambda path: path.stat().st_mtime)


def may_use(user, used):
    return user in ("daemon", used) or used in AGENTS_LAYERS[user]


def test_no_folder_of_the_agent_uses_a_symbol_that_it_may_not():
    compiled = list(agents_objects())
    homes = {symbol: folder for folder, _, path in compiled for symbol in symbols(path, "--defined-only")}
    uses = [(*each[:2], symbol) for each in compiled for symbol in symbols(each[2], "--undefined-only")]
    assert any(folder == "broker" and homes.get(symbol) == "channels" for folder, _, symbol in uses)
    wrong = [
        f"{folder}/{name} uses {symbol}"
        for folder, name, symbol in uses
        if not may_use(folder, homes.get(symbol, folder))
        or (folder == "broker" and KERNEL_WORK.search(symbol))
    ]
    assert not wrong, "\n".join(wrong)


def test_no_folder_of_the_agent_includes_a_header_that_it_may_not():
    wrong = [
        f"{source} includes from {used}"
        for source in AGENT.glob("*/**/*.?pp")
        for used in re.findall(r'#include "agent/(\w+)/', source.read_text())
        if not may_use(source.relative_to(AGENT).parts[0], used)
    ]
    assert not wrong, "\n".join(wrong)
