"""Containers that the CNI plugin registers in the tenant shop, with or without an engine."""

import json
from pathlib import Path

from rig.commands import NEARWIRE, run


def plugin(host, command, vm, network="front", address=None, tenant="shop", container=None):
    """Calls the plugin for a VM and host of rig.namespaces."""
    result = {"ips": [{"address": f"{address or vm.address}/24"}]}
    settings = {"cniVersion": "1.0.0", "name": network, "tenant": tenant, "stateDir": str(host.state)}
    variables = {"CNI_COMMAND": command, "CNI_CONTAINERID": container or vm.name, "CNI_IFNAME": network}
    variables |= {"CNI_NETNS": vm.netns, "CNI_ARGS": f"K8S_POD_NAME={vm.name}"}
    program = Path(NEARWIRE).parent.parent / "lib/cni/nearwire"
    run(program, input=json.dumps(settings | {"prevResult": result}), env=variables)


def podman_network(name, number):
    """Makes a network of rig.box that chains the plugin. Its tenant is its name."""
    addresses = {"type": "host-local", "ranges": [[{"subnet": f"10.31.{number}.0/24"}]]}
    plugins = [{"type": "bridge", "bridge": name, "ipam": addresses}, {"type": "nearwire"}]
    network = {"cniVersion": "0.4.0", "name": name, "plugins": plugins}
    Path(f"/etc/cni/net.d/{name}.conflist").write_text(json.dumps(network))


def kind_of(tenant):
    """A named tenant's name, or else "alone" or "default"."""
    return "alone" if tenant.startswith("unknown-") else "default" if tenant.startswith("host-") else tenant


class Steps:
    """Is true if each step has given what was expected."""

    right = True

    def __call__(self, step, came, expected):
        print(f"{step}: {came}" + f", and not {expected}" * (came != expected))
        self.right &= came == expected

    def __bool__(self):
        return self.right
