"""Unchanged images under Debian's containerd, with nearwire-runc as its runtime."""

import json

import pytest
from container_host import RUNTIME
from harness import BUILD, NEARWIRE, wait_until
from images import image, write_test_images
from test_podman import BLOCKS, CONNECTION_LOST

BRIDGE = {"type": "bridge", "bridge": "shop0", "ipam": {"type": "host-local", "subnet": "10.22.0.0/24"}}


def start_containerd(host, plugins):
    network = {"cniVersion": "1.0.0", "name": "shop", "plugins": plugins}
    host.write("/etc/cni/net.d/shop.conflist", json.dumps(network))
    host.run("sh", "-ec", f"mkdir -p /opt/cni/bin; ln -sf /usr/lib/cni/* {BUILD}/lib/cni/* /opt/cni/bin")
    host.write("/etc/containerd/config.toml", 'version = 2\ndisabled_plugins = ["io.containerd.grpc.v1.cri"]')
    host.start("containerd").wait_for_output("successfully booted")
    for archive in write_test_images(host.folder):
        host.run("ctr", "image", "import", archive)


def start(host, name, kind, *arguments):
    options = ["--rm", "--read-only", "--cni", "--cgroup", f"{host.cgroup}/{name}"]
    container = [image(kind), name, "/program", *arguments]
    return host.start("ctr", "run", "--runc-binary", RUNTIME, *options, *container)


@pytest.mark.parametrize("with_plugin", [False, True])
def test_go_musl_and_glibc_images_and_exec_commands_use_rings(host, with_plugin):
    def vm(name):
        return f"default-{name}/eth0" if with_plugin else name

    host.start_agent()
    start_containerd(host, [BRIDGE] + [{"type": "nearwire"}] * with_plugin)
    start(host, "server", "go").wait_for_output("listening")
    address = host.vms()[vm("server")]
    clients = [start(host, kind, kind, address) for kind in ("musl", "glibc")]
    start(host, "idle", "glibc")
    host.expect_rings(*map(vm, ["server", "musl", "glibc"]))
    wait_until(lambda: host.run("ctr", "task", "list").stdout.count("RUNNING") == 4, "every container")
    done = host.run("ctr", "task", "exec", "--exec-id", "one", "idle", "/program", address, BLOCKS)
    assert done.stdout == "checked\n" and host.ring_bytes(vm("idle")) > 0.9 * BLOCKS * 4096

    host.run("ctr", "task", "kill", "--signal", "KILL", "server")
    assert [client.wait(30) for client in clients] == [CONNECTION_LOST] * 2
    wait_until(lambda: list(host.vms()) == [vm("idle")], "the ended containers to be removed")


def test_a_forced_delete_of_a_running_container_fails_a_partner_that_gets_no_fin(host):
    """containerd deletes so when the container's shim has been killed."""
    host.start_agent()
    start_containerd(host, [BRIDGE])
    start(host, "server", "go").wait_for_output("listening")
    [server] = host.ask("vm", "list")
    client = start(host, "client", "glibc", server["addresses"][0])
    host.expect_rings("client")
    host.run("nsenter", f"--net={server['netns']}", "ip", "link", "set", "eth0", "down")
    host.run(NEARWIRE, "agent", "drain")
    host.run(RUNTIME, "--root", "/run/containerd/runc/default", "delete", "--force", "server")
    assert client.wait(30) == CONNECTION_LOST
