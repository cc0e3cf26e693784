"""Runs the roles of a script in the VMs of a lab, step by step."""

import errno
import os
import select
import signal
import subprocess
import sys

NW = os.environ["NEARWIRE"]
ME = os.path.abspath(sys.modules["__main__"].__file__)
CONTROL = sys.argv[1:2] == ["control"]
os.environ.setdefault("NEARWIRE_LAB", f"case{os.getpid()}")


class SetUp(Exception):
    pass


def nw(*words):
    r = subprocess.run([NW, *map(str, words)], capture_output=True, text=True, timeout=40)
    if r.returncode:
        raise SetUp("%s: %s" % (" ".join(map(str, words)), r.stderr.strip()))
    return r.stdout.strip()


def start(vm, *args, plain=False):
    return subprocess.Popen(
        [
            NW,
            "lab",
            "exec",
            *["--plain"] * plain,
            vm,
            "--",
            sys.executable,
            "-u",
            ME,
            "role",
            *map(str, args),
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )


def hear(p, seconds=15):
    return p.stdout.readline().decode().strip() if select.select([p.stdout], [], [], seconds)[0] else None


def expect(p, word):
    line = hear(p)
    if not line or not line.startswith(word):
        raise SetUp("expected %r, heard %r" % (word, line))
    return line


def tell(p):
    p.stdin.write(b"\n")


def outcome(call):
    try:
        r = call()
        return "EOF" if r == b"" else "ok"
    except OSError as e:
        return errno.errorcode[e.errno]


def run(main, *shape):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        nw("lab", "up", *shape)
    except (SetUp, OSError) as e:
        print("could not set up:", e)
        sys.exit(2)
    try:
        code = main()
    except Exception as e:
        print("could not set up:", e)
        code = 2
    finally:
        subprocess.run([NW, "lab", "down"])
    sys.exit(code)
