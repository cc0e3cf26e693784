#!/usr/bin/python3 -B
"""Moves either end of real servers' connections between two hosts by podman, and checks every byte.

It needs a CRIU that runs on this kernel (two_hosts.py), and prints a line of JSON for each server.
"""

import argparse
import collections
import json
import random
import re
import shutil
import statistics
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "support"))
from harness import TEST_BIN, wait_until  # noqa: E402
from two_hosts import CONNECTIONS, HERE, SERVER, TALKER, TwoHosts  # noqa: E402

NGINX = """daemon off; user root; pid /tmp/pid; worker_processes 2; events {}
http { access_log off; keepalive_requests 1000000000; keepalive_timeout 1h;
  client_body_temp_path /tmp; proxy_temp_path /tmp; fastcgi_temp_path /tmp;
  uwsgi_temp_path /tmp; scgi_temp_path /tmp;
  server { listen 7000; return 200 $request_uri; } }"""
JAVA = Path(shutil.which("java")).resolve()
# Each one's protocol and command.
SERVERS = {
    "redis": ("redis", ["/usr/bin/redis-server", "--port", 7000, "--protected-mode", "no", "--save", ""]),
    "nginx": ("http", ["/bin/sh", "-c", 'echo "$0" >/tmp/n; exec nginx -e stderr -c /tmp/n', NGINX]),
    "go": ("echo", [TEST_BIN / "container_echo"]),
    "jvm": ("echo", [JAVA, "-Xmx64m", "-XX:-UsePerfData", "-XX:+UseSerialGC", HERE / "Echo.java"]),
    "python": ("echo", [*TALKER, "serve"]),
}


def kill_worker(host):
    status = host.nearwire("status", "--json", check=False)
    if pid := status.returncode == 0 and json.loads(status.stdout)["hosts"][0].get("worker_pid"):
        host.run("kill", "-KILL", pid)


def spread(values):
    return [round(figure(values)) for figure in (min, statistics.median, max)] if values else None


def await_rings(site, name):
    """Returns when a connection was last seen waiting to send a segment again.

    A restored socket knows no round-trip time, so its first timeout is a second.
    """
    stalls = [time.monotonic()]

    def are_back():
        sockets = site.where[name].sh("ip -all netns exec ss -Hti")
        if re.search(r"backoff:|rto:\d{4}.* unacked:", sockets):
            stalls.append(time.monotonic())
        return site.where[name].on_rings(name) == CONNECTIONS or site.failure()

    wait_until(are_back, "rings")
    return stalls[-1]


def move_often(site, server, options):
    dice = random.Random(f"{options.seed} {server}")
    protocol, command = SERVERS[server]
    engine = ["--runtime=runc"] if options.plain else []
    engine += [f"--annotation=nearwire/tenant={options.tenant}"] if options.tenant else []
    settings = [f"--volume={path}:{path}:ro" for path in Path("/etc").glob("java-*")]
    site.use_podman(options.plugin)
    site.start("server", site.hosts[0], *command, options=engine + settings)
    site.start("client", dice.choice(site.hosts), *TALKER, protocol, SERVER, site.shared, options=engine)
    site.expect_answers()
    times = collections.defaultdict(list)
    kills = 0
    for _ in range(options.moves):
        name = options.only or dice.choice(["server", "client"])
        victims = [host for host in site.hosts if dice.random() < options.kills]
        killers = [threading.Timer(dice.uniform(0, 1), kill_worker, [host]) for host in victims]
        kills += len(killers)
        for killer in killers:
            killer.start()
        dumped, restored = site.move(name)
        began = time.monotonic()
        times["checkpoint_ms"].append(dumped["podman_checkpoint_duration"] / 1000)
        times["restore_ms"].append(restored["podman_restore_duration"] / 1000)
        times["both_ms"].append(times["checkpoint_ms"][-1] + times["restore_ms"][-1])
        if site.where["server"] is site.where["client"] and not options.plain:
            stalled_until = await_rings(site, name)
            times["after_tcps_wait_ms"].append(1000 * (time.monotonic() - stalled_until))
            times["to_rings_ms"].append(1000 * (time.monotonic() - began))
            site.expect_rings()
        for killer in killers:
            killer.join()
        site.expect_answers()
    figures = {name: spread(values) for name, values in times.items()}
    meetings = len(times["to_rings_ms"])
    return {"server": server, "moves": options.moves, "meetings": meetings, "kills": kills} | figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="+", choices=SERVERS)
    parser.add_argument("--moves", type=int, default=50, help="for each server")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--kills", type=float, default=0.25, help="each agent's chance of a kill in a move")
    parser.add_argument("--only", choices=["server", "client"], help="the end that moves")
    parser.add_argument("--tenant", help="in place of each host's own")
    parser.add_argument("--plugin", action="store_true", help="use the CNI plugin too")
    parser.add_argument("--plain", action="store_true", help="use runc, as a control")
    options = parser.parse_args()
    for server in options.servers:
        with tempfile.TemporaryDirectory(prefix="nearwire-moves-") as folder, TwoHosts(Path(folder)) as site:
            print(json.dumps(move_often(site, server, options)), flush=True)


if __name__ == "__main__":
    main()
