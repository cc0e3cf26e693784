#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""`discovery.tenant` is changed and `agent reload` succeeds, but the namespaces that were already
discovered keep the old tenant, through restarts too. Those found later get the new one, so the two kinds
never share rings nor hear of each other's crashes.

Control: the agent starts with the new tenant.
"""

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    folder = rig.folder / "netns"
    folder.mkdir()
    (folder / "web").symlink_to(web.netns)
    settings = f'[discovery]\nenabled = true\nfolder = "{folder}"\ntenant = "%s"\n'
    host.config.write_text(settings % ("shop" if CONTROL else ""))
    host.start()

    host.config.write_text(settings % "shop")
    host.ask("agent", "reload")
    (folder / "db").symlink_to(db.netns)
    host.ask("agent", "reload")  # a link makes no mount event
    tenants = {name: vm["tenant"] for name, vm in host.vms().items()}
    print("expected: tenants {'db': 'shop', 'web': 'shop'}")
    print(f"came:     tenants {tenants}")
    return tenants == {"db": "shop", "web": "shop"}


main(case)
