"""The chained CNI plugin, behind Debian's bridge and host-local plugins."""

import json
import os
import shutil
import signal
import socket
import subprocess

import pytest
from harness import BUILD, PYTHON, skip_for_want_of, wait_until
from real_host import ASK, ECHO, RealHost, run


@pytest.fixture
def host(folder):
    with RealHost(folder) as made:
        yield made


# The next plugin of a chain deletes the link.
WITH_AND_WITHOUT_THE_LINK = pytest.mark.parametrize("link", ["deleted", "kept"])


@WITH_AND_WITHOUT_THE_LINK
def test_chained_namespaces_use_rings_and_del_fails_the_partner(host, link):
    host.start_agent()
    client, server = host.talk()
    host.wait_for_ring_traffic()
    host.plugin("CHECK", server, host.chained(required=True))
    for _ in range(2):
        host.plugin("DEL", server, host.chained())
    if link == "deleted":
        run("ip", "-n", server.name, "link", "delete", "eth0")
    assert client.wait(10) != 0
    assert "ConnectionResetError" in client.output() or "BrokenPipeError" in client.output()
    assert host.plugin("CHECK", server, host.chained(required=True), check=False)["code"] == 100


def test_del_fails_a_partner_that_the_host_redirected(host):
    host.start_agent()
    (server, address), (client, _) = host.attach("server"), host.attach("client")
    rules = f"""table ip services {{
        chain before {{ type nat hook prerouting priority -100; ip daddr 10.96.0.1 dnat to {address}; }}
        chain after {{ type nat hook postrouting priority 100; ct status dnat masquerade; }}; }}"""
    run("nsenter", f"--net={host.host}", "nft", rules)
    run("ip", "-n", client.name, "route", "add", "10.96.0.1", "via", "10.22.0.1")
    host.start("nsenter", f"--net={server}", PYTHON, "-c", ECHO)
    asker = host.start("nsenter", f"--net={client}", PYTHON, "-c", ASK, "10.96.0.1", stdin=subprocess.PIPE)
    wait_until(lambda: "ESTAB" in run("ss", "-N", server.name, "-t").stdout, "the connection")
    run("ip", "-n", server.name, "link", "set", "eth0", "down")
    host.plugin("DEL", server, host.chained())
    assert asker.wait(10) != 0 and "ConnectionAbortedError" in asker.output()


def attach_again(host, netns, **options):
    """Gives the namespace eth1 on a second network, and returns the plugin's answer."""
    ipam = {"type": "host-local", "subnet": "10.23.0.0/24", "dataDir": str(host.folder / "ipam")}
    bridge = {"type": "bridge", "name": "back", "bridge": "back0", "ipam": ipam}
    result = host.plugin("ADD", netns, bridge, IFNAME="eth1")
    chained = host.chained(result, name="back", required=True, **options)
    return host.plugin("ADD", netns, chained, check=False, IFNAME="eth1")


def addresses_of(host, netns):
    vms = host.status()["hosts"][0]["vms"]
    return [address for vm in vms if vm["netns"] == str(netns) for address in vm["addresses"]]


@pytest.mark.parametrize("lost, kept", [("eth0", "eth1"), ("eth1", "eth0")])
def test_del_of_one_network_fails_only_the_partners_on_that_one(host, lost, kept):
    host.start_agent()
    (server, _), (client, _) = host.attach("server"), host.attach("client")
    for netns in server, client:
        assert "ips" in attach_again(host, netns, tenant="shop")
    addresses = dict(zip(["eth0", "eth1"], addresses_of(host, server), strict=True))
    askers = {}
    for link, address in addresses.items():
        echo = ECHO.replace('""', repr(address))
        host.start("nsenter", f"--net={server}", host.nearwire, "run", PYTHON, "-c", echo)
        ask = ["nsenter", f"--net={client}", host.nearwire, "run", PYTHON, "-c", ASK, address]
        askers[link] = host.start(*ask, stdin=subprocess.PIPE)
    wait_until(lambda: host.status()["totals"]["shm_connections"] == 2, "both networks to use rings")
    host.plugin("DEL", server, host.chained(), IFNAME=lost)
    run("ip", "-n", server.name, "link", "delete", lost)
    assert askers[lost].wait(10) != 0
    assert addresses_of(host, server) == [addresses[kept]]
    host.wait_for_ring_traffic()
    askers[kept].finish()
    host.plugin("DEL", server, host.chained(), IFNAME=kept)
    assert addresses_of(host, server) == []


def empty_state_folder(host):
    shutil.rmtree(host.state / "containers")


@pytest.mark.parametrize("between", [lambda host: None, empty_state_folder])
def test_a_repeated_del_of_the_first_network_spares_the_second(host, between):
    host.start_agent()
    netns, _ = host.attach("pod")
    attach_again(host, netns, tenant="shop")
    second = addresses_of(host, netns)[1]
    host.plugin("DEL", netns, host.chained())
    between(host)
    host.plugin("DEL", netns, host.chained())
    assert addresses_of(host, netns) == [second]
    host.plugin("DEL", netns, host.chained(name="back"), IFNAME="eth1")
    assert names_of(host) == []


@pytest.mark.parametrize("call", ["CHECK", "ADD", "another network"])
def test_a_pod_is_still_known_once_the_state_folder_has_been_emptied(host, call):
    host.start_agent()
    netns, pod = host.netns("pod"), "K8S_POD_NAMESPACE=shop;K8S_POD_NAME=cart"
    chained = host.chained(host.bridge(netns), required=True)
    host.plugin("ADD", netns, chained, ARGS=pod)
    empty_state_folder(host)
    if call == "another network":
        assert "ips" in attach_again(host, netns, tenant="shop")
        host.plugin("DEL", netns, host.chained(name="back"), IFNAME="eth1")
    else:
        host.plugin(call, netns, chained, ARGS=pod)
    assert names_of(host) == ["shop/cart"]
    host.plugin("DEL", netns, chained, ARGS=pod)
    assert names_of(host) == []


def test_an_add_ends_if_the_agent_recalls_its_holder_with_no_addresses(host):
    host.start_agent()
    netns = host.netns("pod")
    result = host.bridge(netns)
    host.plugin("ADD", netns, host.chained(result))
    [file] = (host.state / "containers").glob("*.json")
    heir = json.loads(file.read_text()) | {"addresses": []}
    request = {"version": 1, "command": "note_enrolments", "name": heir["vm"]["name"], "enrolments": [heir]}
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(str(host.state / "control.sock"))
        agent.sendall(json.dumps(request).encode() + b"\n")
        assert "result" in json.loads(agent.makefile().readline())
    empty_state_folder(host)
    assert host.plugin("ADD", netns, host.chained(result)) == result
    assert names_of(host) == [heir["vm"]["name"]]


def test_gc_needs_no_files(host):
    host.start_agent()
    (kept, _), _ = host.attach("kept"), host.attach("forgotten")
    other = host.netns("other")
    host.plugin("ADD", other, host.chained(host.bridge(other), name="elsewhere"))
    empty_state_folder(host)
    valid = {"cni.dev/valid-attachments": [{"containerID": kept.name, "ifname": "eth0"}]}
    host.plugin("GC", host.host, host.chained(cniVersion="1.1.0", **valid))
    assert names_of(host) == [f"{kept.name}/eth0", f"{other.name}/eth0"]


def test_del_ends_a_restarted_container_whose_file_is_from_a_backup(host):
    host.start_agent()
    first, second = host.netns("first"), host.netns("second")
    chained = host.chained({"ips": [{"address": "10.22.0.7/24"}]}, required=True)
    host.plugin("ADD", first, chained, CONTAINERID="db")
    backup = shutil.copytree(host.state / "containers", host.folder / "backup")
    host.plugin("DEL", first, chained, CONTAINERID="db")
    run("umount", "--lazy", first)
    host.plugin("ADD", second, chained, CONTAINERID="db")
    shutil.copytree(backup, host.state / "containers", dirs_exist_ok=True)
    host.plugin("DEL", second, chained, CONTAINERID="db")
    assert names_of(host) == []


@pytest.mark.parametrize("migrates", [False, True])
def test_a_container_that_was_removed_by_command_stays_removed(host, migrates):
    host.start_agent()
    (pod, address), (other, _) = host.attach("pod"), host.attach("other")
    if migrates:
        host.ask("vm", "depart", f"{pod.name}/eth0")
    host.ask("vm", "remove", f"{pod.name}/eth0")
    host.ask("agent", "leave")
    host.ask("agent", "reload")
    host.ask("agent", "leave", "--undo")
    wait_until(lambda: names_of(host), "the other's return")
    assert names_of(host) == [f"{other.name}/eth0"]
    chained = host.chained({"ips": [{"address": address}]}, required=True)
    host.plugin("ADD", pod, chained)
    assert names_of(host) == [f"{other.name}/eth0"]
    host.plugin("DEL", pod, chained)
    host.plugin("ADD", pod, chained)
    host.ask("agent", "leave")
    host.ask("agent", "leave", "--undo")
    wait_until(lambda: len(names_of(host)) == 2, "the return of both")


def test_a_container_that_has_migrated_back_is_one_again(host):
    host.start_agent()
    (pod, _), (other, _) = host.attach("pod"), host.attach("other")
    name = f"{pod.name}/eth0"

    def names_after_undoing_a_leave():
        host.ask("agent", "leave")
        host.ask("agent", "leave", "--undo")
        wait_until(lambda: names_of(host), "the return")
        return names_of(host)

    def migrate_away():
        host.ask("vm", "depart", name)
        host.ask("vm", "remove", name)

    def migrate_away_and_back():
        migrate_away()
        host.ask("vm", "arrive", name, "--netns", pod, "--tenant", "shop")

    migrate_away_and_back()
    assert names_after_undoing_a_leave() == [f"{other.name}/eth0", name]
    migrate_away_and_back()
    migrate_away()
    assert names_after_undoing_a_leave() == [f"{other.name}/eth0"]


def test_undoing_a_leave_needs_no_files_and_spares_what_has_been_deleted(host):
    host.start_agent()
    (kept, _), (deleted, _) = host.attach("kept"), host.attach("deleted")
    empty_state_folder(host)
    host.ask("agent", "leave")
    host.ask("agent", "reload")
    host.plugin("DEL", deleted, host.chained())
    run("ip", "-n", deleted.name, "link", "delete", "eth0")
    host.ask("agent", "leave", "--undo")
    wait_until(lambda: names_of(host), "the return")
    assert names_of(host) == [f"{kept.name}/eth0"]
    host.plugin("DEL", kept, host.chained())
    assert names_of(host) == []


@pytest.mark.parametrize("key, value", [("required", "true"), ("tenant", 7), ("stateDir", None)])
def test_a_value_of_the_wrong_type_is_named(host, key, value):
    refusal = host.plugin("ADD", host.host, host.chained({"ips": []}) | {key: value}, check=False)
    assert refusal["code"] == 7 and f'"{key}" must be' in refusal["msg"]


def test_del_of_one_network_leaves_a_departed_vm_departed(host):
    host.start_agent()
    netns, address = host.attach("pod")
    attach_again(host, netns, tenant="shop")
    host.ask("vm", "depart", *names_of(host))
    host.plugin("DEL", netns, host.chained(), IFNAME="eth1")
    [vm] = host.status()["hosts"][0]["vms"]
    assert (vm["state"], vm["addresses"]) == ("departed", [address])


def test_a_container_that_starts_while_the_agent_is_frozen_is_registered_afterwards(host):
    agent = host.start_agent()
    netns = host.netns("pod")
    result = host.bridge(netns)
    worker = host.status()["hosts"][0]["worker_pid"]
    agent.send_signal(signal.SIGSTOP)
    os.waitpid(agent.pid, os.WUNTRACED)
    os.kill(worker, signal.SIGSTOP)
    refusal = host.plugin("ADD", netns, host.chained(result, required=True), check=False)
    assert "no agent answers" in refusal["msg"]
    os.killpg(agent.pid, signal.SIGCONT)
    wait_until(lambda: names_of(host) == [f"{netns.name}/eth0"], "the registration")


def test_a_second_network_of_another_tenant_is_refused_with_its_cause(host):
    host.start_agent()
    netns, address = host.attach("pod")
    assert "give both the same tenant" in attach_again(host, netns)["msg"]
    host.plugin("DEL", netns, host.chained(name="back"), IFNAME="eth1")
    assert addresses_of(host, netns) == [address]


def test_containers_use_rings(host):
    def enter(netns, command):
        bundle = host.folder / netns.name
        (bundle / "root").mkdir(parents=True)
        shared = [path for path in ("/usr", "/bin", "/lib", "/lib64", str(BUILD)) if os.path.exists(path)]
        mounts = [{"destination": path, "source": path, "options": ["bind", "ro"]} for path in shared]
        namespaces = [
            {"type": "pid"},
            {"type": "mount"},
            {"type": "ipc"},
            {"type": "network", "path": str(netns)},
        ]
        configuration = {
            "ociVersion": "1.0.2",
            "root": {"path": "root"},
            "process": {
                "args": command,
                "cwd": "/",
                "env": ["PATH=/usr/bin"],
                "user": {"uid": 65534, "gid": 65534},
            },
            "mounts": [{"destination": "/proc", "type": "proc", "source": "proc"}, *mounts],
            "linux": {"namespaces": namespaces},
        }
        (bundle / "config.json").write_text(json.dumps(configuration))
        names.append(netns.name)
        return [*runtime, "run", "--bundle", bundle, netns.name]

    runtime = ["runc", "--root", host.folder / "runc"]
    names = []
    try:
        if (trial := run(*enter(host.netns("trial"), ["true"]), check=False)).returncode != 0:
            skip_for_want_of(f"a kernel that runs containers: {trial.stderr}")
        host.start_agent()
        client, _ = host.talk(enter)
        host.wait_for_ring_traffic()
        client.finish()
    finally:
        for name in names:
            run(*runtime, "delete", "--force", name, check=False)


def test_a_container_starts_without_an_agent_unless_one_is_required(host):
    netns = host.netns("pod")
    result = host.bridge(netns)
    assert host.plugin("ADD", netns, host.chained(result)) == result
    assert "no agent" in host.plugin("ADD", netns, host.chained(result, required=True), check=False)["msg"]
    host.plugin("DEL", netns, host.chained(result, required=True))


def names_of(host):
    return [vm["name"] for vm in host.status()["hosts"][0]["vms"]]


def test_status_fails_only_without_an_agent_that_is_required(host):
    def status(**options):
        return host.plugin("STATUS", host.host, host.chained(cniVersion="1.1.0", **options), check=False)

    assert status() is None and status(required=True)["code"] == 50
    host.start_agent()
    assert status(required=True) is None


@WITH_AND_WITHOUT_THE_LINK
def test_gc_removes_what_the_runtime_has_forgotten_in_that_network_alone(host, link):
    host.start_agent()
    client, server = host.talk()
    other = host.netns("other")
    pod = "IgnoreUnknown=1;K8S_POD_NAMESPACE=shop;K8S_POD_NAME=cart"
    host.plugin("ADD", other, host.chained(host.bridge(other), name="elsewhere"), ARGS=pod)
    host.wait_for_ring_traffic()
    kept = server.name.replace("server", "client")
    valid = {"cni.dev/valid-attachments": [{"containerID": kept, "ifname": "eth0"}]}
    assert host.plugin("GC", host.host, host.chained(cniVersion="1.1.0", **valid)) is None
    assert names_of(host) == [f"{kept}/eth0", "shop/cart"]
    if link == "deleted":
        run("ip", "-n", server.name, "link", "delete", "eth0")
    assert client.wait(10) != 0
    host.plugin("DEL", other, host.chained(name="elsewhere"))
    assert names_of(host) == [f"{kept}/eth0"]


def test_an_address_is_free_again_when_its_container_vanished_with_no_del(host):
    host.start_agent()
    result = {"ips": [{"address": "10.22.0.7/24"}]}
    first, second = host.netns("first"), host.netns("second")
    host.plugin("ADD", first, host.chained(result, required=True))
    assert "belongs to" in host.plugin("ADD", second, host.chained(result, required=True), check=False)["msg"]
    host.plugin("DEL", second, host.chained())
    run("umount", "--lazy", first)
    host.plugin("ADD", second, host.chained(result, required=True))
    assert names_of(host) == [f"{second.name}/eth0"]


def test_bad_calls_get_the_specified_errors(host):
    def code(command, configuration):
        return host.plugin(command, host.host, configuration, check=False)["code"]

    assert "1.0.0" in host.plugin("VERSION", host.host, host.chained())["supportedVersions"]
    assert code("ADD", host.chained(cniVersion="0.1.0")) == 1
    assert code("PAINT", host.chained()) == 4
    assert code("ADD", host.chained()) == 7
    assert (
        code("ADD", host.chained({"ips": [{"interface": 3, "address": "10.0.0.1/8"}], "interfaces": []})) == 7
    )
    garbled = run(BUILD / "lib/cni/nearwire", input="{", env={"CNI_COMMAND": "ADD"}, check=False)
    assert (garbled.returncode, json.loads(garbled.stdout)["code"]) == (1, 6)


def test_a_reload_that_never_gives_the_link_back_fails_the_partner_once_it_ends(host):
    host.start_agent()
    client, server = host.talk()
    host.wait_for_ring_traffic()
    (host.folder / "network").write_text('echo "$CONFIGURATION" | "$PLUGIN"; echo deleted; read -r _')
    variables = {
        "CNI_COMMAND": "DEL",
        "CNI_CONTAINERID": server.name,
        "CNI_IFNAME": "eth0",
        "CONFIGURATION": json.dumps(host.chained(cniVersion="1.0.0", name="shop")),
        "PLUGIN": str(BUILD / "lib/cni/nearwire"),
    }
    podman = host.start("bash", "-c", "exec -a podman sh network reload", env=os.environ | variables,
                        cwd=host.folder, stdin=subprocess.PIPE)
    podman.wait_for_output("deleted")
    host.wait_for_ring_traffic()
    podman.kill_group()
    assert client.wait(10) != 0
    assert names_of(host) == [server.name.replace("server", "client") + "/eth0"]
