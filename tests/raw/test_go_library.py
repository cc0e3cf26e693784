"""Go's own tests of net and net/http, with and without Nearwire. The lab has no way out to any network."""

import re
from pathlib import Path

import pytest
from go_tools import TOOLCHAINS, WORK, go


# Most of net's bytes can only use TCP: its splice tests talk to children whose environment they clear, and
# others write until the buffers are full.
RING_SHARE = {"net": 0, "net/http": 0.5}


def outcomes(output):
    found = {name: result for result, name in re.findall(r"^--- (PASS|FAIL|SKIP): (\S+)", output, re.M)}
    # It runs strace, to see the kernel's sendfile being called.
    found.pop("TestLinuxSendfile", None)
    return found


@pytest.mark.parametrize("package", ["net", "net/http"])
@pytest.mark.parametrize("toolchain", TOOLCHAINS)
def test_same_results_on_rings(make_lab, toolchain, package):
    program = WORK / f"{toolchain}-{Path(package).name}.test"
    go(toolchain, "test", "-c", "-vet=off", "-o", program, package, cgo=toolchain == "debian")
    source = Path(go(toolchain, "env", "GOROOT"), "src", package)
    lab = make_lab(1, 1)

    def run(**options):
        command = [program, "-test.short", "-test.v", "-test.timeout=10m"]
        return lab.run("vm0", *command, cwd=source, check=False, timeout=660, **options)

    plain = run(plain=True)
    with lab.on_rings(share=RING_SHARE[package], at_least=100_000):
        on_rings = run(env={"NEARWIRE_EAGER": "1"})
    expected, actual = outcomes(plain.stdout), outcomes(on_rings.stdout)
    print({result: list(actual.values()).count(result) for result in ["PASS", "FAIL", "SKIP"]}, lab.totals())
    (WORK / f"{program.stem}.log").write_text(on_rings.stdout + on_rings.stderr)
    assert list(expected.values()).count("PASS") > 150
    assert actual == expected, f"see {WORK / program.stem}.log"
    assert lab.totals()["paired_connections"] > 50
