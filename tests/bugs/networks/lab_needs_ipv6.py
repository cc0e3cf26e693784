#!/usr/bin/python3
# Status: fixed
# Ringless: It checks only that a lab starts.
# Needs: debian-kernel
# Boot: ipv6.disable=1
"""On a kernel booted with ipv6.disable=1, as hardening guides advise, `lab up` fails, though `doctor` says
that the lab is ok.
"""

from rig.two_vms import NEARWIRE, sh, verdict

print(sh(f"{NEARWIRE} doctor | grep ' lab '"))
came = sh(
    f"{NEARWIRE} lab up --hosts 1 --vms 2 2>&1; echo status $?; {NEARWIRE} lab down >/dev/null 2>&1", False
)
print("expected: status 0\ncame:    ", came)
verdict(came.endswith("status 0"))
