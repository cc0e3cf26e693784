#!/usr/bin/python3
"""After going back to 0.3.0 (needs_0_3_0=True), each further reload takes effect but reports a failure. The
supervisor gives that release's worker a default of its own.

Control: the agent starts as 0.3.0.
"""

from rig import CONTROL, NEARWIRE, OLD, install, main


def case(rig):
    host = rig.host(command=install(OLD if CONTROL else NEARWIRE, rig.folder / "usr")).start()
    install(OLD, rig.folder / "usr")
    came = []
    for text in "", "", "probe_seconds = 30", "":
        host.config.write_text(text)
        came.append((host.ask("agent", "reload", check=False).stderr, host.call("settings")["probe_seconds"]))
    print(f"expected: no complaint, and 60, 60, 30 and 60 s\ncame:     {came}")
    return came == [("", 60), ("", 60), ("", 30), ("", 60)]


main(case)
