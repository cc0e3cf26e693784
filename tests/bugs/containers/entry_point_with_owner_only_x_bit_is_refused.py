#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""An image has a non-root USER and an entry point of mode 0744 that root owns (`chmod u+x`). Under
containerd it starts, because runc still has the container's CAP_DAC_OVERRIDE when it executes it. Under
nearwire-runc it fails with 126.

`control` gives the entry point mode 0755.
"""

from rig.box import CONTROL, NotSetUp, main, run


def case(host):
    host.use_containerd()
    host.start_agent()
    (host.shared / "entry.sh").write_text("#!/bin/sh\necho started\n")
    (host.shared / "entry.sh").chmod(0o755 if CONTROL else 0o744)
    image = "localhost/user:1"
    run("ctr", "image", "import", host.image(image, User="1000:1000"))
    options = ["--rm", "--allow-new-privs", "--mount=type=bind,src=/usr,dst=/usr,options=rbind:ro"]
    runs = [
        run(
            *host.ctr_words(f"job-{plain}", *options, command=["/shared/entry.sh"], plain=plain, image=image),
            check=False,
        )
        for plain in (True, False)
    ]
    expected, came = [(done.returncode, done.stdout + done.stderr) for done in runs]
    print(f"expected, as with runc:   {expected}\ncame, with nearwire-runc: {came}")
    if expected[0] != 0:
        raise NotSetUp("it does not work under runc")
    return came == expected


main(case)
