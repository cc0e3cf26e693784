"""Go's own tests of net and net/http, with and without Nearwire. The lab has no way out to any network."""

import contextlib
import re
from pathlib import Path

import pytest
from go_tools import TOOLCHAINS, WORK, go

# A ring needs two ends that run under Nearwire and use their sockets. These tests write up to 2 GB that has
# no such reader, so their results are compared and their bytes are not counted.
NO_READER_FOR_A_RING = {
    "TestSplice",  # gives its sockets to children whose environment it has cleared
    # These fill a connection whose other end never reads.
    "TestEndlessWrite",
    "TestWritevError",
    "TestWriteTimeoutFluctuation",
    "TestWriteTimeoutMustNotReturn",
    # These send megabytes to a server that stops reading, and a socket takes as much of that as TCP's does.
    "TestClientCallsCloseOnlyOnce",
    "TestHandlerAbortRacesBodyRead",
    "TestIssue3595",
    "TestRequestBodyLimit",
    "TestRequestBodyLimit_h1",
    "TestServerGracefulClose",
    "TestTransportReqCancelerCleanupOnRequestBodyWriteError",
}
# This one looks in strace's output for a sendfile of 1 KiB on a new connection. By default that goes to the
# kernel. NEARWIRE_EAGER would put it on a ring, where there is no such call to see.
WATCHES_THE_KERNEL = {"TestLinuxSendfile"}
# Among the others, these skip or fail now and then on plain TCP too: they give a goroutine 100 ms, or 1 ms,
# to get its turn. So they run by themselves, on one thread.
RACE_THE_SCHEDULER = {
    "TestClientTimeoutKillsConn_BeforeHeaders",
    "TestClientTimeoutKillsConn_AfterHeaders",
    "TestCancelRequestWhenSharingConnection",
}
# These write until they are cut off, and spill whenever their readers wait for a core. So the scheduler
# decides both their share and their weight among the others. They must use rings, and are counted apart.
ENDLESS = {
    "TestIssue4191_InfiniteGetTimeout",
    "TestIssue4191_InfiniteGetToPutTimeout",
    "TestServerNoWriteTimeout",
    "TestServerWriteTimeout",
}

RING_SHARE = {"net": 0.9, "net/http": 0.65}
# Only 37 of the connections of `net` carry bytes. The others are paired if the agent beats their close.
PAIRINGS = {"net": 35, "net/http": 500}


def selection(names):
    return f"-test.run=^({'|'.join(names)})$"


def outcomes(run):
    found = re.findall(r"^--- (PASS|FAIL|SKIP): (\S+)", run.stdout, re.M)
    return {name: result for result, name in found}


@pytest.mark.parametrize("package", ["net", "net/http"])
@pytest.mark.parametrize("toolchain", TOOLCHAINS)
def test_same_results_on_rings(make_lab, toolchain, package):
    program = WORK / f"{toolchain}-{Path(package).name}.test"
    go(toolchain, "test", "-c", "-vet=off", "-o", program, package, cgo=toolchain == "debian")
    source = Path(go(toolchain, "env", "GOROOT"), "src", package)
    lab = make_lab(1, 1)

    def run(*arguments, **options):
        return lab.run("vm0", program, *arguments, cwd=source, check=False, timeout=660, **options)

    def compare(names, env, measure=contextlib.nullcontext()):
        arguments = ["-test.short", "-test.v", "-test.timeout=10m", selection(names)]
        plain = run(*arguments, plain=True, env=env)
        with measure:
            ours = run(*arguments, env=env)
        log = WORK / f"{program.stem}.log"
        log.write_text(ours.stdout + ours.stderr)
        assert set(outcomes(plain)) == names, plain.stdout[-2000:] + plain.stderr[-2000:]
        assert outcomes(ours) == outcomes(plain), f"see {log}"
        assert ours.returncode == plain.returncode, f"see {log}"
        return list(outcomes(ours).values())

    names = set(re.findall(r"^(?:Test|Example|Fuzz)\w*$", run("-test.list=.", plain=True).stdout, re.M))
    eager = {"NEARWIRE_EAGER": "wait"}
    counted = names - NO_READER_FOR_A_RING - WATCHES_THE_KERNEL - RACE_THE_SCHEDULER - ENDLESS
    results = compare(counted, eager, lab.on_rings(share=RING_SHARE[package], at_least=1_000_000))
    if package == "net/http":
        results += compare(names & ENDLESS, eager, lab.on_rings(share=0, at_least=1_000_000))
    results += compare(names & NO_READER_FOR_A_RING, eager)
    results += compare(names & WATCHES_THE_KERNEL, {})
    results += compare(names & RACE_THE_SCHEDULER, eager | {"GOMAXPROCS": "1"})
    print({result: results.count(result) for result in ["PASS", "FAIL", "SKIP"]}, lab.totals())
    assert results.count("PASS") > 150
    assert lab.totals()["paired_connections"] > PAIRINGS[package]
