"""One machine's part of a lab that spans several. The machines keep in step by their clocks alone."""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

VXLAN_PORT = 4789
TARGET_RATE = 5600  # Larkspur's requests a second that make 2 GB/s


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--prefix", type=Path, default=Path("build"), help="holds bin/nearwire")
    parser.add_argument("--machines", type=lambda text: text.split(","), required=True,
                        help="every machine's IPv4 address, with commas")
    parser.add_argument("--machine", type=int, required=True, help="this one's position among them, from 0")
    parser.add_argument("--key-file", type=Path, required=True, help="the same on every machine")
    parser.add_argument("--start", type=int, required=True, help="Unix time, a little ahead; also the seed")
    parser.add_argument("--mtu", type=int, default=1450, help="50 below the network's")
    parser.add_argument("--local-share", type=float, default=0.999, help="of calls, that stay on their host")


def wait_until(moment: float) -> None:
    if (left := moment - time.time()) < -1:
        raise SystemExit(f"this machine is {-left:.1f} s behind the others")
    time.sleep(max(0, left))


class Lab:
    def __init__(self, prefix: Path) -> None:
        self.command = prefix / "bin/nearwire"
        self.listed = self.ask("lab", "list", "--json")

    def ask(self, *words: str) -> Any:
        return json.loads(subprocess.check_output([self.command, *words]))

    def set_tcp(self, name: str, value: str) -> None:
        """Sets net.ipv4.tcp_NAME in every VM that is running."""
        for vm in self.ask("lab", "list", "--json")["vms"]:
            if vm["state"] == "running":
                subprocess.run([self.command, "lab", "exec", "--plain", vm["name"], "--",
                                "sysctl", "-q", f"net.ipv4.tcp_{name}={value}"], check=True)


@contextmanager
def joined_lab(given: argparse.Namespace, size: int, hosts: int, vms: int, turn: int = 0,
               options: Sequence[str] = ()) -> Iterator[Lab]:
    """Joins the machines in fleets of `size`. Each turn has its own key and port, as labs may overlap."""
    command = given.prefix / "bin/nearwire"
    fleet, place = divmod(given.machine, size)
    with tempfile.NamedTemporaryFile() as key:
        key.write(given.key_file.read_bytes() + f"{given.start} {turn}".encode())
        key.flush()
        subprocess.run([command, "lab", "up", f"--hosts={hosts}", f"--vms={vms}", f"--mtu={given.mtu}",
                        "--machines", ",".join(given.machines[fleet * size:][:size]), f"--machine={place}",
                        f"--key-file={key.name}", f"--vxlan-port={VXLAN_PORT + turn}",
                        *options],
                       check=True, stdout=subprocess.DEVNULL)
    try:
        yield Lab(given.prefix)
    finally:
        subprocess.run([command, "lab", "down"], check=True, stdout=subprocess.DEVNULL)
