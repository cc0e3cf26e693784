"""The Helm chart, on a real node."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml
from cluster import PACKAGES, Cluster
from debian_system import build_package, make_debian
from harness import NEARWIRE, conda_program, wait_until
from images import image, write_test_images
from test_podman import CONNECTION_LOST, SETTINGS

KUBERNETES = Path(__file__).parents[2] / "packaging/kubernetes"
SERVICE = "10.96.0.70"
RESTRICTED = {
    "allowPrivilegeEscalation": False,
    "capabilities": {"drop": ["ALL"]},
    "readOnlyRootFilesystem": True,
    "runAsNonRoot": True,
    "seccompProfile": {"type": "RuntimeDefault"},
}


def build_agent_image(host):
    """Builds the Containerfile, with a Debian made here in place of the one from a registry."""
    context, base = host.folder / "context", host.folder / "base"
    make_debian(base, build_package(host.folder / "package"))
    context.mkdir()
    shutil.move(base / "nearwire.deb", context / "nearwire_test.deb")
    (base / "etc/apt/apt.conf.d/offline").write_text('Acquire::Retries "0";\n')
    host.write("/etc/containers/containers.conf", SETTINGS)
    host.run("sh", "-ec", f"tar -C {base} -c . | podman import - docker.io/library/debian:12-slim")
    options = ["--pull=never", "--isolation=chroot", "--ulimit=nofile=1024", "--ulimit=nproc=4096"]
    options += ["--tag=localhost/nearwire:test", "--file", KUBERNETES / "Containerfile"]
    host.run("podman", "build", *options, context)
    host.run("podman", "save", "--output", host.folder / "nearwire.tar", "localhost/nearwire:test")
    return host.folder / "nearwire.tar"


@pytest.fixture
def cluster(host):
    made = Cluster(host)
    yield made
    print(made.kubectl("describe", "pods", check=False).stdout)
    print(made.kubectl("logs", "daemonset/nearwire", "--all-containers", check=False).stdout)


def deploy(cluster, verb, *settings):
    values = ["image.repository=localhost/nearwire", "image.tag=test", *settings]
    values.append(f"node.restartContainerd={cluster.RESTART_CONTAINERD}")
    values.append(f"settings.cgroup={cluster.host.cgroup2()}")
    cluster.helm(verb, "nearwire", KUBERNETES / "chart", *[f"--set={value}" for value in values])
    cluster.kubectl("rollout", "status", "daemonset/nearwire", "--timeout=100s")


def start_pod(cluster, name, kind, *arguments, annotations=None):
    container = {"name": "main", "image": image(kind), "args": arguments, "securityContext": RESTRICTED}
    spec = {"runtimeClassName": "nearwire", "restartPolicy": "Never", "containers": [container]}
    metadata = {"name": name, "labels": {"app": name}, "annotations": annotations}
    cluster.create("Pod", metadata, spec | {"automountServiceAccountToken": False})
    cluster.wait(f"pod/{name}", "condition=Ready")


def start_pair(cluster, server, client, address):
    start_pod(cluster, server, "go")
    service = {"clusterIP": address, "selector": {"app": server}, "ports": [{"port": 7000}]}
    cluster.create("Service", {"name": server}, service)
    start_pod(cluster, client, "musl", address)
    cluster.host.expect_rings(f"default/{server}", f"default/{client}")


def state_of(cluster, pod):
    return cluster.get("pod", pod)["status"]["containerStatuses"][0]["state"]


MONITORING = ["metricsPort=9740", "monitoring.traffic=true", "monitoring.dashboard=true"]


def check_monitoring(cluster):
    cluster.kubectl("rollout", "status", "deployment/nearwire-traffic", "--timeout=100s")
    scrape = "exec 3<>/dev/tcp/$POD_ADDRESS/9741; printf 'GET /metrics HTTP/1.0\\r\\n\\r\\n' >&3; cat <&3"
    pair = 'client_workload="client",server_namespace="default",server_workload="server"'
    pair += ',port="7000",path="shm"'

    def metrics():
        return cluster.kubectl("exec", "deployment/nearwire-traffic", "--", "bash", "-c", scrape, check=False)

    wait_until(lambda: pair in metrics().stdout, "the pair's metrics", 90)
    assert json.loads(cluster.get("configmap", "nearwire-dashboard")["data"]["nearwire.json"])["panels"]
    values = "--set=image.repository=x,metricsPort=9740,monitoring.operator=true,monitoring.labels.by=us"
    with_key = "--set=fleet.existingSecret=own"
    made = yaml.safe_load_all(cluster.helm("template", KUBERNETES / "chart", values, with_key).stdout)
    (alerts,) = [each for each in made if each["kind"] == "PrometheusRule"]
    assert alerts["spec"] == yaml.safe_load((KUBERNETES / "chart/files/alerts.yaml").read_text())
    assert alerts["metadata"]["labels"]["by"] == "us"


def check_namespace_labels(cluster):
    def class_given(**spec):
        spec |= {"containers": [{"name": "main", "image": "any"}]}
        pod = json.dumps({"apiVersion": "v1", "kind": "Pod", "metadata": {"name": "new"}, "spec": spec})
        made = cluster.kubectl("create", "--filename=-", "--dry-run=server", "--output=json", input=pod)
        return json.loads(made.stdout)["spec"].get("runtimeClassName")

    def label(word):
        cluster.kubectl("label", "--overwrite", "namespace", "default", word)

    assert class_given() is None
    label("nearwire=on")
    wait_until(lambda: class_given() == "nearwire", "the policy", 60)
    assert class_given(nodeSelector={"kubernetes.io/os": "linux"}) == "nearwire"
    assert class_given(nodeSelector={"kubernetes.io/arch": "arm64"}) is None
    for kinds, given in (["arm64"], None), (["amd64", "arm64"], "nearwire"):
        terms = [{"matchExpressions": [{"key": "kubernetes.io/arch", "operator": "In", "values": kinds}]}]
        required = {"requiredDuringSchedulingIgnoredDuringExecution": {"nodeSelectorTerms": terms}}
        assert class_given(affinity={"nodeAffinity": required}) == given

    label("nearwire=off")
    wait_until(lambda: cluster.host.ask("status")["totals"]["shm_memory_bytes"] == 0, "the rings to end", 50)
    assert cluster.host.ask("status")["hosts"][0]["tcp_vms"] == ["default/"]
    assert cluster.kubectl("exec", "client", "--", "/program", SERVICE, 2000).stdout == "checked\n"
    assert cluster.host.ask("status")["totals"]["shm_memory_bytes"] == 0
    label("nearwire-")
    cluster.host.expect_rings("default/server", "default/client")


def test_pods_use_rings_through_a_service_and_outlive_an_upgrade_and_an_uninstall(host, cluster):
    cluster.start_containerd([build_agent_image(host), *write_test_images(host.folder)])
    cluster.start_kubernetes()
    deploy(cluster, "install", "fleet.port=7946")
    start_pair(cluster, "server", "client", SERVICE)
    start_pod(cluster, "plain", "glibc", SERVICE, annotations={"nearwire/enabled": "false"})
    listed = cluster.kubectl("exec", "daemonset/nearwire", "--", "nearwire", "vm", "list", "--json").stdout
    assert [vm["name"] for vm in json.loads(listed)] == ["default/client", "default/server"]
    wait_until(lambda: "peers_found" in cluster.kubectl("logs", "daemonset/nearwire").stdout, "the name", 60)

    start_pair(cluster, "victim", "partner", "10.96.0.71")
    cluster.kubectl("delete", "pod", "victim", "--force", "--grace-period=0")
    ended = wait_until(lambda: state_of(cluster, "partner").get("terminated"), "the partner's error")
    assert ended["exitCode"] == CONNECTION_LOST
    wait_until(lambda: "default/victim" not in host.vms(), "the killed pod to be removed")

    key = cluster.get("secret", "nearwire-fleet")["data"]
    deploy(cluster, "upgrade", "settings.budget=64Mi", *MONITORING)
    assert host.ask("status")["hosts"][0]["budget_bytes"] == 64 << 20
    assert cluster.get("secret", "nearwire-fleet")["data"] == key
    assert cluster.get("service", "nearwire-fleet")["spec"]["ports"][0]["port"] == 7946
    host.expect_rings("default/server", "default/client")
    check_monitoring(cluster)
    check_namespace_labels(cluster)

    cluster.helm("uninstall", "nearwire")
    wait_until(lambda: "nearwire" not in cluster.kubectl("get", "pods").stdout, "the agent to go")
    assert cluster.kubectl("exec", "client", "--", "/program", SERVICE, 2000).stdout == "checked\n"
    assert [list(state_of(cluster, pod)) for pod in ("server", "client", "plain")] == [["running"]] * 3
    cluster.kubectl("delete", "pod", "client", "--grace-period=1")


def render(*settings):
    helm = conda_program("kubelet", *PACKAGES).with_name("helm")
    values = [f"--set={each}" for each in ("image.repository=x", *settings)]
    return subprocess.run([helm, "template", KUBERNETES / "chart", *values], capture_output=True, text=True)


def test_with_no_cluster_to_ask_the_chart_makes_no_key():
    refused = render()
    assert refused.returncode != 0 and "set fleet.existingSecret" in refused.stderr
    assert "kind: Secret" not in render("fleet.existingSecret=own").stdout


def test_the_charts_agents_are_patient_only_if_told_so():
    def settings(*values):
        made = yaml.safe_load_all(render("fleet.existingSecret=own", *values).stdout)
        (agents,) = [each for each in made if each["kind"] == "DaemonSet"]
        words = agents["spec"]["template"]["spec"]["containers"][0]["args"]
        return dict(word.split("=", 2)[1:] for word in words if word.startswith("--set="))  # The last counts.

    assert "fleet.partition_ms" not in settings()
    assert settings()["cgroup"] == "/sys/fs/cgroup"
    assert settings()["fleet.listen"].endswith(":9742")
    assert settings("settings.fleet.partition_ms=patient")["fleet.partition_ms"] == "patient"


def test_the_chart_has_the_version_of_the_program():
    version = subprocess.check_output([NEARWIRE, "--version"], text=True).strip()
    assert f"\nversion: {version}\nappVersion: {version}\n" in (KUBERNETES / "chart/Chart.yaml").read_text()
