#!/usr/bin/python3
# Status: open
# Fault: The drop-in's three steps each open and close a service's streams. If its `StandardOutput=file:` is a FIFO, the reader gets an empty stream with a clean end, and the service then hangs in its start.
# Harm: operations
# Rank: 70
# Needs: installed
"""A job writes to a FIFO, which another program reads to its end. systemd opens that for each command of the unit.

`control` leaves the drop-in out.
"""

from rig.box import CONTROL, Systemd, main, until

UNIT = "[Service]\nType=oneshot\nStandardOutput=file:/run/dump\nExecStart=/bin/echo the dump\n"


def case(host):
    machine = Systemd(host)
    machine.add_service("job", UNIT, drop_in=not CONTROL)
    machine.add_service("sink", "[Service]\nStandardOutput=file:/run/saved\nExecStart=/bin/cat /run/dump\n", drop_in=False)
    machine.shell("mkfifo /run/dump; systemctl start nearwire sink; systemctl start --no-block job")
    until(lambda: machine.shell("systemctl is-active sink", check=False).returncode != 0, "the reader's end")
    came = machine.shell("cat /run/saved").stdout
    state = machine.shell("sleep 1; systemctl show --value -p ActiveState -p SubState job").stdout.split()
    print(f"expected: 'the dump\\n'\ncame:     {came!r}, and the job is {state}")
    return came == "the dump\n"


main(case)
