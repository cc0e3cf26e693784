#!/usr/bin/python3
# Status: fixed
"""docs/migration.md: `remove NAME`: "Connections to it are not reset". M2, D14. It is
exec_after_remove_of_idle_vm_resets_connection.py after a whole migration. A VM that arrives is admitted as clean
(admission.cpp, is_clean), so Site::idle_guests is empty, it has no stragglers, and its parting door closes at once.

`control` leaves the migration out.
"""

from rig.namespaces import CONTROL, cat_gets_all, main


def case(rig):
    host, two = rig.host("one", "10.77.0.1").start(), rig.host("two", "10.77.0.2").start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host)
    run = db.add(host)
    hold, feed = rig.leave_unread(host, web, db, host.command, "env", "-i", "/bin/cat")
    if not CONTROL:
        host.ask("vm", "depart", "db")
        two.ask("vm", "arrive", "db", "--netns", db.netns, "--incarnation", run, "--tenant", "")
        host.ask("vm", "remove", "db")
        host = two
    host.ask("vm", "remove", "db")
    return cat_gets_all(hold, feed)


main(case)
