#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.4.0
"""The only other host runs release 0.4.0, which heeds no pause. `fleet pause` must not succeed in silence if that host
then resets its connections in the pause.

`control` has both hosts on this release.
"""

import signal
import time

from rig.namespaces import CONTROL, NEARWIRE, OLD, main, sh


def case(rig):
    def plug(*words):
        for port in "p2", "p4":
            sh("ip", "-n", rig.namespaces[0], "link", "set", port, *words)

    one, two = rig.host("one", "10.77.0.1"), rig.host("two", "10.77.0.2", NEARWIRE if CONTROL else OLD)
    one.join(two), two.join(one), one.start(), two.start()
    db, web = rig.vm("db", "10.77.0.12"), rig.vm("web", "10.77.0.11")
    db.add(one), web.add(two)
    ask, echo = rig.talk(web, db, None)
    time.sleep(2)
    notice = one.ask("fleet", "pause", "60", check=False)
    one.signal(signal.SIGSTOP), plug("nomaster"), time.sleep(4), plug("master", "br0"), one.signal(signal.SIGCONT)
    time.sleep(5)
    print(f"expected: a warning or failure, or no error\ncame:     status {notice.returncode} {notice.stderr!r}, and {ask.lines}")
    return bool(notice.stderr) or not ask.said("error")


main(case)
