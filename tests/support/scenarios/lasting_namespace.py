"""Two containers, one after the other, in a namespace that someone else has made."""

from rig.box import CONTROL, run

WIRING = """ip netns add x; ip link add x0 up type veth peer eth0 netns x
            ip -n x link set eth0 up; ip -n x address add 10.9.0.2/24 dev eth0"""


def next_container_is_itself(host, go, come_back, after=lambda: None):
    """The first is deleted between `go` and `come_back`, or in the control before them."""

    def start(name, tenant):
        options = f"--name={name}", "--network=ns:/run/netns/x", f"--annotation=nearwire/tenant={tenant}"
        host.podman_run("-d", *options, command=["sleep", "600"])

    def delete():
        run("podman", "rm", "-f", "-t0", "first")

    host.use_podman()
    host.start_agent()
    run("sh", "-ec", WIRING)
    start("first", "red")
    assert len(host.vms()) == 1
    for step in (delete, go, come_back) if CONTROL else (go, delete, come_back):
        step()
    start("second", "blue")
    after()
    came = [vm["tenant"] for vm in host.ask("vm", "list")]
    print(f"expected: one VM, of the tenant blue\ncame:     {came}")
    return came == ["blue"]
