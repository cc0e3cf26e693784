"""A VM with no `--pid`, whose crash its orchestrator reports."""

from rig.hosts import Host, Vm, need, until


def records_of(host):
    return host.status()["fleet"]["addresses"]


def partner_is_reset(before_crash):
    """`before_crash` gets the VM's host."""
    one, two = Host(1), Host(2)
    server, client = Vm("db", one, "10.0.0.2"), Vm("web", two, "10.0.0.1")
    until(lambda: all(each.status()["fleet"]["reachable_hosts"] == 2 for each in (one, two)), 60, "the fleet")
    for vm in server, client:
        vm.add(pid=False)
        until(lambda: records_of(one) == records_of(two), 60, "the same records")
    server("serve()")
    need(client("dial('c', '10.0.0.2', 0)") == "ok", "no connection")
    client("block('c')")
    before_crash(one)
    server.crash()
    one.nw("vm remove db --crashed")
    end = client("outcome('c', 30)")
    print("expected: ECONNRESET\ncame:    ", end)
    return bool(end) and end[0] == "ECONNRESET"
