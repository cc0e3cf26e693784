"""The package under a live systemd, which is PID 1 of a container with a minimal Debian in it."""

import subprocess

import pytest
from debian_system import make_debian
from harness import PYTHON, wait_until
from machine import NETWORK, Machine
from real_host import ASK, ECHO, run

INSTALL = "apt-get install --yes --reinstall --no-install-recommends /nearwire.deb"


@pytest.fixture
def machine(package, folder):
    root = folder / "root"
    make_debian(root, package)
    with Machine(root, "--system-call-filter=bpf") as made:
        yield made


def check_drop_in(machine):
    """Two services of another user talk on the loopback link."""
    for name, program in ("echo", ECHO), ("ask", ASK.replace("[0], [], []", "[], [], []")):
        unit = f"[Service]\nUser=nobody\nExecStart={PYTHON} /{name}.py 127.0.0.1\n"
        unit += {"echo": "SystemCallFilter=@system-service\n", "ask": "SystemCallFilter=~@mount\n"}[name]
        for path, text in (f"/{name}.py", program), (f"/etc/systemd/system/{name}.service", unit):
            run(*machine.inside("tee", path), input=text)
        drop_ins = f"/etc/systemd/system/{name}.service.d"
        machine.shell(f"mkdir -p {drop_ins}; ln -s /usr/share/nearwire/nearwire.conf {drop_ins}/")
    machine.shell("ip link add uplink up type veth; ip address add 10.9.0.1/24 dev uplink")
    machine.shell("systemctl daemon-reload; systemctl restart echo ask")
    wait_until(lambda: machine.shell("nearwire ss host").stdout.count(" shm ") == 2, "the services' rings")
    machine.shell("systemctl is-active ask; systemctl stop ask echo")
    # Under a filter that kills for making a child, the same program runs on TCP.
    machine.shell("echo SystemCallFilter=~clone >> /etc/systemd/system/echo.service")
    machine.shell("systemctl daemon-reload; systemctl start echo")
    wait_until(lambda: machine.shell("ss -Htln sport = 7000").stdout, "the filtered service")
    machine.shell("systemctl is-active echo; systemctl stop echo")
    # A name with escapes gets the library too, and the stopped services leave nothing behind.
    unit = "[Service]\nType=oneshot\nStandardOutput=file:/run/output\nExecStart=printenv LD_PRELOAD\n"
    run(*machine.inside("tee", "/etc/systemd/system/show@.service"), input=unit)
    machine.shell("cd /etc/systemd/system; cp -a echo.service.d show@.service.d")
    shown = machine.shell("systemctl daemon-reload; systemctl start 'show@a\\x2db'; cat /run/output")
    place = ":" * len("/usr/lib/nearwire/libnearwire.so")  # as the library itself leaves it
    assert shown.stdout == f"{place}\n"
    assert machine.shell("ls /run/nearwire-services").stdout == "show@ax2db.service\n"
    # A change to the unit's own list is taken up.
    machine.shell("echo Environment=LD_PRELOAD=libm.so.6 >> /etc/systemd/system/show@.service")
    shown = machine.shell("systemctl daemon-reload; systemctl start 'show@a\\x2db'; cat /run/output")
    assert shown.stdout == f"libm.so.6:{place}\n"


def test_the_unit_survives_kills_hangs_upgrades_and_removal_without_dropping_a_connection(machine):
    machine.shell(INSTALL)
    machine.shell("nearwire doctor")
    assert (machine.unit("ActiveState"), machine.unit("UnitFileState")) == ("active", "enabled")
    machine.shell(NETWORK)
    machine.start_in("db", ECHO)
    client = machine.start_in("web", ASK, "10.0.0.2", stdin=subprocess.PIPE)
    machine.wait_for_ring_traffic()

    for restarts, name in enumerate(["KILL", "STOP"], 1):
        machine.shell(f"kill -{name} {machine.unit('MainPID')}")
        wait_until(lambda: machine.unit("NRestarts") == str(restarts), f"a restart after SIG{name}")
        machine.wait_for_ring_traffic()
    assert "Watchdog timeout" in machine.shell("journalctl --unit nearwire").stdout

    def adoptions():
        return machine.shell("journalctl --unit nearwire").stdout.count("channels_adopted")

    before = adoptions()
    machine.shell("systemctl restart nearwire")
    wait_until(lambda: adoptions() > before, "the rings to outlive a restart")
    supervisor = machine.unit("MainPID")
    machine.shell("echo 'budget = 7' >/etc/nearwire/agent.toml")
    assert machine.shell("systemctl reload nearwire", check=False).returncode != 0
    machine.shell("echo 'budget = \"64MiB\"' >/etc/nearwire/agent.toml")
    machine.shell(INSTALL)
    assert "64.0 MiB" in machine.shell("nearwire status").stdout
    assert machine.unit("MainPID") == supervisor
    machine.wait_for_ring_traffic()

    check_drop_in(machine)
    machine.shell("apt-get purge --yes nearwire")
    assert machine.unit("LoadState") == "not-found"
    assert machine.shell(f"kill -0 {supervisor}", check=False).returncode != 0
    client.assert_running()
    client.finish()


def test_a_removal_detaches_the_programs_for_tickets_from_the_configured_cgroup(machine):
    def programs():
        return run("bpftool", "cgroup", "show", machine.from_outside(cgroup)).stdout.count("nearwire_")

    machine.shell(INSTALL)
    cgroup = machine.shell("findmnt --noheadings --types cgroup2 --output TARGET").stdout.split()[0] + "/vms"
    machine.shell(f"mkdir {cgroup}; sed -i '1i cgroup = \"{cgroup}\"' /etc/nearwire/agent.toml")
    machine.shell("systemctl reload nearwire")
    assert programs() == 2
    machine.shell("apt-get remove --yes nearwire")
    assert programs() == 0


def test_a_service_that_starts_during_a_removal_does_not_bring_the_agent_back(machine):
    machine.shell(INSTALL)
    unit = "[Unit]\nStartLimitIntervalSec=0\n[Service]\nType=oneshot\nExecStart=/bin/true\n"
    run(*machine.inside("tee", "/etc/systemd/system/job.service"), input=unit)
    drop_ins = "/etc/systemd/system/job.service.d"
    machine.shell(f"mkdir {drop_ins}; ln -s /usr/share/nearwire/nearwire.conf {drop_ins}/")
    # The service starts in the step that waits, which comes after the agent has been stopped.
    step = "/usr/share/nearwire/retire-library"
    machine.shell(f"sed -i 's|^sleep 2$|systemctl start job; touch /run/started; &|' {step}")
    machine.shell("systemctl daemon-reload; systemctl is-active nearwire")
    machine.shell("apt-get remove --yes nearwire; test -e /run/started")
    assert machine.unit("ActiveState") == "inactive"
    machine.shell(INSTALL)
    assert machine.unit("ActiveState") == "active"

    # A removal that is killed in that step keeps nothing from starting.
    machine.shell(f"sed -i 's|^sleep 2$|kill -KILL 0|' {step}")
    assert machine.shell("setsid --wait dpkg --remove nearwire", check=False).returncode != 0
    assert machine.unit("ActiveState") == "inactive"
    machine.shell("systemctl start nearwire")
    assert machine.unit("ActiveState") == "active"
