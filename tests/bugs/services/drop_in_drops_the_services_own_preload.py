#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""A unit has Environment=LD_PRELOAD= of its own, as for jemalloc, libfaketime or nss_wrapper. With the
drop-in that library is no longer loaded, and nothing says so. `nearwire run` and the runtimes keep it.

`control` leaves the drop-in out.
"""

from rig.box import CONTROL, Systemd, main, run


def case(host):
    machine = Systemd(host)
    run(
        "gcc",
        "-shared",
        "-fPIC",
        "-xc",
        "-",
        "-o",
        machine.root / "own.so",
        input="int geteuid(void) { return 4242; }",
    )
    unit = (
        "[Service]\nType=oneshot\nEnvironment=LD_PRELOAD=/own.so\nExecStart=/bin/sh -c 'id -u >/run/answer'\n"
    )
    machine.add_service("job", unit, drop_in=not CONTROL)
    came = machine.shell("systemctl start nearwire job; cat /run/answer").stdout.strip()
    print(f"expected: 4242, from the unit's own library\ncame:     {came}")
    return came == "4242"


main(case)
