#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""A host of a fleet drops pings. `doctor` fails on the others, but passes on that very host.

Control: nothing is dropped, and it passes.
"""

from rig.namespaces import CONTROL, NEARWIRE, main, sh, until

RULE = "table ip wall { chain in { type filter hook input priority 0; icmp type echo-request drop; }; }"


def case(rig):
    one, two = rig.host(), rig.host("host2", "10.77.0.2")
    one.join(two), two.join(one)
    one.start(), two.start()
    until(lambda: two.call("other_hosts"), 60, "the fleet")
    if not CONTROL:
        sh("nsenter", f"--net={two.netns}", "nft", RULE)
    done = sh("nsenter", f"--net={two.netns}", NEARWIRE, "doctor", "--state-dir", two.state, "--config", two.config, check=False)
    print(done.stdout)
    return done.returncode == 0 if CONTROL else "pings of host2, such as 10.77.0.2" in done.stdout


main(case)
