"""A program whose system calls are redirected behaves as before, and tools can still see into it."""

import re
import subprocess
from pathlib import Path

import pytest
from harness import BUILD, PYTHON, TEST_BIN, wait_until
from other_libcs import build_for_new_glibc, build_for_old_glibc

HERE = Path(__file__).parent
PARTS = [BUILD / "lib/nearwire" / name for name in ["libnearwire.so", "nearwire-loader"]]
EAGER = {"NEARWIRE_EAGER": "patient"}
LOADER_FOR_ALL = {"NEARWIRE_FRONT_END": "raw"}


@pytest.fixture
def lab(make_lab):
    return make_lab(1, 1)


def output_of(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def expect_transparent(lab, program, env):
    expected = lab.run("vm0", program, plain=True).stdout
    with lab.on_rings(share=0.5, at_least=20_000):
        assert lab.run("vm0", program, env=env | EAGER).stdout == expected


@pytest.mark.parametrize("kind", ["glibc", "musl", "musl_dynamic", "dynamic"])
def test_the_loader_is_transparent(lab, kind):
    expect_transparent(lab, (TEST_BIN / f"raw_transparency_{kind}").resolve(), LOADER_FOR_ALL)


@pytest.mark.parametrize("kind", ["musl_dynamic", "dynamic"])
def test_the_library_is_transparent(lab, kind):
    expect_transparent(lab, (TEST_BIN / f"raw_transparency_{kind}").resolve(), {})


@pytest.mark.parametrize("kind", ["musl", "dynamic"])
def test_the_direct_path_is_transparent(lab, kind):
    """A process's connection to itself stays on TCP by default."""
    program = (TEST_BIN / f"raw_transparency_{kind}").resolve()
    assert lab.run("vm0", program).stdout == lab.run("vm0", program, plain=True).stdout
    assert lab.totals()["shm_bytes"] == 0 and lab.totals()["tcp_bytes"] > 20_000


@pytest.mark.parametrize("build", [build_for_old_glibc, build_for_new_glibc])
def test_the_library_is_transparent_with_another_glibc(lab, folder, build):
    expect_transparent(lab, build(HERE / "transparency.c", folder / "program"), {})


@pytest.mark.parametrize("kind", ["dynamic", "static"])
def test_handlers_can_unwind_on_rings(lab, kind):
    with lab.on_rings(at_least=1000):
        lab.run("vm0", TEST_BIN / f"raw_unwinding_{kind}", env=EAGER)


@pytest.mark.parametrize("kind", ["dynamic", "static"])
def test_handlers_can_unwind_on_tcp(kind):
    """No agent serves a new network namespace."""
    alone = ["unshare", "-n", "sh", "-ec", 'ip link set lo up; exec "$@"', "-"]
    output_of(*alone, BUILD / "bin/nearwire", "run", "--", TEST_BIN / f"raw_unwinding_{kind}")


@pytest.mark.parametrize("kind", ["dynamic", "static"])
@pytest.mark.parametrize("descriptor, env", [("pipe", {}), ("socket", {}), ("socket", EAGER)])
def test_gdb_finds_the_caller_of_a_blocked_read(lab, kind, descriptor, env):
    program = lab.start("vm0", TEST_BIN / f"raw_unwinding_{kind}", descriptor, env=env)
    program.wait_for_output("ready")
    wait_until(lambda: "sleeping" in Path(f"/proc/{program.pid}/status").read_text(), "the read to block")
    stack = output_of("gdb", "-nx", "-batch", "-ex", "backtrace", "-p", str(program.pid))
    assert re.search(r"read.*\n.* block_in_read .*\n.* main ", stack), stack


def test_perf_finds_the_caller_of_nearly_every_sample(lab, folder):
    program = lab.start("vm0", TEST_BIN / "raw_unwinding_dynamic", "busy", env=EAGER)
    program.wait_for_output("ready")
    record = ["perf", "record", "-N", "-e", "cpu-clock:u", "-F", "1000", "--call-graph", "dwarf"]
    output_of(*record, "-o", folder / "data", "-p", str(program.pid), "sleep", "1")
    samples = output_of("perf", "script", "--no-inline", "-F", "ip,sym,dso", "-i", folder / "data")
    inside = [sample for sample in samples.split("\n\n") if "libnearwire.so" in sample]
    assert len(inside) > 20 and sum("pass_bytes_until" in sample for sample in inside) > 0.9 * len(inside)


NODE_SCRIPT = """const server = require('http').createServer((_, reply) => reply.end('x'));
server.listen(0, async () => {
  const address = `http://localhost:${server.address().port}`;
  for (let round = 0; round < 50; ++round) await (await fetch(address)).text();
  process.exit();
});"""
PYTHON_SCRIPT = """import ctypes, http.server, subprocess, threading, urllib.request
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), http.server.SimpleHTTPRequestHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
for _ in range(20):
    urllib.request.urlopen(f"http://localhost:{server.server_port}").read()
subprocess.run(["true"])
ctypes.CDLL("libc.so.6").dprintf(1, b"from libc\\n")"""
JAVA_SOURCE = """import java.net.*;
public class Talk {
  public static void main(String[] words) throws Exception {
    var listener = new ServerSocket(0);
    var client = new Socket("localhost", listener.getLocalPort());
    var server = listener.accept();
    for (int round = 0; round < 5000; ++round) {
      client.getOutputStream().write(1);
      server.getInputStream().read();
    }
  }
}"""

RUNTIMES = {
    "node": ["node", "-e", NODE_SCRIPT],
    "python": [PYTHON, "-c", PYTHON_SCRIPT],
    "java": ["java", "Talk.java"],
}


@pytest.mark.parametrize("runtime", RUNTIMES)
def test_no_call_of_a_runtime_is_missed(lab, folder, runtime):
    (folder / "Talk.java").write_text(JAVA_SOURCE)
    report = lab.run("vm0", TEST_BIN / "raw_missed_calls", *RUNTIMES[runtime], cwd=folder).stdout
    assert "missed" not in report and int(report.split()[-1]) > 100, report


def test_the_search_for_missed_calls_finds_one(lab):
    lab.serve("vm0", 7300, TEST_BIN / "raw_talker_dynamic", "serve", 7300)
    cramped = [TEST_BIN / "raw_talker_cramped", "ask", "127.0.0.1", 7300]
    assert "missed call 0 in" in lab.run("vm0", TEST_BIN / "raw_missed_calls", *cramped).stdout


@pytest.mark.parametrize("part", PARTS, ids=lambda part: part.name)
def test_nothing_needs_a_runtime(part):
    """A trigger may come before any constructor, and the loader runs none."""
    assert "_GLOBAL__sub_I" not in output_of("nm", part) and "NEEDED" not in output_of("readelf", "-d", part)


@pytest.mark.parametrize("part", PARTS, ids=lambda part: part.name)
def test_vector_registers_are_used_only_where_they_are_saved(part):
    functions = output_of("objdump", "-dC", "--no-show-raw-insn", part).split("\n\n")
    users = [text.split("\n")[0] for text in functions if re.search(r"%[xyz]?mm|%st", text)]
    # The kernel saves them for a signal's handler.
    savers = r"front::Sites::|nearwire_\w*copy|nearwire_(enter|leave)_handler"
    assert users and not [name for name in users if not re.search(savers, name)]
