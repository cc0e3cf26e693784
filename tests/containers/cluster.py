"""Kubernetes on one node, from conda-forge's programs and Debian's containerd, inside a ContainerHost."""

import json

from harness import conda_program, wait_until
from images import image

NODE = "10.0.0.1"
PACKAGES = ["kubernetes-server", "kubernetes-node", "kubernetes-client", "kubernetes-helm", "etcd", "coredns"]
CONFIG = "/etc/kubernetes/admin.conf"
# The kubelet would change settings of the whole machine, so it gets copies of those to write to.
PREPARE = f"""
for shared in /proc/sys/vm /proc/sys/kernel /sys/module; do mount --bind -o ro $shared $shared; done
for name in vm/{{overcommit_memory,panic_on_oom}} kernel/{{panic,panic_on_oops,keys/root_max{{keys,bytes}}}}
do
  copy=$(mktemp -p /run); cat /proc/sys/$name >$copy; mount --bind $copy /proc/sys/$name
done
hostname node; echo "{NODE} node" >>/etc/hosts; echo "nameserver {NODE}" >/etc/resolv.conf
ip link add uplink up type veth; ip link set veth0 up
ip address add {NODE}/24 dev uplink; ip route add default via 10.0.0.254
mkdir -p /etc/kubernetes; cd /etc/kubernetes
openssl genrsa -out accounts.key 2048
echo 'secret,admin,admin,system:masters' >tokens.csv
"""
# Debian's file, and two settings for a test: its own sandbox image, and no privilege that it may lack.
CONTAINERD = f"""version = 2
[plugins."io.containerd.grpc.v1.cri"]
  sandbox_image = "{image("glibc")}"
  restrict_oom_score_adj = true
[plugins."io.containerd.grpc.v1.cri".cni]
  bin_dir = "/usr/lib/cni"
  conf_dir = "/etc/cni/net.d"
"""
BRIDGE = {"type": "bridge", "bridge": "pods", "isDefaultGateway": True}
BRIDGE |= {"ipam": {"type": "host-local", "subnet": "10.244.0.0/24"}}
SERVER = {"server": f"https://{NODE}:6443", "insecure-skip-tls-verify": True}
CREDENTIALS = {
    "apiVersion": "v1",
    "kind": "Config",
    "clusters": [{"name": "a", "cluster": SERVER}],
    "users": [{"name": "a", "user": {"token": "secret"}}],
    "contexts": [{"name": "a", "context": {"cluster": "a", "user": "a"}}],
    "current-context": "a",
}
API_SERVER = f"""--etcd-servers=http://127.0.0.1:2379 --advertise-address={NODE} --allow-privileged
--service-cluster-ip-range=10.96.0.0/24 --token-auth-file=/etc/kubernetes/tokens.csv
--service-account-issuer=test --service-account-key-file=/etc/kubernetes/accounts.key
--authorization-mode=RBAC --feature-gates=MutatingAdmissionPolicy=true
--runtime-config=admissionregistration.k8s.io/v1beta1=true
--cert-dir=/etc/kubernetes --service-account-signing-key-file=/etc/kubernetes/accounts.key""".split()
KUBELET = {
    "apiVersion": "kubelet.config.k8s.io/v1beta1",
    "kind": "KubeletConfiguration",
    "authentication": {"anonymous": {"enabled": True}, "webhook": {"enabled": False}},
    "authorization": {"mode": "AlwaysAllow"},
    "clusterDNS": [NODE],
    "clusterDomain": "cluster.local",
    "containerRuntimeEndpoint": "unix:///run/containerd/containerd.sock",
    "evictionHard": {"nodefs.available": "100Mi"},
    "failCgroupV1": False,
    "failSwapOn": False,
    "featureGates": {"KubeletInUserNamespace": True},  # to go on without some privileges
    "imageGCHighThresholdPercent": 100,
    "oomScoreAdj": 0,
}
NAMES = f"cluster.local {{\n bind {NODE}\n kubernetes cluster.local {{\n kubeconfig {CONFIG} a\n }}\n}}\n"


class Cluster:
    # There is no systemd here. The loop in `start_containerd` does its part.
    RESTART_CONTAINERD = "xargs kill </run/containerd.pid"

    def __init__(self, host):
        self.host = host
        self._bin = conda_program("kubelet", *PACKAGES).parent
        host.run("bash", "-ec", PREPARE)
        host.write(CONFIG, json.dumps(CREDENTIALS))

    def start_containerd(self, archives):
        network = {"cniVersion": "1.0.0", "name": "pods", "plugins": [BRIDGE]}
        self.host.write("/etc/cni/net.d/pods.conflist", json.dumps(network))
        self.host.write("/etc/containerd/config.toml", CONTAINERD)
        loop = "while :; do containerd --log-level warn & echo $! >/run/containerd.pid; wait; done"
        self.host.start("sh", "-c", loop)
        wait_until(lambda: self.host.run("ctr", "version", check=False).returncode == 0, "containerd")
        for archive in archives:
            self.host.run("ctr", "--namespace", "k8s.io", "image", "import", archive)

    def start_kubernetes(self):
        def start(program, *options):
            return self.host.start(self._bin / program, *options)

        start("etcd", "--data-dir", "/run/etcd")
        start("kube-apiserver", *API_SERVER)
        wait_until(lambda: self.kubectl("get", "--raw=/readyz", check=False).stdout == "ok", "the API", 120)
        alone = [f"--kubeconfig={CONFIG}", "--leader-elect=false"]
        start("kube-controller-manager", *alone, "--root-ca-file=/etc/kubernetes/apiserver.crt")
        start("kube-scheduler", *alone)
        self.host.make_cgroup()
        self.host.write("/run/kubelet.json", json.dumps(KUBELET | {"cgroupRoot": self.host.cgroup}))
        start("kubelet", f"--kubeconfig={CONFIG}", "--config=/run/kubelet.json", f"--node-ip={NODE}")
        start("kube-proxy", f"--kubeconfig={CONFIG}", "--conntrack-max-per-core=0", "--oom-score-adj=0")
        self.host.write("/etc/kubernetes/Corefile", NAMES)
        start("coredns", "-conf", "/etc/kubernetes/Corefile")
        self.wait("node/node", "condition=Ready")
        self.wait("serviceaccount/default", "create")

    def kubectl(self, *words, **options):
        words = ["--kubeconfig", CONFIG, "--cache-dir=/run/kubectl", *words]
        return self.host.run(self._bin / "kubectl", *words, **options)

    def helm(self, *words):
        return self.host.run("HOME=/run/helm", self._bin / "helm", "--kubeconfig", CONFIG, *words)

    def wait(self, thing, condition):
        self.kubectl("wait", thing, "--for=create", "--timeout=60s")
        self.kubectl("wait", thing, f"--for={condition}", "--timeout=100s")

    def get(self, *words):
        return json.loads(self.kubectl("get", *words, "--output=json").stdout)

    def create(self, kind, metadata, spec):
        document = {"apiVersion": "v1", "kind": kind, "metadata": metadata, "spec": spec}
        self.kubectl("create", "--filename=-", input=json.dumps(document))
