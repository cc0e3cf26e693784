#!/usr/bin/python3
"""On a kernel booted with ipv6.disable=1, as hardening guides advise, `lab up` fails, though `doctor` says
that the lab is ok.

Control: without that boot parameter.
"""

from guest import CONTROL, NEARWIRE, emulate, sh, verdict

emulate("" if CONTROL else "ipv6.disable=1")

print(sh(f"{NEARWIRE} doctor | grep ' lab '"))
came = sh(
    f"{NEARWIRE} lab up --hosts 1 --vms 2 2>&1; echo status $?; {NEARWIRE} lab down >/dev/null 2>&1", False
)
print("expected: status 0\ncame:    ", came)
verdict(came.endswith("status 0"))
