"""Runs commands, waits for conditions, and talks to programs by lines."""

import os
import select
import subprocess
import sys
import time

from rig.verdict import NotSetUp, need

NEARWIRE = os.environ.get("NEARWIRE", "nearwire")
SCRIPT = os.path.abspath(sys.argv[0])
children = []


def run(*words, check=True, timeout=60, **options):
    """Returns the CompletedProcess. Options are subprocess.run's."""
    if "input" not in options:
        options.setdefault("stdin", subprocess.DEVNULL)
    words = [str(word) for word in words]
    done = subprocess.run(words, capture_output=True, text=True, timeout=timeout, **options)
    need(not check or done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout}{done.stderr}")
    return done


def nw(*words, **options):
    """Returns what `nearwire WORDS` prints."""
    return run(NEARWIRE, *words, **{"timeout": 40} | options).stdout.strip()


def until(test, seconds, what=None):
    """Returns the first true result of `test`. If there is none in time: False, or an error if `what` is given."""
    end = time.monotonic() + seconds
    while not (result := test()):
        if time.monotonic() > end:
            need(not what, f"waited in vain for {what}")
            return False
        time.sleep(0.03)
    return result


def spawn(*words, **options):
    """Starts a program for `hear` and `tell`."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    children.append(subprocess.Popen([str(word) for word in words], **pipes, **options))
    return children[-1]


def end_children():
    for child in reversed(children):
        child.kill(), child.wait()


def hear(child, seconds=15):
    is_ready = select.select([child.stdout], [], [], seconds)[0]
    return child.stdout.readline().decode().strip() if is_ready else "SILENT"


def expect(child, word):
    """The next line must start with the word. Returns the rest."""
    if not (line := hear(child)).startswith(word):
        raise NotSetUp(f"expected {word!r}, and heard {line!r}")
    return line[len(word) :].strip()


def tell(child, text=""):
    child.stdin.write(text.encode() + b"\n")
