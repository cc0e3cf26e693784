#!/usr/bin/python3
# Status: fixed
"""A migration as the manual tells it: `vm depart`, the source's --pid process ends as a hypervisor's does,
`vm arrive` on the target 0.8 s later, then `vm remove` on the source. The VM lives and answers throughout.
Yet 0.6 s after the process's end every quiet connection to it is reset, on every host, with no challenge.
With the argument `alone` the hosts have no fleet, which is the default: then the target's `vm arrive` comes
first, only the source's `vm remove` is 0.8 s late, and even busy connections are reset.

Control: the source's process ends after `vm arrive` and `vm remove`.
"""

import sys
import time

from rig.namespaces import CONTROL, QUIET, main, until


def case(rig):
    alone = sys.argv[1:] == ["alone"]
    one, two = rig.host("host1", "10.77.0.1"), rig.host("host2", "10.77.0.2")
    if not alone:
        one.join(two), two.join(one)
    one.start(), two.start()
    until(lambda: alone or one.status()["fleet"]["reachable_hosts"] == 2, 10, "the fleet")
    web = rig.vm("web", "10.77.0.11")
    web.add(one)
    right = True
    print("expected: in each round, the busy connection is fine, and the quiet one gives b'hello'")
    for round in range(3):
        db, old, new = rig.vm(f"db{round}", f"10.77.0.2{round}"), rig.anchor(), rig.anchor()
        arrive = [
            "vm",
            "arrive",
            db.name,
            "--netns",
            db.netns,
            "--tenant",
            "",
            "--incarnation",
            db.add(one, "--pid", old.pid),
        ]
        busy, _ = rig.talk(web, db)
        quiet = web.python(one.command, QUIET, db.address)
        quiet.said("connected", 10, "the quiet client")
        one.wait_for_rings()

        one.ask("vm", "depart", db.name, "--to", "host2")
        time.sleep(1)
        if alone:
            two.ask(*arrive, "--pid", new.pid)
        if not CONTROL:
            old.kill()
        time.sleep(0.8)
        two.ask(*arrive, "--pid", new.pid)
        one.ask("vm", "remove", db.name)
        old.kill()
        time.sleep(2)
        quiet.tell()
        talking, result = busy.is_talking(), quiet.said("result", 5)
        print(f"came:     busy: {'fine' if talking else busy.said('error')}; quiet: {result}")
        right &= talking and result == "result b'hello'"
        busy.kill()
    return right


main(case)
