#!/usr/bin/python3
# Status: fixed
"""A VM crashes with its connections on rings, and its next run takes the address before any agent has been told of a crash.
That run answers a probe with a reset, which must not read as a killed program's end of file.

One VM has a `--pid`, and crashes while the agent is stopped. The other has none, and the agent runs throughout.

`control`: the agent runs, and each crash is reported before the next run comes.
"""

from rig.hosts import CONTROL, Host, Vm, need, run


def gives_resets(host, number, has_pid):
    address = f"10.0.0.{2 * number}"
    client = Vm(f"client{number}", host, f"10.0.0.{2 * number - 1}").add()
    server, next_run = Vm(f"server{number}", host, address).add(pid=has_pid), Vm(f"server{number}", host)
    server("serve()")
    for kind in "waiting", "late":
        need(client(f"dial({kind!r}, {address!r}, 100, on_rings=True)") == "ok", "no answer")
    client("block('waiting')")
    is_stopped = has_pid and not CONTROL
    is_stopped and host.stop()
    server.crash()
    CONTROL and host.nw(f"vm remove --crashed {server.name}")
    next_run.gain(address), next_run.sh(f"ip link set eth0 address {server.mac}")
    is_stopped and host.start()
    next_run.add(pid=has_pid)
    ends = [client("outcome('waiting', 30)"), client("block('late') or outcome('late', 30)")]
    print("expected: ECONNRESET twice; came:", ends)
    return all("ECONNRESET" in str(end) for end in ends)


def case():
    host = Host(1, peers=())
    return all([gives_resets(host, 1, has_pid=True), gives_resets(host, 2, has_pid=False)])


run(case)
