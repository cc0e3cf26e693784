#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""With runc, `podman run -d` and `podman exec -d` of a command that the image lacks fail with 127 or 125
and a message. With nearwire-runc both exit with 0, as if it had started, so a deployment script goes on. A
script with no #! line, which runc refuses, is run by /bin/sh.

`control` names a command that exists.
"""

from rig.box import CONTROL, main, run


def case(host):
    host.use_podman()
    host.start_agent()
    (host.shared / "script").write_text("#!/bin/sh\n" * CONTROL + "echo ran\n")
    (host.shared / "script").chmod(0o755)
    command = ["true"] if CONTROL else ["no-such-server"]
    results = []
    for plain in True, False:
        host.podman_run("-d", f"--name=idle-{plain}", command=["sleep", "100"], plain=plain)
        script = host.podman_run("--rm", command=["/shared/script"], plain=plain, check=False)
        results.append(
            {
                "run -d": host.podman_run("-d", command=command, plain=plain, check=False).returncode,
                "exec -d": run("podman", "exec", "-d", f"idle-{plain}", *command, check=False).returncode,
                "script": (script.returncode, script.stdout),
            }
        )
    print(f"expected, as with runc:   {results[0]}\ncame, with nearwire-runc: {results[1]}")
    return results[0] == results[1]


main(case)
