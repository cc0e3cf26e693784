"""Each folder of the guest uses only itself and the folders below it, by its symbols and by its includes."""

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


def symbols(source, which):
    command = ["nm", "--demangle", "--extern-only", "--no-weak", "--format=just-symbols", which]
    return subprocess.check_output([*command, OBJECTS / f"{source}.o"], text=True).splitlines()


def test_no_folder_uses_a_symbol_from_above():
    compiled = sources(".cpp", ".S")
    homes = {symbol: source for source in compiled for symbol in symbols(source, "--defined-only")}
    uses = [(user, symbol) for user in compiled for symbol in symbols(user, "--undefined-only")]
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
