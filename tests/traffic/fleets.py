"""Made-up fleets, in the form that `nearwire traffic --json` prints."""

import json
import random
import subprocess

from harness import NEARWIRE


class Fleet:
    def __init__(self, hosts, cores=10):
        self.hosts = [{"name": f"h{host}", "cores": cores, "memory_bytes": 1 << 40} for host in range(hosts)]
        self.vms, self.flows = {}, []

    def add(self, name, host, tenant="", **usage):
        self.vms[name] = {"name": name, "host": f"h{host}", "tenant": tenant, "usage": {"cores": 1} | usage}
        return self

    def call(self, client, server, messages=1000, **more):
        flow = {"client": client, "server": server, "port": 80, "messages_per_second": messages}
        is_local = self.vms[client]["host"] == self.vms[server]["host"]
        self.flows.append(flow | {"reason_code": "" if is_local else "remote"} | more)
        return self

    def document(self):
        return {"hosts": self.hosts, "vms": list(self.vms.values()), "flows": self.flows}

    def run(self, folder, command, *options, rules=""):
        (folder / "fleet.json").write_text(json.dumps(self.document()))
        (folder / "rules.toml").write_text(rules)
        return nearwire(command, "--from", folder / "fleet.json", "--rules", folder / "rules.toml", *options)

    def advise(self, folder, *options, rules=""):
        """Returns the advice, and the host of each VM after it."""
        done = self.run(folder, "advise", "--json", *options, rules=rules)
        assert done.returncode == 0, done.stderr
        advice = json.loads(done.stdout)
        hosts = {name: vm["host"] for name, vm in self.vms.items()}
        for move in advice["moves"]:
            assert move["from"] == self.vms[move["vm"]]["host"] == hosts[move["vm"]] != move["to"]
            hosts[move["vm"]] = move["to"]
        return advice, hosts

    def local_share(self, hosts):
        local = [flow for flow in self.flows if hosts[flow["client"]] == hosts[flow["server"]]]
        return messages_in(local) / messages_in(self.flows)


def messages_in(flows):
    return sum(flow["messages_per_second"] for flow in flows)


def nearwire(*words):
    return subprocess.run([NEARWIRE, *map(str, words)], capture_output=True, text=True)


def scattered_cells(hosts, vms, cell, seed):
    """Each VM calls five of its own cell, a few of them far more than others, and one of any cell."""
    draw, fleet = random.Random(seed), Fleet(hosts, cores=2 * vms)
    places = [index % hosts for index in range(hosts * vms)]
    draw.shuffle(places)
    for index, host in enumerate(places):
        fleet.add(f"v{index}", host)
    for index in range(hosts * vms):
        own = [other for other in range(index - index % cell, index - index % cell + cell) if other != index]
        for other in draw.sample(own, 5):
            fleet.call(f"v{index}", f"v{other}", 100 * draw.lognormvariate(0, 1.5))
        fleet.call(f"v{index}", f"v{draw.randrange(hosts * vms)}", 50 * draw.lognormvariate(0, 1.5))
    return fleet


def workload(kind, name, replicas=1, **pod):
    """A Deployment or a StatefulSet in the namespace shop."""
    labels = {"app": name[:20]}
    container = {"name": "main", "image": "none", "resources": {"requests": {"cpu": "100m"}}}
    template = {"metadata": {"labels": labels}, "spec": {"containers": [container]} | pod}
    spec = {"replicas": replicas, "selector": {"matchLabels": labels}, "template": template}
    return {
        "apiVersion": "apps/v1",
        "kind": kind,
        "metadata": {"namespace": "shop", "name": name},
        "spec": spec,
    }


def service(name, app, **more):
    spec = {"selector": {"app": app[:20]}, "ports": [{"port": 80}]} | more
    return {
        "apiVersion": "v1",
        "kind": "Service",
        "metadata": {"namespace": "shop", "name": name},
        "spec": spec,
    }
