#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""After a move, podman has the runtime's changes in the container's lasting description. So `podman commit` keeps
LD_PRELOAD, a restart needs the first host's files, and it ignores `containers.by_default = false`.

`control` does not move it.
"""

from pathlib import Path

from rig.box import CONTROL, NEARWIRE, main, run
from scenarios.restarting_move import export, podman, prepare, restore
from scenarios.tenants import Steps


def case(host):
    def restarts_under_nearwire():
        podman("restart", "-t0", "db")
        return ["db" in host.vms(), "libnearwire" in podman("exec", "db", "cat", "/proc/self/maps")]

    check = Steps()
    prepare(host)
    library = Path(NEARWIRE).parents[1] / "lib/nearwire/libnearwire.so"
    run("sh", "-ec", f"cp {library} /opt/other.so; echo other >>/opt/other.so; mount --bind /opt/other.so {library}")
    host.podman_run("-d", "--name=db", command=["sleep", "600"])
    if not CONTROL:
        export(host, "db")
        run("umount", library)
        restore(host), export(host, "db"), restore(host)
        run("mv", "/var/lib/nearwire/builds", "/var/lib/nearwire/elsewhere")
    podman("commit", "--pause=false", "db", "localhost/made")
    check("in a committed image", "libnearwire" in podman("image", "inspect", "localhost/made"), False)
    if not check:
        return False
    check("after a restart", restarts_under_nearwire(), [True, True])
    Path("/etc/nearwire/agent.toml").write_text("containers.by_default = false\n")
    check("after the opt-out", restarts_under_nearwire(), [False, False])
    return check


main(case, seconds=500)
