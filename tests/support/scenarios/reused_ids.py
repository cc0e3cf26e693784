"""Containers under containerd, whose ids are the operator's own words and so can come again."""

from rig.box import NEARWIRE, run


class Containers:
    def __init__(self, host, *namespaces, plugins=()):
        self.host = host
        host.start_agent(), host.use_containerd(*plugins)
        for number, name in enumerate(namespaces, 1):
            run("ip", "netns", "add", name)
            run(*f"ip link add l{name} up type veth peer v netns {name}".split())
            run(*f"ip -n {name} link set v up".split())
            run(*f"ip -n {name} address add 10.1.0.{number}/24 dev v".split())

    def start(self, name, namespace):
        options = "-d", "--null-io", f"--with-ns=network:/run/netns/{namespace}"
        run(*self.host.ctr_words(name, *options, command=["sleep", "600"]))

    def delete(self, name):
        run("ctr", "task", "rm", "-f", name), run("ctr", "container", "rm", name)

    def give_tenant_beside(self, sidecar, name, tenant):
        """Starts the container in the namespace of its name. The sidecar is there only for the `vm add`."""
        self.start(name, name), self.start(sidecar, name)
        run(NEARWIRE, "vm", "add", name, f"--netns=/run/netns/{name}", f"--tenant={tenant}")
        self.delete(sidecar)

    def tenants(self):
        return {vm["name"]: vm["tenant"] for vm in self.host.ask("vm", "list")}
