"""Registering and listing VMs, and starting programs where little is installed."""

import json
import shutil
import subprocess

import pytest
from agent_helpers import LoneAgent
from harness import BUILD, NEARWIRE, wait_until


@pytest.fixture
def agent(folder):
    with LoneAgent(folder, "--set", "metrics.listen=:9740", "--set", "tcp.ports=22,8000-8099") as running:
        running.run("ip", "netns", "add", "web")
        running.run("ip", "-n", "web", "link", "add", "eth0", "up", "type", "veth")
        for address in "10.0.0.1/24", "fd00::1/64":
            running.run("ip", "-n", "web", "address", "add", address, "dev", "eth0")
        yield running


def add(agent, *options):
    warning = agent.cli("vm", "add", "web", "--netns", "/run/netns/web", *options).stderr
    [vm] = json.loads(agent.cli("vm", "list", "--json").stdout)
    return vm["addresses"], warning


def test_vm_add_finds_addresses_takes_prefixes_and_warns_of_a_wrong_one(agent):
    assert add(agent) == (["10.0.0.1", "fd00::1"], "")
    assert "10.0.0.1,fd00::1" in agent.cli("vm", "list").stdout
    assert add(agent, "--address", "10.0.0.1/24,FD00:0::1/64") == (["10.0.0.1", "fd00::1"], "")
    addresses, warning = add(agent, "--address", "10.0.0.11")
    assert addresses == ["10.0.0.11"]
    assert "does not have the address 10.0.0.11. It has: 10.0.0.1, fd00::1" in warning


def test_tenant_refuses_a_subject_that_nothing_can_match(agent):
    for subject, error in (
        ("db", "none of vm/NAME"),
        ("container/db ", "a space at one end"),
        ("container//db", "without the /"),
        ("id/f9c2bd37933f", "all 64 digits"),
    ):
        refused = agent.cli("tenant", "set", subject, "red", check=False)
        assert refused.returncode == 1 and error in refused.stderr
    subjects = ["container/shop/db", "id//run/containerd/runc/default:db", "id/" + "f" * 64]
    for subject in subjects:
        agent.cli("tenant", "set", subject, "red")
    assert [each["subject"] for each in json.loads(agent.cli("tenant", "list", "--json").stdout)] == subjects
    assert agent.cli("tenant", "unset", subjects[0]).stderr == ""
    assert "had no declaration" in agent.cli("tenant", "unset", subjects[0]).stderr


def test_port_ranges_are_taken_and_shown_as_ranges(agent):
    agent.cli("agent", "tcp", "--port", "9000-9002,23")
    agent.cli("agent", "tcp", "--port", "9001", "--undo")
    shown = agent.cli("status").stdout
    assert "ports 22-23 on TCP, ports 8000-8099 on TCP, port 9000 on TCP, port 9002 on TCP" in shown
    assert "up to 4096" in agent.cli("agent", "tcp", "--port", "1-65535", check=False).stderr


def test_metrics_on_a_bare_port_are_served_on_every_address(agent):
    for host in "127.0.0.1", "[::1]":
        assert "nearwire_up" in agent.run("curl", "--noproxy", "*", f"http://{host}:9740/metrics").stdout


def test_agents_find_each_other_by_a_name_that_appears_later(folder):
    (folder / "key").write_bytes(bytes(32))
    (folder / "key").chmod(0o600)
    (folder / "hosts").write_text("127.0.1.1 one\n10.0.0.1 one\n")
    with LoneAgent(folder) as place:
        place.run("mount", "--bind", folder / "hosts", "/etc/hosts")
        for address in "10.0.0.1", "10.0.0.2":
            place.run("ip", "address", "add", address, "dev", "lo")

        def start(name, *settings):
            options = [f"--set=fleet.{setting}" for setting in (f"key_file={folder}/key", *settings)]
            return place.start(NEARWIRE, "agent", "--state-dir", folder / name, *options)

        def reachable():
            status = json.loads(place.cli("status", "--json", "--state-dir", folder / "one").stdout)
            return status["hosts"][0]["fleet"]["reachable_hosts"]

        start("two", "listen=10.0.0.2:7946")
        start("one", "listen=one:7946", "peers=all.invalid").wait_for_output("peers_not_found")
        assert reachable() == 1
        with open(folder / "hosts", "a") as hosts:
            hosts.write("10.0.0.1 all.invalid\n10.0.0.2 all.invalid\n")
        wait_until(lambda: reachable() == 2, "the peer")


@pytest.mark.parametrize("missing", ["nothing", "proc", "lib"])
def test_run_starts_a_program_in_an_empty_read_only_root_whatever_is_missing(folder, missing):
    folder.chmod(0o755)
    for name in "bin", "lib/nearwire", "proc":
        (folder / name).mkdir(parents=True)
    shutil.copy(NEARWIRE, folder / "bin")
    shutil.copy("/bin/busybox", folder / "bin/sh")
    steps = {
        "root": f"mount --bind -o ro {folder} {folder}",
        "lib": f"mount --bind -o ro {BUILD}/lib/nearwire {folder}/lib/nearwire",
        "proc": f"mount -t proc proc {folder}/proc",
        "run": f'exec chroot --userspec 65534:65534 {folder} /bin/nearwire run "$@"',
    }
    script = " && ".join(step for name, step in steps.items() if name != missing)

    def run(*command):
        argv = ["unshare", "--mount", "--net", "sh", "-c", script, "-", *command]
        return subprocess.run(argv, capture_output=True, text=True, timeout=30)

    done = run("sh", "-c", 'echo "$LD_PRELOAD"; exit 7')
    assert done.returncode == 7, done.stderr
    if missing == "nothing":
        assert (done.stdout, done.stderr) == (":" * len("/lib/nearwire/libnearwire.so") + "\n", "")
    else:
        assert done.stdout == "\n" and "sh runs on plain TCP: " in done.stderr
    assert [run("--", program).returncode for program in ("absent", "/proc")] == [127, 126]


def test_run_leaves_a_32_bit_program_alone(folder):
    source = ".globl _start; _start: mov $1, %eax; mov $7, %ebx; int $0x80\n"
    build = ["gcc", "-m32", "-nostdlib", "-static", "-xassembler", "-", "-o", folder / "old"]
    subprocess.run(build, input=source, text=True, check=True)
    done = subprocess.run([NEARWIRE, "run", folder / "old"], capture_output=True, text=True, timeout=30)
    assert "runs on plain TCP: it is not an x86-64 program" in done.stderr
    assert done.returncode == subprocess.run(["env", folder / "old"], timeout=30).returncode
