"""Runs a script's functions on a host that is made of namespaces of its own."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

from talk import NW, run, started


def spawn(*words, **options):
    started.append(
        subprocess.Popen(
            list(map(str, words)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, **options
        )
    )
    return started[-1]


def start(vm, role, *args, plain=False, prefix=()):
    """Runs one of the script's functions in a namespace (None: the host's). It talks to us by lines."""
    return spawn(
        *(["ip", "netns", "exec", vm] if vm else []),
        *prefix,
        *([] if plain else [NW, "run", "--"]),
        sys.executable,
        "-u",
        os.path.abspath(sys.modules["__main__"].__file__),
        role.__name__,
        json.dumps(args)
    )


def status():
    return json.loads(run(NW, "status", "--json"))["hosts"][0]


def start_agent(*options, prefix=()):
    log = open(os.environ["NEARWIRE_STATE_DIR"] + ".log", "a")
    agent = spawn(*prefix, NW, "agent", "--config", "/dev/null", *options, stderr=log)
    for _ in range(100):
        if os.path.exists(os.environ["NEARWIRE_STATE_DIR"] + "/control.sock"):
            return agent
        time.sleep(0.1)
    raise RuntimeError("the agent did not start")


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
    if len(sys.argv) == 3:
        return vars(sys.modules["__main__"])[sys.argv[1]](*json.loads(sys.argv[2]))
    if "OWN_HOST" not in os.environ:
        os.execvpe(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                sys.executable,
                os.path.abspath(sys.modules["__main__"].__file__),
                *sys.argv[1:],
            ],
            {**os.environ, "OWN_HOST": "1"},
        )
    folder = tempfile.mkdtemp(prefix=os.environ.pop("NEARWIRE_LAB", "case") + "-")
    os.environ["NEARWIRE_STATE_DIR"] = folder + "/agent"
    try:
        run("mount", "-t", "tmpfs", "none", "/run")
        run("ip", "link", "set", "lo", "up")
        run("ip", "link", "add", "br0", "up", "type", "bridge")
        return main()
    except Exception as error:
        print("could not be set up:", repr(error))
        return 2
    finally:
        for child in reversed(started):
            child.kill()
            child.wait()
        if os.environ.get("SHOW_LOG"):
            print(open(folder + "/agent.log").read()[-6000:])
        shutil.rmtree(folder, ignore_errors=True)
