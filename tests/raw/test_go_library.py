"""Go's own tests of net and net/http, with and without Nearwire. The lab has no way out to any network."""

import re
from pathlib import Path

import pytest
from go_tools import TOOLCHAINS, WORK, go


def outcomes(output):
    return {name: result for result, name in re.findall(r"^--- (PASS|FAIL|SKIP): (\S+)", output, re.MULTILINE)}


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
    with lab.on_rings(share=0.5):
        on_rings = run(env={"NEARWIRE_EAGER": "1"})
    expected, actual = outcomes(plain.stdout), outcomes(on_rings.stdout)
    print({result: list(actual.values()).count(result) for result in ["PASS", "FAIL", "SKIP"]})
    (WORK / f"{program.stem}.log").write_text(on_rings.stdout + on_rings.stderr)
    assert list(expected.values()).count("PASS") > 150
    assert actual == expected, f"see {WORK / program.stem}.log"
    assert on_rings.returncode == plain.returncode
