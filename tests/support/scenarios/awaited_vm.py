"""A dumped VM's agent is replaced before `vm remove`. A cut link and a kill stand for the dump."""

import os
import shutil
import time

from rig.namespaces import CONTROL, sh


def case(rig, loses_files):
    one, two = rig.host("one", "10.77.0.1"), rig.host("two", "10.77.0.2")
    two.join(one)
    if not loses_files:
        one.join(two)
    one.start(), two.start()
    web, db, process = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12"), rig.anchor()
    web.add(one), db.add(one, "--pid", process.pid)
    client, server = rig.talk(web, db)
    one.wait_for_rings()
    one.ask("vm", "depart", "db", "--images", rig.folder / "images")
    port = f"p{rig.namespaces.index(os.path.basename(db.netns)) + 1}"
    sh("ip", "-n", rig.namespaces[0], "link", "set", port, "nomaster")
    process.kill(), server.kill()
    time.sleep(3)
    assert not client.said("error")
    if loses_files and not CONTROL:
        store = (one.state / "live").resolve()
        one.stop(), shutil.rmtree(store), one.start()
    else:
        if not CONTROL:
            one.config.write_text(one.config.read_text().replace("0.1:7946", "0.1:7947"))
        one.ask("agent", "reload")
    error = client.said("error", 8)
    print(f"expected: the connection is kept for 15 minutes\ncame:     {error or 'it is kept'}")
    return not error
