"""Runs a script's functions in the VMs of a lab."""

import json
import os
import subprocess
import sys
import time

from talk import NW, run, started

LAB = os.environ.setdefault("NEARWIRE_LAB", "case")


def lab(*words):
    return run(NW, "lab", *words).strip()


def start(vm, role, *args, plain=False, prefix=()):
    """Runs one of the script's functions in a VM. It talks to us by lines."""
    words = [
        *prefix,
        NW,
        "lab",
        "exec",
        *["--plain"] * plain,
        vm,
        "--",
        sys.executable,
        "-u",
        os.path.abspath(sys.modules["__main__"].__file__),
        role.__name__,
        json.dumps(args),
    ]
    started.append(
        subprocess.Popen(list(map(str, words)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    )
    return started[-1]


def status(host=0):
    return json.loads(run(NW, "status", "--json"))["hosts"][host]


def warm(s, is_client, trips=40):
    """Enough round trips to move the connection to rings."""
    for _ in range(trips):
        if is_client:
            s.send(b"x"), s.recv(1), time.sleep(0.001)
        else:
            s.send(s.recv(1))
    return s


def in_a_lab(main, *options, prefix=()):
    if len(sys.argv) == 3:
        return vars(sys.modules["__main__"])[sys.argv[1]](*json.loads(sys.argv[2]))
    try:
        run(*prefix, NW, "lab", "up", *options)
        return main()
    except Exception as error:
        print("could not be set up:", repr(error))
        return 2
    finally:
        if os.environ.get("SHOW_LOG"):
            print(open(f"/run/nearwire/labs/{LAB}/logs/host0.log").read()[-5000:])
        subprocess.run([NW, "lab", "down"], stdout=subprocess.DEVNULL)
