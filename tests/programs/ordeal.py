"""What every real program goes through: on rings, then many migrations, then on rings again."""

import time
from pathlib import Path
from subprocess import PIPE

from harness import PYTHON
from migrator import Migrator

PEERS = Path(__file__).parent / "peers"
CLIENT, SERVER = "vm0", "vm1"
PORT = 7000
MIGRATIONS = 100

# A socket must take a burst of 4.5 MiB, as TCP's does. A ring has room for 1 MiB of that, so the rest may
# take TCP.
BURST_ON_TCP = 3584 << 10
RING_BYTES = 1 << 20

LATENESS = []  # For each call of `measure`, whether its bar was late.

HTTP_ECHO = (PYTHON, PEERS / "http_echo.py", PORT)


def endure(lab, step, vms=(CLIENT, SERVER), migrations=MIGRATIONS, **bar):
    """Calls `step`, which makes or watches traffic and checks it, over and over.

    Over 90% of the bytes must use rings before the migrations, counted from the lab's start, and again
    after them. During them, each departure waits until rings are in use. `bar` has options for `on_rings`.
    """
    measure(lab, step, since_start=True, **bar)
    with Migrator(lab, vms, migrations) as migrator:
        while migrator.running():
            step()
    lab.verify()
    measure(lab, step, **bar)


def watching(*processes):
    """A step for programs that keep their connections for the whole test, and exit on any error."""

    def step():
        time.sleep(0.1)
        for process in processes:
            process.assert_running()

    return step


def start_checker(lab, protocol, ipv6=False, **options):
    """Starts peers/checking_client.py against the server's VM. `finish()` gives its verdict."""
    # Passed as text, since another user may be unable to read the source folder.
    source = (PEERS / "checking_client.py").read_text()
    address = lab.addr(SERVER, ipv6)
    return lab.start(CLIENT, PYTHON, "-c", source, protocol, address, PORT, stdin=PIPE, **options)


def endure_checker(lab, protocol, server, vms=(CLIENT, SERVER), migrations=MIGRATIONS, **options):
    client = start_checker(lab, protocol, **options)
    lab.wait_for_ring_traffic()
    endure(lab, watching(client, server), vms, migrations)
    client.finish()


def measure(lab, step, **bar):
    """The bar must be met by 20 s. It is due after 2 s, and conftest.py limits how often it may be late."""
    start = time.monotonic()
    with lab.on_rings(**bar) as is_met:
        while time.monotonic() - start < 2:
            step()
        LATENESS.append(not is_met())
        while time.monotonic() - start < 20 and not is_met():
            step()
