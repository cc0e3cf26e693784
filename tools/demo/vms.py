"""`sudo make demo-vms`: Redis between two VMs with kernels of their own, one of which migrates away and back.

QEMU emulates them, in network namespaces that end with this program. tests/vms boots them.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

from harness import BUILD
from machines import EAGER, PATIENCE, Host, Rig, Vm

SAMPLE_SECONDS = 3


class Counter:
    """A client that has Redis count, over one connection. A lost or repeated request would show."""

    def __init__(self, client: Vm, server: Vm) -> None:
        server.serve(6379, "redis-server", "--protected-mode", "no", "--save", "", env=EAGER)
        # It is paced so that its output does not pile up during a migration.
        words = "-h", server.address, "-r", -1, "-i", 0.002, "INCR", "n"
        self._program = client.start("redis-cli", *words, env=EAGER)
        self._client, self._server, self.replies = client, server, 0

    def _sample(self) -> tuple[int, int]:
        """Checks replies for a while. Returns the bytes that the client has sent on rings, and over TCP."""
        before, end = self._client.host.totals(self._client), time.monotonic() + SAMPLE_SECONDS
        while time.monotonic() < end:
            self.replies += 1
            if (reply := self._program.read_line().strip()) != str(self.replies):
                sys.exit(f"Reply {self.replies} is wrong: {reply}")
        after = self._client.host.totals(self._client)
        return after["shm_bytes"] - before["shm_bytes"], after["tcp_bytes"] - before["tcp_bytes"]

    def show_path(self) -> None:
        """Waits until all bytes take the path that they should."""
        together, deadline = self._client.host is self._server.host, time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            on_rings, on_tcp = self._sample()
            print(f"  {on_rings:7,} bytes on rings, {on_tcp:7,} over TCP, {self.replies:7,} replies checked")
            if (on_rings > 0, on_tcp > 0) == (together, not together):
                return
        sys.exit(f"The connection has not moved to {'rings' if together else 'TCP'}.")


def migrate(vm: Vm, host: Host) -> None:
    print(f"\nnearwire vm migrate {vm.name}: from {vm.host.folder.name} to {host.folder.name}, live")
    vm.migrate(host)


def main() -> None:
    if os.geteuid() != 0:
        sys.exit("This needs root: run sudo make demo-vms")
    (BUILD / "tests").mkdir(exist_ok=True)
    print("Booting two VMs on Debian's kernel. They are emulated, so this shows nothing about speed.")
    with tempfile.TemporaryDirectory(prefix="nearwire-demo-") as folder:
        with Rig(Path(folder), ["redis-server", "redis-cli"]) as rig:
            home, away = rig.add_host(), rig.add_host()
            client, server = rig.boot(home, 2)
            print(f"\nredis-cli in {client.name} talks to Redis in {server.name}, on one host")
            counter = Counter(client, server)
            counter.show_path()
            for host in away, home:
                migrate(server, host)
                counter.show_path()
            print(f"\nnearwire vm list\n{home.run('vm', 'list')}")
            print(f"One connection, two migrations, and all {counter.replies:,} replies were right.")


if __name__ == "__main__":
    main()
