"""How the kernel of a `rig.pair` program has seen its connection `c` end."""

from rig.commands import until

ESTABLISHED = "01"


class KernelsEnd:
    """It makes no call of the program's on the socket, whose guest might make up for the wrong end."""

    def __init__(self, end):
        self.table, self.inode = f"/proc/{end.p.pid}/net/tcp", str(end("os.fstat(c.fileno()).st_ino"))

    def now(self):
        states = [row[3] for row in map(str.split, open(self.table)) if row[9] == self.inode]
        return "a reset" if not states else "a FIN" if states != [ESTABLISHED] else None

    def wait(self):
        return until(self.now, 60, "the connection's end")
