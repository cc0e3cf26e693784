"""Unchanged images under Debian's podman, with nearwire-runc as its runtime."""

import json

import pytest
from container_host import RUNTIME
from harness import NEARWIRE, wait_until
from images import CONTENTS, image, write_test_images

SERVER = "10.88.0.10"
CONNECTION_LOST = 3
BLOCKS = 10_000  # A tenth of them take half a second, in which a busy machine pairs a connection.
# There is no systemd here, and a test may not be allowed to raise its limits.
SETTINGS = """
[containers]
default_ulimits = ["nofile=1024:4096", "nproc=4096:4096"]
[network]
network_backend = "netavark"
[engine]
cgroup_manager = "cgroupfs"
events_logger = "none"
"""


class Podman:
    def __init__(self, host):
        self.host = host
        host.write("/etc/containers/containers.conf", SETTINGS)
        for archive in write_test_images(host.folder):
            self("load", "--input", archive)

    def __call__(self, *words, **options):
        return self.host.run("podman", *words, **options)

    def start(self, name, kind, *arguments, options=()):
        options = ["--detach", "--read-only", "--cgroup-parent", self.host.cgroup, *options]
        return self("--runtime", RUNTIME, "run", "--name", name, *options, image(kind), *arguments)

    def start_server(self, *options):
        return self.start("server", "go", options=["--ip", SERVER, *options])

    def is_under_nearwire(self, name):
        pid = json.loads(self("inspect", name).stdout)[0]["State"]["Pid"]
        program = self.host.run("readlink", f"/proc/{pid}/exe").stdout
        if program.endswith(("runc\n", "bin/nearwire\n")):  # it is still starting
            return self.is_under_nearwire(name)
        return "libnearwire.so" in self.host.run("cat", f"/proc/{pid}/maps").stdout


@pytest.fixture
def podman(host):
    return Podman(host)


def test_go_musl_and_glibc_images_and_exec_commands_use_rings(host, podman):
    agent = host.start_agent()
    podman.start_server()
    for kind in "musl", "glibc":
        podman.start(kind, kind, SERVER)
    podman.start("idle", "musl")
    assert sorted(host.vms()) == ["glibc", "idle", "musl", "server"] and host.vms()["server"] == SERVER
    host.expect_rings("server", "musl", "glibc")
    assert podman("exec", "idle", "/program", SERVER, BLOCKS).stdout == "checked\n"
    assert host.ring_bytes("idle") > 0.9 * BLOCKS * 4096
    assert "nearwire" not in podman("diff", "idle").stdout

    podman("kill", "server")
    assert podman("wait", "musl", "glibc").stdout.split() == [str(CONNECTION_LOST)] * 2
    wait_until(lambda: list(host.vms()) == ["idle"], "the ended containers to be removed")
    podman("start", "server", "musl")
    host.expect_rings("server", "musl")
    events = [json.loads(line) for line in agent.output().splitlines()]
    assert [event for event in events if event["level"] != "info" or event.get("crashed")] == []


def test_a_profile_that_kills_for_making_a_child_leaves_the_program_on_tcp(host, podman):
    host.start_agent()
    podman.start_server()
    rule = {"names": ["wait4"], "action": "SCMP_ACT_KILL_PROCESS"}
    host.write("/etc/deadly.json", json.dumps({"defaultAction": "SCMP_ACT_ALLOW", "syscalls": [rule]}))
    podman.start("client", "musl", SERVER, 1000, options=["--security-opt", "seccomp=/etc/deadly.json"])
    assert podman("wait", "client").stdout == "0\n" and podman("logs", "client").stdout == "checked\n"


def test_containers_start_without_an_agent_and_move_to_rings_when_one_comes(host, podman):
    podman.start_server()
    podman.start("client", "glibc", SERVER)
    podman.start("gone", "glibc")
    assert podman("exec", "gone", "/program", SERVER, 100).stdout == "checked\n"
    podman("rm", "--force", "--time", 0, "gone")
    host.start_agent()
    assert sorted(host.vms()) == ["client", "server"]
    host.expect_rings("server", "client")


def test_a_container_can_opt_out_or_in_and_choose_its_name(host, podman):
    host.start_agent()
    podman.start("out", "glibc", options=["--annotation", "nearwire/enabled=false"])
    podman.start("out-by-variable", "glibc", options=["--env", "NEARWIRE_ENABLED=False"])
    podman.start("misspelt", "glibc", options=["--annotation", "nearwire/enabled=flase"])
    assert "'flase', and should be true or false" in podman("logs", "misspelt").stderr
    host.write("/etc/nearwire/agent.toml", "containers.by_default = false")
    podman.start("silent", "glibc")
    wishes = ["nearwire/enabled=true", "nearwire/name=shop", "nearwire/tenant=blue"]
    for name in "in", "twin":
        podman.start(name, "glibc", options=[f"--annotation={wish}" for wish in wishes])
    assert {vm["name"]: vm["tenant"] for vm in host.ask("vm", "list")} == {"shop": "blue", "shop-2": "blue"}
    names = ["out", "out-by-variable", "misspelt", "silent", "in", "twin"]
    assert [name for name in names if podman.is_under_nearwire(name)] == ["in", "twin"]


def test_a_shared_namespace_stays_registered_while_anyone_uses_it(host, podman):
    host.start_agent()
    podman.start_server()
    wiring = """ip netns add own; ip link add own0 up master podman0 type veth peer eth0 netns own
                ip -n own link set eth0 up; ip -n own address add 10.88.0.99/16 dev eth0"""
    host.run("sh", "-ec", wiring)
    outsider = host.start("nsenter", "--net=/run/netns/own", NEARWIRE, "run", CONTENTS["glibc"][0], SERVER)
    shared = ["--network", "ns:/run/netns/own"]
    podman.start("first", "glibc", options=shared)
    podman.start("second", "musl", SERVER, options=shared)
    podman("rm", "--force", "--time", 0, "first")
    assert host.vms() == {"server": SERVER, "first": "10.88.0.99"}
    host.expect_rings("first")
    podman("rm", "--force", "--time", 0, "second")
    assert list(host.vms()) == ["server"]
    before = host.ask("status")["vms"]["server"]["tcp_bytes"]
    wait_until(lambda: host.ask("status")["vms"]["server"]["tcp_bytes"] > before + 4 * 10**6, "bytes on TCP")
    outsider.assert_running()


def test_a_container_with_users_of_its_own_uses_rings(host, podman):
    host.start_agent()
    podman.start_server()
    podman.start("client", "glibc", SERVER, options=["--uidmap", "0:200000:65536"])
    host.expect_rings("client")


def test_assess_names_the_containers_that_would_use_rings(host, podman):
    plain = ["--annotation", "nearwire/enabled=false"]
    podman.start_server(*plain)
    podman.start("client", "musl", SERVER, options=plain)
    host.start(CONTENTS["glibc"][0], SERVER)
    report = host.ask("assess", "--seconds", 1)
    [pair] = report["pairs"]
    assert pair["ends"] == [{"vm": name, "program": "program"} for name in ("client", "server")]
    shares = {name: figures["byte_share"] for name, figures in report["classes"].items()}
    assert shares["rings"] > 0 and shares["host"] > 0 and shares["rings"] + shares["host"] > 0.99


def like_crio(*own):
    """The options with which podman stands in for CRI-O, for a pod that has these annotations of its own."""
    keys = ["cri-o.ContainerType=container", "cri-o.SandboxName=k8s_web_shop_1_0"]
    keys += ["pod.name=web", "pod.namespace=shop"]
    chosen = ["nearwire/name=chosen", "nearwire/tenant=chosen"]
    return [f"--annotation={each}" for each in (*chosen, *own, *(f"io.kubernetes.{key}" for key in keys))]


def names_and_tenants(host):
    return [(vm["name"], vm["tenant"]) for vm in host.ask("vm", "list")]


def test_a_pod_of_crio_is_one_vm_whose_owner_chooses_neither_name_nor_tenant(host, podman):
    host.start_agent()
    podman.start_server(*like_crio())
    podman.start("client", "glibc", SERVER, options=["--network=container:server", *like_crio()])
    assert names_and_tenants(host) == [("shop/web", "kubernetes")]
    host.expect_rings("shop/web")


@pytest.mark.parametrize(
    "forged, expected",
    [
        (["nearwire/enabled=false", "nearwire/adopted=true"], [("shop/web", "kubernetes")]),
        (["io.kubernetes.cri.container-type=sandbox", "io.kubernetes.cri.sandbox-name=chosen"], []),
        (["io.kubernetes.cri.container-type=sandbox", "nearwire/adopted=true"], []),
    ],
)
def test_a_pod_of_crio_gains_nothing_by_forged_annotations(host, podman, forged, expected):
    host.start_agent()
    podman.start_server(*like_crio(*forged))
    assert names_and_tenants(host) == expected
