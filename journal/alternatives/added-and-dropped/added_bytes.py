"""Prints what a reader gets behind rewriter.py: added_bytes.py ROUNDS TRIAL... `tcp` is the control."""

import contextlib
import functools
import io
import itertools
import subprocess
import sys
import time
from pathlib import Path

from harness import PYTHON, Lab
from test_rerouting import Pair

READ = r"exec('try: got = read(4)\nexcept OSError as error: got = str(error.errno).encode()'); got"
CASES = [("together", True), *itertools.product(["prompt", "withholding"], [True, False])]


def stream(lab: Lab, pair: Pair, trial: str, kind: str, arrives_first: bool) -> bytes:
    pair.connect() if trial == "tcp" else pair.connect_on_rings()
    script = Path(__file__).with_name("rewriter.py")
    rewriter = Lab.start(lab, "vm1", PYTHON, "-S", script, pair.port, kind, plain=True, stdin=subprocess.PIPE)
    rewriter.wait_for_output("ready")
    pair.client("c.sendto(b'head', c.getpeername())")  # as with a spill, the kernel gets this write
    got: bytes = pair.server(READ)
    pair.client("c.send(b'body')")
    if not arrives_first:
        pair.server.tell(READ)
        time.sleep(0.1)
    print(file=rewriter.stdin, flush=True)
    rewriter.wait_for_output("let go")
    got += (pair.server(READ) if arrives_first else pair.server.hear()) + pair.server(READ)
    rewriter.finish()
    return got


for trial in sys.argv[2:]:
    with contextlib.redirect_stdout(io.StringIO()), Lab(1, 2, env={"TRIAL": trial}) as lab:
        lab.start = functools.partial(lab.start, plain=trial == "tcp")
        pair = Pair(lab)
        for kind, first in CASES:
            got = [stream(lab, pair, trial, kind, first) for _ in range(int(sys.argv[1]))]
            when = "before" if first else "after"
            good = got.count(b"head+addbody")
            print(f"{trial}: {kind}, {when} the read: {good} of {len(got)} right {set(got)}", file=sys.stderr)
