#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""`podman container checkpoint --tcp-established` and `restore` keep a container's connections under runc. Under
nearwire-runc, after the `vm depart` that the manual asks for before CRIU, the partner is reset (D2, M12, B6): podman
calls the runtime's `delete` after the checkpoint, and the wrapper reports that as the container's end. Nor is the
restored container registered again.

`control` uses plain runc.
"""

import atexit
import time

from scenarios import redis_pair
from rig.two_vms import CONTROL, NEARWIRE, sh, verdict

redis_pair.start("/usr/sbin/runc" if CONTROL else f"{NEARWIRE}-runc")
redis_pair.make_client_patient()
atexit.register(lambda: print("the client's last line:", sh("podman logs --tail 1 client 2>&1"), flush=True))
if not CONTROL:
    sh(f"{NEARWIRE} vm depart db")
time.sleep(1)
sh("podman container checkpoint --tcp-established db; sleep 1")
if (client := sh("podman inspect --format={{.State.Pid}} client")) == "0":
    verdict(False)
# Podman brings the address up before CRIU has made the sockets. Under any runtime, a packet then draws a reset.
firewall = f"nsenter --net --target={client} nft"
sh(f"{firewall} 'table ip gap {{ chain in {{ type filter hook input priority 0; tcp flags rst drop; }}; }}'")
sh(f"podman container restore --tcp-established db; {firewall} delete table ip gap")
time.sleep(15)
before = sh("podman logs client 2>&1").splitlines()
time.sleep(2)
after = sh("podman logs client 2>&1").splitlines()
print(sh("grep reset log", False))
print(f"expected: the client counts on\ncame:     {before[-1]!r}, and 2 s later {after[-1]!r}")
is_registered = CONTROL or '"db"' in sh(f"{NEARWIRE} vm list --json")
print("db is registered again:", is_registered)
verdict(is_registered and len(after) > len(before) and after == [str(n + 1) for n in range(len(after))])
