"""Runs a script's functions on a host that is made of namespaces of its own."""

import os
import shutil
import sys
import tempfile

from rig.commands import NEARWIRE as NW, SCRIPT, end_children, hear, run, spawn, tell, until
from rig.lab import status
from rig.roles import play_role_if_asked, role_command
from rig.verdict import CONTROL, judge


def start(vm, role, *args, plain=False, prefix=()):
    """Runs one of the script's functions in a namespace (None: the host's). It talks to us by lines."""
    return spawn(*["ip", "netns", "exec", vm] * bool(vm), *prefix, *[NW, "run", "--"] * (not plain), *role_command(role, *args))


def start_agent(*options, prefix=()):
    log = open(os.environ["NEARWIRE_STATE_DIR"] + ".log", "a")
    agent = spawn(*prefix, NW, "agent", "--config", "/dev/null", *options, stderr=log)
    until(lambda: os.path.exists(os.environ["NEARWIRE_STATE_DIR"] + "/control.sock"), 10, "the agent")
    return agent


def add_vm(name, address, bridge="br0", gateway=None, register=True, options=()):
    run("ip", "netns", "add", name)
    run("ip", "link", "add", "v" + name, "type", "veth", "peer", "name", "eth0", "netns", name)
    run("ip", "link", "set", "v" + name, "master", bridge, "up")
    run("ip", "-n", name, "address", "add", address, "dev", "eth0")
    for link in ("lo", "eth0"):
        run("ip", "-n", name, "link", "set", link, "up")
    if gateway:
        run("ip", "-n", name, "route", "add", "default", "via", gateway)
    if register:
        run(NW, "vm", "add", name, "--netns", "/run/netns/" + name, *options)


def on_a_host_of_its_own(main):
    """The host is a fresh network and mount namespace, so nothing outside is touched or left behind."""
    play_role_if_asked()
    if "OWN_HOST" not in os.environ:
        words = ["unshare", "--net", "--mount", sys.executable, SCRIPT, *sys.argv[1:]]
        os.execvpe("unshare", words, os.environ | {"OWN_HOST": "1"})
    folder = tempfile.mkdtemp(prefix=os.environ.pop("NEARWIRE_LAB", "case") + "-")
    os.environ["NEARWIRE_STATE_DIR"] = folder + "/agent"
    try:
        run("mount", "-t", "tmpfs", "none", "/run")
        run("ip", "link", "set", "lo", "up")
        run("ip", "link", "add", "br0", "up", "type", "bridge")
        sys.exit(judge(main))
    finally:
        end_children()
        if os.environ.get("SHOW_LOG"):
            print(open(folder + "/agent.log").read()[-6000:])
        shutil.rmtree(folder, ignore_errors=True)
