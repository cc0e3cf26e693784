#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""The host goes back to 0.5.0 (install, then reload), as the changelog allows. A program that
was started under this release has unread ring bytes, and executes another program on its socket, as inetd or a
shell does. The next program silently misses those bytes: it reads the later ones and then a clean end of
file.

Control: this release is installed again, in place of 0.5.0.
"""

import time

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main, until


def case(rig):
    command = install(NEARWIRE, rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    reader, writer = rig.leave_unread(host, web, db, command, "cat")

    install(NEARWIRE if CONTROL else OLD, rig.folder / "usr")
    host.ask("agent", "reload", check=False)  # a downgrade's reload may report a failure, and works
    print("the agent's version is", host.status()["version"])
    reader.tell()
    time.sleep(1)
    writer.tell()
    code = reader.process.wait(20)
    until(lambda: reader.lines[2:], 2)  # another thread reads them
    ended = writer.said("ended", 5)
    print("expected: cat prints ['first;second;'], or fails")
    print(f"came:     cat prints {reader.lines[2:]} and exits with {code}; the writer has {ended}")
    return reader.lines[2:] == ["first;second;"] or code != 0


main(case)
