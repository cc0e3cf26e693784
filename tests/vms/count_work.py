#!/usr/bin/python3
"""Counts what a request costs two emulated VMs together, over virtio-net and on rings. Run it as root.

Usage: count_work.py [WORDS OF A WORKLOAD'S NAME]

It counts instructions, packets, and the events that are exits under KVM without APIC virtualization. Spinning
is off, since an emulator's is no guide to a processor's. The counts say nothing of speed. They depend on how
requests bunch, so the machine should have three idle cores.
"""

import collections
import json
import statistics
import struct
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "support"))
from emulator import output_of  # noqa: E402
from harness import TEST_BIN, wait_until  # noqa: E402
from machines import EAGER, PATIENCE, Rig  # noqa: E402
from streams import ask  # noqa: E402

ROUNDS, SECONDS = 3, 4
# How QEMU's trace of writes to devices shows each kind of exit.
EXITS = {
    "kicks": "virtio-pci-notify-virtio-net",
    "bells": "ivshmem-mmio",
    "interrupts": "addr 0xfee000b0 ",
    "timers": "addr 0xfee00380 ",
}


def counting_options(folder):
    (folder / "counts").write_bytes(bytes(24))
    # A write that signals an eventfd is not traced.
    return f"""-plugin {TEST_BIN}/libvms_counter.so,into={folder}/counts -D {folder}/trace
        -global virtio-net-pci.ioeventfd=off -global ivshmem-doorbell.ioeventfd=off""".split()


def read_counts(vms):
    counts = collections.Counter()
    for vm in vms:
        folder = vm.qemu.folder
        user, kernel, halts = struct.unpack("3Q", (folder / "counts").read_bytes())
        [tap] = json.loads(output_of("ip", "-json", "-stats", "link", "show", folder.name))
        counts.update(instructions=user + kernel, kernel=kernel, packets=tap["stats64"]["rx"]["packets"])
        counts.update(halts=halts)
    return counts


def measure(vms, requests):
    """Tracing slows a VM, so it has a sample to itself."""
    first, before = requests(), read_counts(vms)
    time.sleep(SECONDS)
    served, after = requests() - first, read_counts(vms)
    each = {kind: (after[kind] - before[kind]) / served for kind in after}
    traces = [open(vm.qemu.folder / "trace") for vm in vms]
    for vm in vms:
        vm.qemu.qmp("trace-event-set-state", name="memory_region_ops_write", enable=True)
    first, _ = requests(), [trace.seek(0, 2) for trace in traces]
    time.sleep(SECONDS / 2)
    served, text = requests() - first, "".join(trace.read() for trace in traces)
    for vm in vms:
        vm.qemu.qmp("trace-event-set-state", name="memory_region_ops_write", enable=False)
    each |= {kind: text.count(mark) / served for kind, mark in EXITS.items()}
    return each | {"exits": sum(each[kind] for kind in (*EXITS, "halts"))}


def redis(client, server, port, connections, options):
    """Each workload returns its programs, and what tells the number of requests so far."""
    settings = "--port", port, "--protected-mode", "no", "--save", ""
    load = "-h", server.address, "-p", port, "-c", connections, "-t", "get", "-n", 10**9, "--csv"
    programs = [server.serve(port, "redis-server", *settings, **options)]
    programs += [client.start("redis-benchmark", *load, **options)]
    programs += [asker := server.start("redis-cli", "-p", port, "--no-raw", plain=True)]

    def requests():
        asker.tell("""EVAL "return string.match(redis.call('INFO', 'stats'), 'misses:(%d+)')" 0""")
        while not (line := asker.read_line()).startswith('"'):
            pass
        return int(line.strip('"\n'))

    return programs, requests


def threads(client, server, port, connections, options):
    programs = [server.serve(port, TEST_BIN / "vms_echoes", port, **options)]
    programs += [client.start(TEST_BIN / "vms_echoes", port, server.address, connections, **options)]
    return programs, lambda: ask(programs[1])


WORKLOADS = {
    "Redis, 50 clients": (redis, 50),
    "Redis, 1 client": (redis, 1),
    "8 blocking threads": (threads, 8),
}


def run(vms, port, start, connections, on_rings):
    options = {"env": EAGER | {"NEARWIRE_SPIN": 0}} if on_rings else {"plain": True}
    programs, requests = start(*vms, port, connections, options)
    wanted = connections if on_rings else 0
    wait_until(lambda: vms[0].host.totals(vms[0])["shm_connections"] == wanted, "the rings", PATIENCE)
    time.sleep(1)
    counts = measure(vms, requests)
    for program in reversed(programs):
        program.signal("KILL")
    return counts


def main(chosen=""):
    programs = ["redis-server", "redis-benchmark", "redis-cli", TEST_BIN / "vms_echoes"]
    ports = iter(range(7000, 8000))
    with tempfile.TemporaryDirectory() as folder, Rig(Path(folder), programs, counting_options) as rig:
        vms = rig.boot(rig.add_host(), 2)
        for name, workload in WORKLOADS.items():
            if chosen not in name:
                continue
            rounds = [[run(vms, next(ports), *workload, on) for on in (False, True)] for _ in range(ROUNDS)]
            print(f"{name:20}{'virtio-net':>36}{'rings':>36}  times fewer")
            for kind in rounds[0][0]:
                paths = [[each[kind] for each in path] for path in zip(*rounds)]
                digits = 0 if kind in ("instructions", "kernel") else 2
                tcp, rings = map(statistics.median, paths)
                cells = "".join(f"{' '.join(f'{count:,.{digits}f}' for count in path):>36}" for path in paths)
                print(f"  {kind:18}{cells}", f" {tcp / rings:.1f}" if tcp and rings else "", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
