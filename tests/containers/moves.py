"""Real moves by CRIU. test_moves.py runs these on Debian's kernel. With $CRIU, pytest runs them here."""

import json
import os
import re
import time

import pytest
import test_containerd
from container_host import PATIENCE, RUNTIME
from harness import BUILD, NEARWIRE, TEST_BIN, wait_until
from two_hosts import ADDRESSES, CONNECTIONS, HERE, PYTHON, SERVER, TALKER, TwoHosts

# A VM that went missing in a migration used to be given up after 1.5 s.
LONG_MOVE = 4
QUIETLY = "</dev/null >/dev/null 2>&1"
# It sleeps on unread bytes and a reset, in a call that any handler would end, with all signals but one
# blocked.
SLEEPER = f"""import ctypes, os, signal, socket, sys, time
while (c := socket.socket()).connect_ex(("{SERVER}", 7000)): time.sleep(.1)
while not os.path.exists(sys.argv[1] + "/sleep"): c.send(b"x"); c.recv(1); time.sleep(.005)
own = socket.create_server(("127.0.0.1", 7001)); lost = socket.create_connection(own.getsockname())
own.close()
c.send(b"unread"); c.recv(6, socket.MSG_PEEK | socket.MSG_WAITALL)
woken = []; signal.signal(signal.SIGUSR1, lambda *_: woken.append(1))
signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals() - {{signal.SIGUSR1}})
os.mkdir(sys.argv[1] + "/asleep"); ctypes.CDLL(None).pause()
try: lost.recv(1)
except ConnectionResetError: woken.append("reset")
c.send(b" and more"); os.symlink(f"{{woken}} {{c.recv(15, socket.MSG_WAITALL)}}", sys.argv[1] + "/read")"""
# It sends nothing more, so only an agent can tell it of a crash.
WAITER = f"""import os, socket, sys, time
while (c := socket.socket()).connect_ex(("{SERVER}", 7000)): time.sleep(.1)
c.send(b"x"); c.recv(1); os.mkdir(sys.argv[1] + "/asleep")
try: c.recv(1)
except OSError as error: os.symlink(f'["{{type(error).__name__}}", 0]', sys.argv[1] + "/failure")"""
# A parent and its child share each connection. Each in turn echoes for a while.
RELAY = """import os, select, socket, time
listener = socket.create_server(("", 7000)); peers = [listener.accept()[0] for _ in range(6)]
ends = socket.socketpair(); ends[0].send(b"."); baton = ends[os.fork() == 0]
while baton.recv(1):
    for _ in range(100):
        for peer in select.select(peers, [], [])[0]: peer.sendall(peer.recv(65536))
    baton.send(b".")"""


@pytest.fixture
def site(folder):
    with TwoHosts(folder) as made:
        yield made


def start_pair(site, *options, with_plugin=False, clients_options=()):
    site.use_podman(with_plugin)
    site.start("server", site.hosts[0], *TALKER, "serve", options=options)
    site.start("client", site.hosts[0], *TALKER, "echo", SERVER, site.shared, options=clients_options)
    site.expect_rings()


def expect_reset(site):
    error, at = wait_until(site.failure, "the client's error", PATIENCE)
    assert error in ("ConnectionResetError", "BrokenPipeError")
    return at


def expect_no_fence(host, patience):
    tables = "ip -all netns exec nft list tables"
    wait_until(lambda: "nearwire" not in host.sh(tables), "the fences to be lifted", patience)


def delay_runtime(host):
    """Leaves the address up with no sockets, and no word from the runtime, until a segment has come."""
    segments = "ip -all netns exec nstat -as TcpOutRsts | grep -q Tcp"
    script = f'#!/bin/sh\ncase " $* " in *" restore "*) until {segments}; do sleep .1; done; esac\n'
    host.write("/opt/nearwire/bin/nearwire-runc", f'{script}exec {RUNTIME} "$@"\n')
    host.run("chmod", "+x", "/opt/nearwire/bin/nearwire-runc")


def install_another_build(host):
    parts = "bin/nearwire bin/nearwire-runc lib/nearwire/libnearwire.so lib/nearwire/nearwire-loader"
    host.sh(f"""mkdir -p /opt/nearwire; cd {BUILD}; cp --parents {parts} /opt/nearwire
            echo other >>/opt/nearwire/lib/nearwire/libnearwire.so""")


def test_both_ends_follow_each_other_to_another_build_and_return_to_rings(site):
    install_another_build(site.hosts[1])
    start_pair(site)
    site.move("server")
    site.move("client")
    site.expect_rings()
    assert site.hosts[0].vms() == {}


def test_a_late_runtime_resets_nothing_and_a_crash_on_the_next_host_does(site):
    # Otherwise no segment comes if the frozen server's kernel has acknowledged every request.
    start_pair(site, clients_options=["--env=PROBE=1"])
    delay_runtime(site.hosts[1])
    site.move("server")
    site.expect_answers()
    expect_no_fence(site.hosts[1], PATIENCE)
    site.hosts[1].sh("ip -all netns exec ip link set eth0 down; podman kill server")
    expect_reset(site)


def test_the_plugin_takes_a_restored_container_for_the_same_vm(site):
    start_pair(site, with_plugin=True)
    [before] = [vm for vm in site.hosts[0].ask("vm", "list") if vm["name"] == "server"]
    site.move("server")
    site.expect_answers()
    assert [vm["incarnation"] for vm in site.hosts[1].ask("vm", "list")] == [before["incarnation"]]


def test_a_container_that_runs_on_returns_to_rings(site):
    start_pair(site)
    host = site.hosts[0]
    assert host.podman("container", "checkpoint", "server", check=False).returncode != 0
    site.expect_rings()
    host.podman("container", "checkpoint", "--tcp-established", "--leave-running", "server")
    site.expect_rings()


def test_partners_get_errors_only_after_the_time_limit(site):
    limit = 20
    start_pair(site, f"--annotation=nearwire/move-seconds={limit}")
    began = time.time()
    site.checkpoint("server")
    assert expect_reset(site) > began + limit


def test_a_crash_during_the_partners_move_reaches_it_afterwards(site):
    site.use_podman()
    source, target = site.hosts
    site.start("server", source, *TALKER, "serve")
    site.start("client", source, *PYTHON, "-c", WAITER, site.shared)
    wait_until((site.shared / "asleep").exists, "the client to sleep", PATIENCE)
    site.checkpoint("client")
    source.sh("ip -all netns exec ip link set eth0 down; podman kill server; podman rm -f server")
    site.restore("client", target)
    expect_reset(site)


def add_namespace(host, name):
    """Its link is left out of the network."""
    address = ADDRESSES[name]
    host.sh(f"""ip netns add {name}
            ip link add {name} up type veth peer eth0 address 02:99:00:00:01:{address[-2:]} netns {name}
            ip -n {name} address add {address}/24 dev eth0
            ip -n {name} link set eth0 up; ip -n {name} link set lo up""")


def start_by_runc(site, clients_host):
    """Returns the beginning of a command to the runtime."""
    bundle = site.folder / "bundle"
    source = site.hosts[0]
    source.sh(f"mkdir -p {bundle}/rootfs/tmp; cd {bundle}; runc spec; ln -s usr/lib usr/lib64 rootfs")
    config = json.loads((bundle / "config.json").read_text())
    config["process"] |= {"terminal": False, "args": [*map(str, TALKER), "serve"]}
    for path in "/usr", str(HERE):
        config["mounts"].append({"source": path, "destination": path, "options": ["bind", "ro"]})
    config["annotations"] = {"nearwire/tenant": "shop"}
    config["linux"]["cgroupsPath"] = f"{source.cgroup}/server"
    [network] = [each for each in config["linux"]["namespaces"] if each["type"] == "network"]
    network["path"] = "/run/netns/server"
    (bundle / "config.json").write_text(json.dumps(config))
    runc = f"cd {bundle}; {RUNTIME}"
    add_namespace(source, "server")
    source.sh(f"ip link set server master lan; {runc} create server {QUIETLY}; {runc} start server")
    start_bare(site, "client", *TALKER, "echo", SERVER, site.shared, host=clients_host)
    site.where["server"] = source
    return runc


def move_by_runc(site, runc):
    source, target = site.hosts
    source.sh(f"{runc} checkpoint --tcp-established server; ip link del server")
    add_namespace(target, "server")
    target.sh("ip link set server master lan")
    target.start("sh", "-c", f"{runc} restore --tcp-established server {QUIETLY}")
    site.where["server"] = target


def test_runc_alone_moves_a_container_and_restores_it_in_the_foreground(site):
    runc = start_by_runc(site, site.hosts[1])
    site.expect_answers()
    move_by_runc(site, runc)
    site.expect_rings()


def test_a_paused_container_stays_so_after_a_backup_and_can_be_moved(site):
    source = site.hosts[0]
    runc = start_by_runc(site, source)
    site.expect_rings()
    source.sh(f"{runc} pause server; {runc} checkpoint --tcp-established --leave-running server")
    assert json.loads(source.sh(f"{runc} state server"))["status"] == "paused"
    source.sh(f"{runc} resume server")
    site.expect_rings()
    source.sh(f"{runc} pause server")
    move_by_runc(site, runc)
    site.expect_answers()


def description(name, pid):
    return [name, f"--netns=/run/netns/{name}", f"--pid={pid}", "--tenant=shop"]


def start_bare(site, name, *command, host=None):
    """Returns its process id, which is free on the other host too."""
    host = site.where[name] = host or site.hosts[0]
    add_namespace(host, name)
    start = f"""ip link set {name} master lan; echo {ADDRESSES[name][-2:]}000 >/proc/sys/kernel/ns_last_pid
            cd /; setsid nsenter --net=/run/netns/{name} "$@" </dev/null >/dev/null 2>&1 & echo $!"""
    pid = host.run("sh", "-ec", start, "sh", NEARWIRE, "run", "--", *command).stdout.strip()
    host.nearwire("vm", "add", *description(name, pid))
    return pid


def move_bare(site, name, pid, departure, arrival, locks="", dumping=""):
    """The two lists have the options of `vm depart` and `vm arrive`."""
    source = site.where[name]
    target = site.where[name] = site.other_than(source)
    criu = f"nsenter --net=/run/netns/{name} criu --tcp-established --network-lock nftables -D {site.shared}"
    source.nearwire("vm", "depart", name, *departure)
    source.sh(f"{criu} dump {locks} {dumping} -t {pid}; ip link del {name}")
    time.sleep(LONG_MOVE)
    add_namespace(target, name)
    target.sh(f"{criu} restore {locks} -d; ip link set {name} master lan")
    target.nearwire("vm", "arrive", *description(name, pid), *arrival)


def test_bare_criu_takes_its_time_and_returns_to_rings(site):
    commands = {"server": ["serve"], "client": ["echo", SERVER, site.shared]}
    pids = {name: start_bare(site, name, *TALKER, *words) for name, words in commands.items()}
    site.expect_rings()
    for name, pid in pids.items():
        move_bare(site, name, pid, ["--images", site.shared], ["--images", site.shared])
    site.expect_rings()
    wait_until(lambda: site.hosts[0].vms() == {}, "the first host to let go of them", PATIENCE)

    # With other first numbers, the same two sockets prove nothing.
    host = site.hosts[1]
    file = host.sh("ls /run/nearwire/restored/*.json").split()[0]
    saved = json.loads(host.sh(f"cat {file}"))
    for connection in saved:
        connection["first_bytes"]["sent"] ^= 4096
    host.write(file, json.dumps(saved))
    host.nearwire("vm", "depart", "server")
    host.nearwire("vm", "arrive", "server")
    refusals = "could not confirm"
    wait_until(lambda: host.nearwire("ss").stdout.count(refusals) >= CONNECTIONS, "refusals", PATIENCE)
    site.expect_answers()
    assert host.on_rings("server") == 0


def test_pre_dumps_on_rings_spoil_nothing(site):
    commands = {"server": ["serve"], "client": ["echo", SERVER, site.shared]}
    pids = {name: start_bare(site, name, *TALKER, *words) for name, words in commands.items()}
    for name, pid in pids.items():
        for number, earlier in enumerate(["", f"--prev-images-dir ../{name}0"]):
            site.expect_rings()
            (images := site.shared / f"{name}{number}").mkdir()
            criu = f"nsenter --net=/run/netns/{name} criu"
            site.hosts[0].sh(f"{criu} pre-dump --track-mem {earlier} -D {images} -t {pid}")
    site.expect_rings()
    for name, pid in pids.items():
        images = ["--images", site.shared]
        move_bare(site, name, pid, images, images, dumping=f"--track-mem --prev-images-dir {name}1")
        (site.shared / "parent").unlink()
    site.expect_rings()


def test_relatives_still_know_of_each_other_after_a_restore(site):
    pid = start_bare(site, "server", *PYTHON, "-c", RELAY)
    start_bare(site, "client", *TALKER, "echo", SERVER, site.shared, host=site.hosts[1])
    site.expect_answers()
    move_bare(site, "server", pid, ["--images", site.shared], ["--images", site.shared], "--file-locks")
    for _ in range(4):
        site.expect_answers()


def test_a_sleeper_is_dumped_after_a_plain_departure_and_sleeps_on(site):
    start_bare(site, "server", *TALKER, "serve")
    pid = start_bare(site, "client", *PYTHON, "-c", SLEEPER, site.shared)
    wait_until(lambda: site.hosts[0].ring_bytes("server") > 100, "rings", PATIENCE)
    (site.shared / "sleep").touch()
    wait_until((site.shared / "asleep").exists, "the client to sleep", PATIENCE)
    assert site.hosts[0].sh("ip netns exec client ss -Htn").split()[1] == "0", "the bytes are not in the ring"
    [vm] = [vm for vm in site.hosts[0].ask("vm", "list") if vm["name"] == "client"]
    move_bare(site, "client", pid, [], ["--incarnation", vm["incarnation"]])
    site.hosts[1].run("kill", "-USR1", pid)
    wait_until((site.shared / "read").is_symlink, "the client to read", PATIENCE)
    assert os.readlink(site.shared / "read") == "[1, 'reset'] b'unread and more'"


def test_the_lab_moves_a_vm_by_criu(make_lab):
    with_criu = {"PATH": f"{os.path.dirname(os.environ.get('CRIU', '/usr/sbin/'))}:{os.environ['PATH']}"}
    lab = make_lab(2, 2, env=with_criu)
    apart = ["sh", "-c", 'cd /; setsid "$@" </dev/null >/dev/null 2>&1 &', "sh"]
    lab.run("vm0", *apart, TEST_BIN / "container_echo")
    lab.run("vm1", *apart, TEST_BIN / "container_ask_glibc", lab.addr("vm0"))
    lab.wait_for_ring_traffic(PATIENCE)

    def sockets_inode():
        return re.search(r"ino:\d+", lab.run("vm1", "ss", "-Htne", plain=True).stdout)[0]

    before = sockets_inode()
    for vm in "vm0", "vm1":
        lab.migrate(vm, "host1", "--criu")
        lab.verify()
    moved = lab.totals()["shm_bytes"]
    wait_until(lambda: lab.totals()["shm_bytes"] > moved + 10**6, "checked bytes on rings", PATIENCE)
    assert sockets_inode() != before


def test_containerd_checkpoints_a_container_on_rings(host):
    host.start_agent()
    test_containerd.start_containerd(host, [test_containerd.BRIDGE])
    test_containerd.start(host, "server", "go").wait_for_output("listening", timeout=PATIENCE)
    client = test_containerd.start(host, "client", "glibc", host.vms()["server"])
    host.expect_rings("server", "client", timeout=PATIENCE)
    host.write("/etc/criu/runc.conf", "tcp-established\n")  # ctr has no option for that
    host.run("ctr", "task", "checkpoint", "server")
    host.expect_rings("server", "client", timeout=PATIENCE)
    client.assert_running()
