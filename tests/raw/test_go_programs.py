"""Go programs in every form, and real Go servers, on rings.

NEARWIRE_SOAK_SECONDS=600 makes the runs under migration last ten minutes, with a connection a goroutine.
It adds a run of each at a rate that leaves the VMs together, where 90% of all the bytes must use rings.
"""

import contextlib
import os
import random
import subprocess
import time
from pathlib import Path

import pytest
from go_tools import TOOLCHAINS, go
from harness import TEST_BIN, wait_until
from migrator import Migrator

PORT = 7301
SOAK = float(os.environ.get("NEARWIRE_SOAK_SECONDS", 0))
# Migrations a minute. None: the VMs part again as soon as a byte has used a ring. 10 is a fleet's rate.
RATES = [None, 10] if SOAK else [None]

# Whether each uses cgo, and its flags.
FORMS = {
    "static": (False, []),
    "stripped": (False, ["-ldflags=-s -w -buildid="]),
    "pie": (False, ["-buildmode=pie"]),
    "cgo": (True, []),
    "cgo-pie-stripped": (True, ["-buildmode=pie", "-ldflags=-s -w -linkmode=external"]),
    "cgo-static": (True, ["-ldflags=-linkmode=external -extldflags=-static"]),
}


def build_service(folder, toolchain, form):
    cgo, flags = FORMS[form]
    go(toolchain, "build", *flags, "-o", folder / "service", Path(__file__).with_name("service.go"), cgo=cgo)
    return folder / "service"


def start_load(lab, service, goroutines, connections, **options):
    """Returns the server and the client, once every goroutine has had a reply."""
    address = f"{lab.addr('vm0')}:{PORT}"
    server = lab.serve("vm0", PORT, service, "serve", address, **options)
    load = ["load", address, goroutines, connections]
    client = lab.start("vm1", service, *load, stdin=subprocess.PIPE, **options)
    client.wait_for_output("started", timeout=120)
    return server, client


def carry(lab, count, *programs):
    """Waits until `count` more bytes have been written."""

    def written():
        for program in programs:
            program.assert_running()
        totals = lab.totals()
        return totals["shm_bytes"] + totals["tcp_bytes"]

    goal = written() + count
    wait_until(lambda: written() >= goal, f"{count} bytes", timeout=120)


def keep_migrating(lab, check, rate=None):
    """Calls `check` over and over while vm0 and vm1 part and meet, for SOAK seconds or 20 moves."""
    end = time.monotonic() + SOAK
    with lab.on_rings(since_start=True) if rate else contextlib.nullcontext():
        while True:
            with Migrator(lab, ["vm0", "vm1"], 20, per_minute=rate) as migrator:
                while migrator.running():
                    check()
            lab.verify()
            if time.monotonic() >= end:
                return


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("toolchain", TOOLCHAINS)
def test_each_form_uses_rings_without_root(lab, folder, toolchain, form):
    service = build_service(folder, toolchain, form)
    facts = ["vm0", service, "facts", "a b", ""]
    preload = lab.run("vm0", "/bin/busybox", "sh", "-c", "echo $LD_PRELOAD").stdout.strip()
    added = f' "LD_PRELOAD={preload}"'
    assert lab.run(*facts).stdout.replace(added, "") == lab.run(*facts, plain=True).stdout

    server, client = start_load(lab, service, 8, 8, user="nobody")
    carry(lab, 10_000_000, server, client)
    with lab.on_rings():
        carry(lab, 50_000_000, server, client)
    assert "verified" in client.finish()


@pytest.mark.parametrize("toolchain", TOOLCHAINS)
def test_the_scheduler_is_followed_and_keeps_its_system_calls(lab, folder, toolchain):
    service = build_service(folder, toolchain, "static")
    server = lab.serve("vm0", PORT, service, "serve", f"{lab.addr('vm0')}:{PORT}")
    for function in ["futex", "usleep"]:
        listing = subprocess.check_output(["objdump", f"--disassemble=runtime.{function}.abi0", service])
        (address,) = [int(line.split(b":")[0], 16) for line in listing.splitlines() if b"\tsyscall" in line]
        with open(f"/proc/{server.pid}/mem", "rb", buffering=0) as memory:
            code = os.pread(memory.fileno(), 7, address - 5)
        assert (code[:1], code[5:]) == (b"\xe9", b"\x0f\x05"), "a jump, and then the program's own call"


@pytest.mark.parametrize("form", ["static", "cgo"])
@pytest.mark.parametrize("toolchain", TOOLCHAINS)
def test_children_get_the_right_front_end(lab, folder, toolchain, form):
    service = build_service(folder, toolchain, form)
    lab.serve("vm0", PORT, TEST_BIN / "raw_talker_dynamic", "serve", PORT)
    for child in ["musl", "dynamic"]:
        with lab.on_rings(at_least=36_000_000):
            lab.run("vm1", service, "spawn", TEST_BIN / f"raw_talker_{child}", "ask", lab.addr("vm0"), PORT)


@pytest.mark.parametrize("rate", RATES)
@pytest.mark.parametrize("toolchain, form", [("debian", "cgo"), ("newest", "static")])
def test_ten_thousand_goroutines_under_migration(lab, folder, toolchain, form, rate):
    server, client = start_load(lab, build_service(folder, toolchain, form), 10_000, 10_000 if SOAK else 500)
    keep_migrating(lab, lambda: carry(lab, 1, server, client), rate)
    carry(lab, 2_000_000_000 if SOAK else 100_000_000, server, client)
    with lab.on_rings():
        carry(lab, 200_000_000, server, client)
    print(client.finish(), lab.totals())
    server.assert_running()


@pytest.mark.parametrize("rate", RATES)
def test_caddy_proxies_under_migration(lab, folder, rate):
    service = build_service(folder, "debian", "static")
    backend, proxy = f"{lab.addr('vm1')}:{PORT}", f"{lab.addr('vm0')}:{PORT}"
    config = f"{{\n admin off\n}}\nhttp://{proxy} {{\n reverse_proxy {backend}\n}}\n"
    (folder / "Caddyfile").write_text(config)
    home = {"XDG_CONFIG_HOME": str(folder), "XDG_DATA_HOME": str(folder)}
    programs = [
        lab.serve("vm1", PORT, service, "serve", backend),
        lab.serve("vm0", PORT, "caddy", "run", "--config", folder / "Caddyfile", env=home),
        client := lab.start("vm1", service, "load", proxy, 16, 16, stdin=subprocess.PIPE),
    ]
    keep_migrating(lab, lambda: carry(lab, 1, *programs), rate)
    with lab.on_rings():
        carry(lab, 200_000_000, *programs)
    print(client.finish(), lab.totals())


def test_etcd_replicates_under_migration(lab, folder):
    """Both members must take every write, so each crosses the connections between them."""
    urls = {vm: f"http://{lab.addr(vm)}" for vm in ["vm0", "vm1"]}
    cluster = ",".join(f"{vm}={url}:2380" for vm, url in urls.items())
    for vm, url in urls.items():
        options = [f"--name={vm}", f"--data-dir={folder / vm}", f"--initial-cluster={cluster}"]
        options += [f"--{name}-urls={url}:2380" for name in ["listen-peer", "initial-advertise-peer"]]
        options += [f"--{name}-urls={url}:2379" for name in ["listen-client", "advertise-client"]]
        lab.start(vm, "etcd", *options, "--election-timeout=5000", "--auto-compaction-retention=10s")

    def etcdctl(member, *args, **options):
        timeouts = ["--dial-timeout=60s", "--command-timeout=60s"]
        endpoint = f"--endpoints={urls[member]}:2379"
        return lab.run("vm1", "etcdctl", endpoint, *timeouts, *args, **options).stdout

    def write_and_read_back():
        value = random.randbytes(random.randrange(100_000, 500_000)).hex()
        etcdctl("vm1", "put", "key", input=value)
        assert etcdctl("vm0", "get", "key", "--print-value-only") == value + "\n"

    keep_migrating(lab, write_and_read_back)
    print(lab.totals())
