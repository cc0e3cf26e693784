#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A program attaches kernel TLS, talks on rings, and sets its keys after the peer's FIN has arrived. That gave ENOPROTOOPT.

Its peer must read what it wrote before the keys as it is, and then one TLS record.
"""

from rig.two_vms import PYTHON, A, Host, line, sh, tell, verdict, within

SERVER = """import socket, struct
door = socket.create_server(("", 7000)); print("up"); c = door.accept()[0]
c.setsockopt(socket.IPPROTO_TCP, 31, b"tls")
while c.recv(1): c.send(b"!")
c.send(b"plain")
try: print(c.setsockopt(282, 1, struct.pack("HH", 0x0303, 51) + bytes(36)) or "keys set")
except OSError as error: print(error)
c.send(b"secret"); c.close()"""
CLIENT = f"""import select, socket, sys
c = socket.create_connection(("{A}", 7000))
while not select.select([sys.stdin], [], [], .01)[0]: c.send(b"?"), c.recv(1)
for _ in range(50): c.send(b"?"), c.recv(1)
c.shutdown(socket.SHUT_WR); came = c.makefile("rb").read()
print(came[:5].decode(), came[5:10].hex(), len(came), b"secret" in came)"""

sh("modprobe tls")
host = Host()
server = host.start("a", *PYTHON, SERVER)
assert line(server, 120) == "up"
client = host.start("b", *PYTHON, CLIENT)
assert within(120, lambda: " shm " in host.nearwire("ss"))
tell(client)
came, expected = [line(server), line(client)], ["keys set", "plain 170303001e 40 False"]
print(f"expected: {expected}\ncame:     {came}")
verdict(came == expected)
