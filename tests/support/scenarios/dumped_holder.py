"""CRIU dumps a server that has talked on rings, and has then done something with its connection."""

import os
import subprocess

from rig.two_vms import PYTHON, A, Host, verdict, within

SERVER = """import os, socket, sys, time
os.chdir(sys.argv[1]); door = socket.create_server(("", 7000)); os.symlink("1", "up")
c = door.accept()[0]; door.close()
while c.recv(1) == b"?": c.send(b"!")
if "inherited" in sys.argv:
    c.set_inheritable(True)
    if os.fork(): c.close(); time.sleep(999)
    os.execv(sys.executable, [sys.executable, "-S", "-c", "import os, time; os.symlink('1', 'ready'); time.sleep(999)"])
elif "forked" in sys.argv:
    c.send(b"+"); c.recv(1, socket.MSG_PEEK)
    os.fork() or os._exit(0); os.wait()
else:
    if "control" not in sys.argv:
        old, c = c, c.dup(); old.close()
    if os.fork() == 0: c.recv(1); time.sleep(999)
    c.close()
os.symlink("1", "ready"); time.sleep(999)"""
CLIENT = """import os, socket, sys, time
c = socket.create_connection((sys.argv[2], 7000))
while not os.path.lexists(sys.argv[1] + "/paired"): c.send(b"?"); c.recv(1); time.sleep(.02)
c.send(b"."); c.recv(1); c.send(b"unread"); time.sleep(999)"""


def dump_after(deed, options):
    host = Host()
    folder = host.folder
    nothing = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
    server = host.start("a", *PYTHON, SERVER, folder, deed, start_new_session=True, cwd="/", **nothing)
    assert within(200, (folder / "up").is_symlink)
    host.start("b", *PYTHON, CLIENT, folder, A)
    assert within(200, lambda: " shm " in host.nearwire("ss"))
    within(2, lambda: False)
    (folder / "paired").symlink_to("1")
    assert within(200, (folder / "ready").is_symlink)
    host.nearwire(f"vm depart a --images {folder}/images")
    dump = f"criu dump -t {server.pid} --leave-running --tcp-established {options} --network-lock nftables -D {folder}/images -o log"
    came = host.inside("a", f"{dump} && echo dumped || grep Error {folder}/images/log | grep -v tun:")
    os.killpg(server.pid, 9)
    print(f"expected: dumped\ncame:     {came}")
    verdict(came == "dumped")
