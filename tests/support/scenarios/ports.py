"""Containers behind a published port, their neighbours, and a slow reader."""

import os
import subprocess

from rig.hosts import CONTROL, LAB, Host, Vm, sh

# For a Vm. It pauses after each read, and says what came.
READER = """
def read(k, pause):
    n = 0
    try:
        while d := S[k].recv(16384): n += len(d); time.sleep(pause)
    except OSError as e: return f'{n} bytes and {name_of(e)}'
    return f'{n} bytes and EOF'
"""
WHOLE = "2000000 bytes and EOF"


def publish(host, vm):
    """As a container engine does: a gateway address on the bridge, and DNAT from the host's address."""
    sh(f"ip -n {host.ns} addr add 172.17.0.1/24 dev hub0", False)
    sh(
        f"set -e; ip -n {vm.ns} route add default via 172.17.0.1;"
        f"ip netns exec {host.ns} sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward';"
        f"ip netns exec {host.ns} nft 'table ip ports {{ chain in {{ type nat hook prerouting priority -100;"
        f" ip daddr 192.0.2.{host.number} tcp dport 7000 dnat to {vm.addresses[0]}:7000; }}; }}'"
    )


def nest(vm):
    """Returns a container inside the VM, to which that passes on all its ports."""
    server = Vm("server", vm.host, "172.18.0.2")
    sh(f"ip -n {vm.host.ns} link set {server.link} netns {vm.ns}")
    vm.sh(f"ip link set {server.link} up"), vm.sh(f"ip addr add 172.18.0.1/24 dev {server.link}")
    vm.sh("sysctl -w net.ipv4.ip_forward=1"), server.sh("ip route add default via 172.18.0.1")
    vm.sh("nft 'table ip n { chain in { type nat hook prerouting priority -100; iif eth0 dnat to 172.18.0.2; }; }'")
    return server


def jobs(host, count):
    """Idle containers of that host. Returns their processes."""
    made = []
    for number in range(count):
        made.append(subprocess.Popen(["sleep", "600"]))
        sh(f"ip netns add {LAB}-job{number}")
        host.nw(
            f"vm add job{number} --netns /run/netns/{LAB}-job{number} --address 172.17.0.{10 + number}"
            f" --tenant host-other --pid {made[-1].pid}"
        )
    return made


def deliver_after_exit(client, server, address, pause):
    """The server writes 2 MB, closes and exits. Its kernel goes on delivering to the client's slow reader."""
    server("S.update(l=socket.create_server(('', 7000)))")
    client(READER + f"S['c'] = socket.create_connection(('{address}', 7000)); background('c', lambda: read('c', {pause}))")
    server("c = S['l'].accept()[0]; c.setsockopt(1, 32, 4 << 20); c.sendall(bytes(2000000)); c.close()\n")
    server.program.stdin.close()
    if server.program.wait() != 0:
        raise RuntimeError("the server failed")


SLOW_LINKS = b"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int getifaddrs(void* list) {
  if (gettid() != getpid()) sleep(2);
  return ((int (*)(void*))dlsym(RTLD_NEXT, "getifaddrs"))(list);
}
"""


def slow_down_links():
    """The real lock on links is the whole machine's, so a slow `getifaddrs` in later agents stands for it."""
    build = ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", "/run/slow.so"]
    subprocess.run(build, input=SLOW_LINKS, check=True)
    os.environ["LD_PRELOAD"] = "/run/slow.so"


def lose_pings(vm, count):
    vm.sh(
        "nft 'table ip lose { chain in { type filter hook prerouting priority 0;"
        f" icmp type echo-request numgen inc mod 100000 < {count} drop; }}; }}'"
    )


def read_after_cut(seconds, lost_pings=0):
    """A server exits on 2 MB while its reader's VM is cut off, with its carrier up. True if all of them come."""
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add(pid=not CONTROL)
    deliver_after_exit(client, server, "10.0.0.2", 0.02)
    client.sh(  # the kernel ends the cut, however busy the machine is
        "nft 'table ip cut { set now { type ipv4_addr; flags timeout;"
        f" elements = {{ 10.0.0.2 timeout {int(seconds * 1000)}ms }}; }};"
        " chain in { type filter hook prerouting priority 0; ip saddr @now drop; }; }'"
    )
    if lost_pings:
        lose_pings(server, lost_pings)
    server.process.kill()
    end = client("outcome('c', 30)")
    print(f"expected: {WHOLE}; came:", end and end[0])
    return bool(end) and end[0] == WHOLE
