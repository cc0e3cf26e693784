"""Has a peer's map redirect bytes just before a hand-back's deletion: dropped_bytes.py ROUNDS TRIAL...

It needs a kernel that allows iterators. The trial `tcp` is the control.
"""

import contextlib
import functools
import io
import sys
import tempfile
import time
from pathlib import Path

from foreign_map import ForeignMap
from harness import Lab, wait_until
from test_rerouting import Pair


def send(pair: Pair, data: bytes) -> None:
    pair.client(rf'exec("try: c.send({data!r})\nexcept OSError: pass")')


def stream(lab: Lab, trial: str, pause: Path, in_the_instant: bool) -> tuple[bytes | str, int]:
    pair, foreign = Pair(lab), ForeignMap("redirect")
    pair.connect() if trial == "tcp" else pair.connect_on_rings()
    foreign.hook(pair.server)
    send(pair, b"1111")
    foreign.add(pair.client)
    is_held = in_the_instant and trial != "tcp"
    if is_held:
        pause.touch()
    began = time.monotonic()
    pair.server.tell("p = subprocess.Popen(['/usr/bin/head', '-c12'], stdin=c, stdout=-1, env={}); 0")
    if is_held:
        wait_until(lambda: pause.stat().st_size, "the deletion")
        send(pair, b"2222")
        pause.unlink()
    pair.server.hear()
    took_ms = round((time.monotonic() - began) * 1000)
    send(pair, b"2222" * (not is_held) + b"33334444")
    got = pair.server("p.stdout.read() if p.wait() == 0 else 'error'")
    pair.end()
    foreign.close()
    return got, took_ms


for trial in sys.argv[2:]:
    with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stdout(io.StringIO()):
        pause = Path(folder, "pause")
        with Lab(1, 2, env={"TRIAL": trial, "PAUSE": str(pause)}) as lab:
            lab.start = functools.partial(lab.start, plain=trial == "tcp")
            for instant in [False, True] * int(sys.argv[1]):
                when = "in the instant" if instant else "later"
                print(trial, when, *stream(lab, trial, pause, instant), file=sys.stderr)
