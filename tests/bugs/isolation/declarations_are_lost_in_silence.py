#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the declarations, and no traffic.
"""A declaration was lost, with no word, on a full disk, after a power cut, or when its backup was put back."""

import shutil
import signal

from rig.namespaces import main, sh, until
from scenarios.tenants import Steps


def case(rig):
    def declared():
        return dict(line.split() for line in host.ask("tenant", "list").stdout.splitlines()[1:])

    def cut_power():
        """Only what was synced is left."""
        store = (host.state / "live").resolve()
        host.signal(signal.SIGKILL)
        host.agent.kill()
        shutil.rmtree(store)
        (host.state / "state.json").write_text("")

    check, host = Steps(), rig.host()
    disk = host.keep_state_on_disk("1m")
    file = host.state / "tenants.json"
    host.start().ask("tenant", "set", "vm/bank", "red")
    if not file.exists():
        return print("the declaration has no file")
    backup = file.read_bytes()
    until((host.state / "live").exists, 60, "the link to the store")
    cut_power()
    host.start()
    check("after a power cut", declared(), {"vm/bank": "red"})

    host.ask("tenant", "set", "vm/bank", "blue"), host.ask("tenant", "set", "vm/shop", "green")
    host.stop()
    file.write_bytes(backup)
    host.start()
    check("restored with the agent stopped", declared(), {"vm/bank": "red", "vm/shop": "green"})

    host.ask("tenant", "unset", "vm/bank")
    file.write_bytes(backup)
    refused = host.ask("tenant", "set", "vm/mail", "grey", check=False)
    check("restored beside the agent", ("agent reload" in refused.stderr, file.read_bytes()), (True, backup))
    host.ask("agent", "reload")
    check("and reloaded", declared(), {"vm/bank": "red", "vm/shop": "green", "vm/mail": "grey"})

    file.write_bytes(backup[:-2])
    host.ask("agent", "reload")
    refused = host.ask("tenant", "unset", "vm/mail", check=False)
    check("a damaged copy", ("damaged" in refused.stderr, file.read_bytes()), (True, backup[:-2]))
    file.unlink()
    host.ask("tenant", "unset", "vm/mail")
    sh("dd", "if=/dev/zero", f"of={disk}/filler", check=False)
    refused = host.ask("tenant", "set", "vm/" + "long" * 5000, "black", check=False)
    check("on a full disk", (refused.returncode, "No space left" in refused.stderr), (1, True))
    (disk / "filler").unlink()
    check("once it has room", bool(until(lambda: "black" in file.read_text(), 60)), True)
    return bool(check)


main(case)
