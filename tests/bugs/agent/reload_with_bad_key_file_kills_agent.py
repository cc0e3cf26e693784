#!/usr/bin/python3
# Status: fixed
"""The operator copies a new fleet key into place with the usual mode 644, and runs `nearwire agent reload`.
The manual says that a reload "keeps the old settings if the new ones fail", and drops no connection.
Instead the working worker is ended, and no other starts until the file is mended: commands say "no agent
answers", and a program that passes a socket with unread bytes to a program outside Nearwire has its
connection reset.

Control: the new key has mode 600.
"""

import os
import time

from rig.namespaces import CONTROL, NEARWIRE, main


def case(rig):
    host = rig.host()
    host.join()
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    reader, writer = rig.leave_unread(host, web, db, NEARWIRE, "env", "-u", "LD_PRELOAD", "cat")

    host.key.unlink()
    host.key.write_bytes(os.urandom(32))
    host.key.chmod(0o600 if CONTROL else 0o644)
    reload = host.ask("agent", "reload", check=False)
    print("reload:", reload.returncode, reload.stderr.strip())
    time.sleep(2)
    status = host.ask("status", check=False)
    reader.tell()
    time.sleep(8)
    writer.tell()
    writer.said("ended", 10), reader.process.wait(10), time.sleep(0.2)

    print("expected: an agent answers, and the next program reads ['first;second;']")
    print(f"came:     {status.stderr.strip() or 'an agent answers'}, and it reads {reader.lines[2:]}")
    print(f"          {len(host.events('agent_failed'))} workers failed to start")
    return status.returncode == 0 and reader.lines[2:] == ["first;second;"]


main(case)
