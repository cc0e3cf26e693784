#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the tenants, and no traffic.
"""`tenant unset` left a running container in its tenant, a subject of the wrong kind drew no word, and discovery
never registered a namespace that had a declaration."""

from pathlib import Path

from rig.namespaces import main, until
from scenarios.tenants import Steps, plugin


def case(rig):
    def tenant(name, expected):
        until(lambda: host.vms().get(name, {}).get("tenant") == expected, 20)
        return host.vms().get(name, {}).get("tenant"), expected

    check, host = Steps(), rig.host()
    (found := rig.folder / "namespaces").mkdir()
    host.config.write_text(f'[discovery]\nenabled = true\nfolder = "{found}"\n')
    host.start().ask("tenant", "set", "container/web", "red")
    plugin(host, "ADD", rig.vm("web", "10.77.0.11"))
    check("declared", *tenant("web", "red"))
    warning = host.ask("tenant", "set", "vm/web", "blue").stderr
    check("the wrong kind of subject", "container/web" in warning, True)

    host.ask("tenant", "set", "vm/db", "green")
    Path(found / "db").symlink_to(rig.vm("db", "10.77.0.12").netns)
    host.ask("tenant", "unset", "container/web")
    host.ask("agent", "reload")
    check("taken back", *tenant("web", "shop"))
    check("discovered", *tenant("db", "green"))
    run = host.vms().get("db", {}).get("incarnation")
    host.ask("agent", "reload")
    check("the same run after a reload", host.vms().get("db", {}).get("incarnation"), run)
    return bool(check)


main(case)
