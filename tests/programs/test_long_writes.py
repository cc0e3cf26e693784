"""A write that begins on TCP moves up to a ring before it returns."""

import random

import pytest
from harness import PYTHON
from ordeal import CLIENT, PEERS, PORT, SERVER


@pytest.mark.parametrize("call", ["write", "writev", "sendfile"])
def test_one_call_moves_up(lab, folder, call):
    (folder / "original").write_bytes(random.randbytes(200_000_000))
    peer, where = (PYTHON, PEERS / "long_write.py"), (lab.addr(SERVER), PORT, folder / "original")
    receiver = lab.serve(SERVER, PORT, *peer, "receive", *where)
    with lab.on_rings(share=0.5):
        lab.run(CLIENT, *peer, call, *where)
        receiver.finish()
