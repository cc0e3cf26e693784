"""A writer is killed in a run, and the network loses its first two resets."""

from rig.commands import run
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect

LOSE_TWO = """table inet loss
delete table inet loss
table inet loss { chain out { type filter hook output priority 0; tcp flags & rst != 0 numgen inc mod 1000 < 2 drop; }; }"""


def reads_after_kill(wait="", reader_first="0", writer_first="0", kill=End.kill):
    """Returns what the reader's two reads give. The second follows `wait`, and has begun before the kill."""
    CONTROL or run(*in_vm("vm1", plain=True), "nft", "-f", "-", input=LOSE_TWO)
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    writer(writer_first), writer("c.send(b'last words')")
    came = [reader("c.recv(99)")]
    reader(reader_first), reader(f"end = background(lambda: {wait} c.recv(99))\n0")
    kill(writer)
    reader.tell("end(60)"), reader.is_silent(70)
    came.append(reader.hear())
    print(f"expected: 10 bytes and EOF\ncame:     {came}")
    return came
