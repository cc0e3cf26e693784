#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""Two hosts form a fleet, and one drops pings. `doctor` should fail on one of them.

Control: nothing is dropped, and it passes on both.
"""

import time

from rig.namespaces import CONTROL, NEARWIRE, main, sh

RULE = "table ip wall { chain in { type filter hook input priority 0; icmp type echo-request drop; }; }"


def passes(host):
    words = NEARWIRE, "doctor", "--state-dir", host.state, "--config", host.config
    done = sh("nsenter", f"--net={host.netns}", *words, check=False)
    print(done.stdout)
    return done.returncode == 0


def case(rig):
    one, two = rig.host(), rig.host("host2", "10.77.0.2")
    one.join(two), two.join(one)
    if not CONTROL:
        sh("nsenter", f"--net={two.netns}", "nft", RULE)
    one.start(), two.start()
    time.sleep(10)
    return (passes(one) and passes(two)) == CONTROL


main(case)
