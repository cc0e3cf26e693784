#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
# Needs: installed
"""The containers have a named tenant, as containers.md advises for a network that spans hosts, so the operator has
registered the host in it with `vm add host --tenant shop`. Each start of any service with the drop-in registers `host` again
in the default tenant, with no word. Open connections between the host's services and the VMs leave the rings, and when
such a VM crashes they get no error (F1; K20 says "the containers' tenant").

`control` does not start the second service.
"""

import time

from rig.box import CONTROL, NEARWIRE, Systemd, main, until

CLIENT = """
import socket
peer = socket.create_connection(("10.7.0.2", 7000))
open("/run/connected", "w")
try: said = repr(peer.recv(1))
except OSError as error: said = str(error)
open("/run/ended", "w").write(said)
"""
SERVER = "import socket, time; s = socket.create_server(('', 7000)); time.sleep(600)"


def case(host):
    machine = Systemd(host)
    (machine.root / "client.py").write_text(CLIENT)
    (machine.root / "server.py").write_text(SERVER)
    machine.shell(
        """systemctl start nearwire; ip netns add db; ip link add v0 up type veth peer eth0 netns db
ip address add 10.7.0.1/24 dev v0; ip -n db address add 10.7.0.2/24 dev eth0; ip -n db link set eth0 up"""
    )
    machine.add_service("db", "[Service]\nExecStart=nsenter --net=/run/netns/db python3 /server.py\n", drop_in=False)
    machine.add_service("web", "[Service]\nExecStart=/usr/bin/python3 /client.py\n", drop_in=True)
    machine.add_service("other", "[Service]\nExecStart=/bin/sleep 600\n", drop_in=True)
    machine.shell(f"{NEARWIRE} vm add db --netns /run/netns/db --tenant shop; systemctl start db; sleep 1; systemctl start web")
    until(lambda: machine.shell("test -e /run/connected", check=False).returncode == 0, "the connection")
    machine.shell(f"{NEARWIRE} vm add host --netns /proc/1/ns/net --tenant shop")
    if not CONTROL:
        machine.shell("systemctl start other")
    time.sleep(1)
    print(machine.shell(f"{NEARWIRE} vm list").stdout, end="")
    machine.shell(f"ip -n db link set eth0 down; {NEARWIRE} vm remove db --crashed")
    came = until(lambda: machine.shell("cat /run/ended", check=False).stdout, "", 8, fatal=False)
    print("expected: an error\ncame:    ", came or "nothing in 8 s")
    return bool(came)


main(case)
