"""The patches of `nearwire advise --kubernetes` under Kustomize and Kubernetes' own control plane.

The nodes are only objects, and the test reports for their kubelets. It has a network namespace of its own.
"""

import ctypes
import json
import ssl
import subprocess
import urllib.request
from collections import Counter

import pytest
from cluster import PACKAGES
from fleets import Fleet, service, workload
from harness import Process, conda_program, wait_until

PREFERRED = "preferredDuringSchedulingIgnoredDuringExecution"
NODES = 8
PODS = "/api/v1/namespaces/shop/pods"
API_SERVER = """--etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --advertise-address=127.0.0.1
--endpoint-reconciler-type=none --cert-dir=. --token-auth-file=tokens --service-account-issuer=test
--service-account-key-file=key --service-account-signing-key-file=key
--disable-admission-plugins=ServiceAccount,TaintNodesByCondition""".split()
CLONE_NEWNET = 0x40000000


class ControlPlane:
    def __init__(self, folder):
        self.folder, self.programs = folder, []
        self.bin = conda_program("kubelet", *PACKAGES).parent

    def start(self):
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
        subprocess.run(
            "ip link set lo up && openssl genrsa -out key 2048", shell=True, cwd=self.folder, check=True
        )
        (self.folder / "tokens").write_text("secret,admin,admin,system:masters\n")
        self.kubectl(
            "config", "set-cluster", "a", "--server=https://127.0.0.1:6443", "--insecure-skip-tls-verify"
        )
        self.kubectl("config", "set-credentials", "a", "--token=secret")
        self.kubectl("config", "set-context", "a", "--cluster=a", "--user=a", "--namespace=shop")
        self.kubectl("config", "use-context", "a")
        self.launch("etcd", "--unsafe-no-fsync")
        self.launch("kube-apiserver", *API_SERVER)
        wait_until(lambda: self.kubectl("get", "--raw=/readyz", check=False) == "ok", "the API server", 120)
        options = "--kubeconfig=config", "--leader-elect=false", "--secure-port=0"
        self.launch("kube-controller-manager", *options, "--controllers=deployment,replicaset,statefulset")
        self.launch("kube-scheduler", *options)
        self.ask("POST", "/api/v1/namespaces", {"metadata": {"name": "shop"}})
        for node in range(NODES):
            labels = {"kubernetes.io/hostname": f"h{node}", "zone": "ab"[node % 2]}
            status = {"allocatable": {"cpu": "16", "memory": "64Gi", "pods": "110"}}
            self.ask(
                "POST",
                "/api/v1/nodes",
                {"metadata": {"name": f"h{node}", "labels": labels}, "status": status},
            )

    def launch(self, name, *options):
        self.programs.append(Process([self.bin / name, *options], cwd=self.folder))

    def kubectl(self, *words, check=True):
        command = [self.bin / "kubectl", "--kubeconfig=config", "--cache-dir=cache", *words]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        assert done.returncode == 0 or not check, done.stderr
        return done.stdout

    def ask(self, method, path, body=None):
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": "Bearer secret", "Content-Type": kind}
        data = body and json.dumps(body).encode()
        request = urllib.request.Request(f"https://127.0.0.1:6443{path}", data, headers, method=method)
        secure = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), secure).open(request) as answer:
            return json.load(answer)

    def workloads(self):
        kinds = "deployments", "statefulsets"
        return [each for kind in kinds for each in self.ask("GET", f"/apis/apps/v1/{kind}")["items"]]

    def has_rolled_out(self):
        for pod in self.ask("GET", PODS)["items"]:
            path = f"{PODS}/{pod['metadata']['name']}"
            if "deletionTimestamp" in pod["metadata"]:
                self.ask("DELETE", f"{path}?gracePeriodSeconds=0")
            elif "nodeName" in pod["spec"] and pod["status"]["phase"] == "Pending":
                ready = {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}
                self.ask("PATCH", f"{path}/status", {"status": ready})
        workloads = self.workloads()
        return all(
            each["status"].get("observedGeneration") == each["metadata"]["generation"]
            and {each["status"].get(key) for key in ("replicas", "updatedReplicas", "readyReplicas")}
            == {each["spec"]["replicas"]}
            for each in workloads
        ) and len(self.ask("GET", PODS)["items"]) == sum(each["spec"]["replicas"] for each in workloads)

    def settled_pods(self):
        wait_until(self.has_rolled_out, "the rollouts", 120)
        return self.ask("GET", PODS)["items"]


@pytest.fixture
def kubernetes(tmp_path):
    plane = ControlPlane(tmp_path)
    try:
        plane.start()
        yield plane
    finally:
        for program in plane.programs:
            program.kill_group()
            program.wait()


def of(app, pods):
    return [pod for pod in pods if pod["metadata"]["labels"]["app"] == app]


def nodes_of(app, pods):
    return Counter(pod["spec"]["nodeName"] for pod in of(app, pods))


def fleet_of(pods, calls):
    fleet = Fleet(NODES, cores=16)
    for pod in pods:
        fleet.add(f"shop/{pod['metadata']['name']}", pod["spec"]["nodeName"][1:])
    for client, server in calls:
        for one in of(client, pods):
            for other in of(server, pods):
                fleet.call(f"shop/{one['metadata']['name']}", f"shop/{other['metadata']['name']}")
    return fleet


def write_shop(folder, items):
    """Its own kustomization gives it its namespace."""
    folder.mkdir()
    for item in items:
        del item["metadata"]["namespace"]
    (folder / "all.yaml").write_text("\n---\n".join(map(json.dumps, items)))
    (folder / "kustomization.yaml").write_text("namespace: shop\nresources: [all.yaml]\n")


def apply_advice(kubernetes, fleet, rules):
    folder = kubernetes.folder
    listed = kubernetes.kubectl("get", "deployments,statefulsets,services", "-o", "json")
    (folder / "workloads.json").write_text(listed)
    done = fleet.run(folder, "advise", "--kubernetes", "--workloads", folder / "workloads.json", rules=rules)
    assert done.returncode == 0, done.stderr
    print(done.stdout)
    (folder / "placed").mkdir(exist_ok=True)
    (folder / "placed/affinity.yaml").write_text(done.stdout)
    (folder / "placed/kustomization.yaml").write_text(
        "resources: [../shop]\npatches: [{path: affinity.yaml}]\n"
    )
    kubernetes.kubectl("apply", "-k", "placed")


def test_partners_meet_and_replicas_stay_spread_with_their_own_rules(kubernetes):
    on_node = {"topologyKey": "kubernetes.io/hostname", "labelSelector": {"matchLabels": {"app": "absent"}}}
    spot = {"matchExpressions": [{"key": "spot", "operator": "Exists"}]}
    affinity = {
        "podAffinity": {PREFERRED: [{"weight": 5, "podAffinityTerm": on_node}]},
        "nodeAffinity": {PREFERRED: [{"weight": 50, "preference": spot}]},
    }
    by_zone = on_node | {"topologyKey": "zone", "maxSkew": 3, "whenUnsatisfiable": "DoNotSchedule"}
    items = [
        workload("Deployment", "web", 6, affinity=affinity, topologySpreadConstraints=[by_zone]),
        workload("StatefulSet", "cart", 3),
        workload("StatefulSet", "db", 3),
        workload("Deployment", "idle", 2),
        service("cart", "cart"),
        service("db", "db"),
    ]
    write_shop(kubernetes.folder / "shop", items)
    kubernetes.kubectl("apply", "-k", "shop")
    before = kubernetes.settled_pods()
    apply_advice(kubernetes, fleet_of(before, []), "")
    assert {each["metadata"]["generation"] for each in kubernetes.workloads()} == {1}
    rules = '[[vms]]\nservice = "shop/db"\npinned = true\n[[vms]]\nservice = "shop/web"\nmost_on_host = 2'
    apply_advice(kubernetes, fleet_of(before, [("web", "cart"), ("cart", "db")]), rules)
    after = kubernetes.settled_pods()

    homes = nodes_of("db", before)
    assert set(homes.values()) == {1}
    assert nodes_of("cart", after) == homes and nodes_of("web", after) == homes + homes
    for app in "db", "idle":
        assert [pod["metadata"]["uid"] for pod in of(app, after)] == [
            pod["metadata"]["uid"] for pod in of(app, before)
        ]
    web = of("web", after)[0]["spec"]
    assert web["affinity"]["podAffinity"] == affinity["podAffinity"]
    assert web["affinity"]["nodeAffinity"][PREFERRED][0] == affinity["nodeAffinity"][PREFERRED][0]
    assert by_zone in web["topologySpreadConstraints"]
    assert (
        kubernetes.ask("GET", "/api/v1/namespaces/shop/services/db")["spec"]["trafficDistribution"]
        == "PreferSameNode"
    )

    # Later rollouts keep both the places and the spread, also that of a workload which has no patch.
    kubernetes.kubectl("rollout", "restart", "deployment,statefulset")
    later = kubernetes.settled_pods()
    assert nodes_of("web", later) == homes + homes
    assert set(nodes_of("cart", later).values()) == set(nodes_of("db", later).values()) == {1}
