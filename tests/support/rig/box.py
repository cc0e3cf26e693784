"""A throw-away container host: namespaces, cgroups and folders of its own, and an image that is made on the
spot.

A script calls `main(case)`. It then runs again as the first process of new network, mount and process
namespaces, so all that it starts ends with it. The image has no programs of its own: the machine's /usr is
mounted in it, read-only. Needs root, podman, netavark, iptables, runc, containerd,
containernetworking-plugins and python3.
"""

import contextlib
import hashlib
import io
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from rig import commands
from rig.commands import NEARWIRE, SCRIPT, run
from rig.verdict import CONTROL, NotSetUp, judge

sys.dont_write_bytecode = True
WRAPPER = str(Path(NEARWIRE).parent / "nearwire-runc")
PLUGIN = str(Path(NEARWIRE).parent.parent / "lib/cni/nearwire")
IMAGE = "localhost/base:1"
PYTHON = ["/usr/bin/python3", "-u", "-c"]
PREPARE = """
for top in etc var opt; do
  mkdir -p "$0/changes/$top" "$0/work/$top"
  mount -t overlay -o "lowerdir=/$top,upperdir=$0/changes/$top,workdir=$0/work/$top" overlay /$top
done
for empty in /run /dev/shm; do mount -t tmpfs -o mode=755 tmpfs $empty; done
for store in containers containerd docker kubelet; do
  mkdir -p "$0/$store" /var/lib/$store; mount --bind "$0/$store" /var/lib/$store
done
mkdir -p /etc/cni/net.d /etc/nearwire /etc/containers /etc/containerd; rm -f /etc/cni/net.d/* /etc/nearwire/*
# An agent of this machine's may have left tenants and an opt-out there.
rm -rf /var/lib/nearwire
mount --make-rshared /
ip link set lo up
"""
PODMAN_SETTINGS = """
[containers]
default_ulimits = ["nofile=1024:4096", "nproc=4096:4096"]
[network]
network_backend = "{backend}"
cni_plugin_dirs = ["/opt/cni/bin"]
[engine]
cgroup_manager = "cgroupfs"
events_logger = "none"
"""


def until(test, what, seconds=20, fatal=True):
    return commands.until(test, seconds, fatal and what)


class Process(subprocess.Popen):
    def __init__(self, *words, **options):
        self.log = tempfile.NamedTemporaryFile(dir="/run", mode="a")
        options = {"stdin": subprocess.DEVNULL, "stdout": self.log, "stderr": self.log} | options
        super().__init__(list(map(str, words)), start_new_session=True, **options)

    def output(self):
        return Path(self.log.name).read_text(errors="replace")

    def expect(self, text, seconds=20):
        if not until(lambda: text in self.output(), text, seconds, fatal=False):
            raise NotSetUp(f"no '{text}' from {self.args[:4]}: {self.output()[-1500:]}")
        return self


def tar_of(entries):
    """Each value is a file's bytes, a link's target, None for a folder, or (bytes, extended attributes)."""
    with io.BytesIO() as archive:
        with tarfile.open(fileobj=archive, mode="w", format=tarfile.PAX_FORMAT) as tar:
            for path, content in entries.items():
                entry = tarfile.TarInfo(path)
                entry.mode = 0o1777 if path == "tmp" else 0o755
                if isinstance(content, tuple):
                    content, attributes = content
                    entry.pax_headers = {
                        f"SCHILY.xattr.{key}": value.decode() for key, value in attributes.items()
                    }
                if content is None:
                    entry.type = tarfile.DIRTYPE
                elif isinstance(content, str):
                    entry.type, entry.linkname = tarfile.SYMTYPE, content
                else:
                    entry.size = len(content)
                tar.addfile(entry, io.BytesIO(content) if entry.size else None)
        return archive.getvalue()


class Host:
    def __init__(self, folder, cgroup):
        self.folder, self.cgroup = Path(folder), cgroup
        self.shared = self.folder / "shared"  # is /shared in each container
        self.shared.mkdir(mode=0o777)
        self.shared.chmod(0o777)

    def image(self, name=IMAGE, files=None, **settings):
        if files is None:
            files = {"usr": None, "tmp": None, "etc": None, "var": None}
            files |= {link: f"usr/{link}" for link in ("bin", "sbin", "lib", "lib64")}
        layer = tar_of(files)
        rootfs = {"type": "layers", "diff_ids": ["sha256:" + hashlib.sha256(layer).hexdigest()]}
        settings = {"Env": ["PATH=/usr/sbin:/usr/bin"]} | settings
        config = {"architecture": "amd64", "os": "linux", "config": settings, "rootfs": rootfs}
        manifest = [{"Config": "config.json", "RepoTags": [name], "Layers": ["layer.tar"]}]
        path = self.folder / f"{secrets.token_hex(4)}.tar"
        documents = {
            "config.json": json.dumps(config).encode(),
            "manifest.json": json.dumps(manifest).encode(),
        }
        path.write_bytes(tar_of(documents | {"layer.tar": layer}))
        return path

    def start_agent(self):
        [mount] = [each for each in _cgroup_mounts() if (each / "cgroup.controllers").exists()]
        # As the service does. A script may have put an earlier release in NEARWIRE.
        run(os.environ["NEARWIRE"], "tickets", "attach", f"--cgroup={mount}{self.cgroup}", check=False)
        self.agent = Process(NEARWIRE, "agent").expect("agent_ready")
        return self.agent

    def stop_agent(self):
        self.agent.send_signal(signal.SIGTERM)
        self.agent.wait(20)

    def ask(self, *words):
        return json.loads(run(NEARWIRE, *words, "--json").stdout)

    def vms(self):
        return {vm["name"]: vm["addresses"] for vm in self.ask("vm", "list")}

    def ring_bytes(self, vm):
        return self.ask("status")["vms"].get(vm, {}).get("shm_bytes", 0)

    def link_plugins(self):
        run(
            "sh",
            "-ec",
            f"mkdir -p /opt/cni/bin; ln -sf /usr/lib/cni/* /opt/cni/bin; ln -sf {PLUGIN} /opt/cni/bin",
        )

    def use_podman(self, backend="netavark"):
        self.link_plugins()
        Path("/etc/containers/containers.conf").write_text(PODMAN_SETTINGS.format(backend=backend))
        run("podman", "load", "--input", self.image())

    def podman_run(self, *options, command, plain=False, image=IMAGE, **more):
        mounts = ["-v", "/usr:/usr:ro", "-v", f"{self.shared}:/shared"] if image == IMAGE else []
        words = ["--pull=never", "--cgroup-parent", self.cgroup, *mounts, *options, image, *command]
        return run("podman", "--runtime", shutil.which("runc") if plain else WRAPPER, "run", *words, **more)

    def logs(self, name):
        done = run("podman", "logs", name, check=False)
        return done.stdout + done.stderr

    def await_log(self, name, text, seconds=20):
        if not until(lambda: text in self.logs(name), text, seconds, fatal=False):
            raise NotSetUp(f"no '{text}' from {name}: {self.logs(name)}")

    def use_containerd(self, *more_plugins):
        self.link_plugins()
        bridge = {
            "type": "bridge",
            "bridge": "shop0",
            "ipam": {"type": "host-local", "subnet": "10.22.0.0/24"},
        }
        network = {"cniVersion": "1.0.0", "name": "shop", "plugins": [bridge, *more_plugins]}
        Path("/etc/cni/net.d/shop.conflist").write_text(json.dumps(network))
        Path("/etc/containerd/config.toml").write_text(
            'version = 2\ndisabled_plugins = ["io.containerd.grpc.v1.cri"]'
        )
        self.containerd = Process("containerd").expect("successfully booted")
        run("ctr", "image", "import", self.image())

    def ctr_words(self, name, *options, command, plain=False, image=IMAGE):
        mounts = ["--mount=type=bind,src=/usr,dst=/usr,options=rbind:ro"] if image == IMAGE else []
        mounts += [f"--mount=type=bind,src={self.shared},dst=/shared,options=rbind:rw"]
        runtime = shutil.which("runc") if plain else WRAPPER
        own = ["--runc-binary", runtime, "--cgroup", f"{self.cgroup}/{name}"]
        return ["ctr", "run", *own, *mounts, *options, image, name, *command]


def _cgroup_mounts():
    mounts = [line.split() for line in Path("/proc/self/mounts").read_text(errors="replace").splitlines()]
    return [Path(mount[1]) for mount in mounts if mount[2] in ("cgroup", "cgroup2")]


def _make_cgroup(cgroup):
    for mount in _cgroup_mounts():
        own = Path(f"{mount}{cgroup}")
        own.mkdir(exist_ok=True)
        if (own / "cpuset.cpus").exists() and (mount / "cpuset.mems").exists():
            (own / "cpuset.cpus").write_text(",".join(map(str, os.sched_getaffinity(0))))
            (own / "cpuset.mems").write_text((mount / "cpuset.mems").read_text())


def _remove_cgroup(cgroup):
    try:
        for mount in _cgroup_mounts():
            for folder, _, _ in os.walk(f"{mount}{cgroup}", topdown=False):
                os.rmdir(folder)
    except OSError:
        return False
    return True


def _thaw(cgroup):
    for mount in _cgroup_mounts():
        for name, word in ("freezer.state", "THAWED"), ("cgroup.freeze", "0"):
            # A container that has ended may lose its cgroup meanwhile.
            for folder, _, files in os.walk(f"{mount}{cgroup}"):
                with contextlib.suppress(OSError):
                    if name in files:
                        Path(folder, name).write_text(word)


def _inside(case, folder, cgroup):
    run("sh", "-ec", PREPARE, folder)
    if child := os.fork():  # the first process only collects orphans
        while (ended := os.wait())[0] != child:
            pass
        os._exit(os.waitstatus_to_exitcode(ended[1]) & 255)
    verdict = judge(lambda: not case(Host(folder, cgroup)))
    sys.stdout.flush()
    _thaw(cgroup)
    os._exit(verdict)


def main(case, seconds=110):
    """`case` gets a Host, and returns whether the product was right."""
    if "BOX_FOLDER" in os.environ:
        _inside(case, os.environ.pop("BOX_FOLDER"), os.environ.pop("BOX_CGROUP"))
    if os.geteuid() or not os.access(NEARWIRE, os.X_OK) or not os.access(WRAPPER, os.X_OK):
        print("run this as root, with NEARWIRE set to an installed bin/nearwire")
        sys.exit(2)
    folder, cgroup = tempfile.mkdtemp(prefix="nearwire-box-"), f"/nearwire-containers-{secrets.token_hex(4)}"
    os.chmod(folder, 0o755)
    variables = {key: value for key, value in os.environ.items() if key.startswith("BOX_")}
    variables |= {
        "PATH": "/usr/sbin:/usr/bin",
        "NEARWIRE": NEARWIRE,
        "BOX_FOLDER": folder,
        "BOX_CGROUP": cgroup,
    }
    isolate = [
        "unshare",
        "--net",
        "--mount",
        "--uts",
        "--ipc",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
    ]
    child = None
    try:
        _make_cgroup(cgroup)
        child = subprocess.Popen(
            [*isolate, sys.executable, "-uB", SCRIPT, *sys.argv[1:]], env=variables
        )
        verdict = child.wait(seconds)
    except subprocess.TimeoutExpired:
        print("COULD NOT BE SET UP: out of time")
        verdict = 2
    finally:
        if child:
            child.kill()
            child.wait()
        _thaw(cgroup)
        until(lambda: _remove_cgroup(cgroup), "the cgroups to empty", 8, fatal=False)
        shutil.rmtree(folder, ignore_errors=True)
    sys.exit(verdict)


class Systemd:
    """systemd as the first process of a container that has the machine's /usr, the installation, and nothing else."""

    def __init__(self, host):
        self.root, self.prefix = host.folder / "root", Path(NEARWIRE).resolve().parent.parent
        self.units = self.root / "etc/systemd/system"
        for folder in self.units / "nearwire.service.d", self.root / "usr/lib", self.root / "etc/nearwire":
            folder.mkdir(parents=True)
        for link in "bin", "sbin", "lib", "lib64":
            (self.root / link).symlink_to(f"usr/{link}")
        shutil.copy("/usr/lib/os-release", self.root / "usr/lib")
        (self.root / "etc/machine-id").write_text(secrets.token_hex(16) + "\n")
        (self.root / "etc/passwd").write_text("root:x:0:0::/:/bin/sh\nnobody:x:65534:65534::/:/bin/sh\n")
        (self.root / "etc/group").write_text("root:x:0:\nnogroup:x:65534:\n")
        unit = (self.prefix / "lib/systemd/system/nearwire.service").read_text()
        (self.units / "nearwire.service").write_text(unit.replace("=nearwire agent", f"={NEARWIRE} agent"))
        (self.units / "sysinit.target").write_text("[Unit]\nDefaultDependencies=no\n")
        (self.units / "sysinit.target.wants").mkdir()
        for wanted in Path("/usr/lib/systemd/system/sysinit.target.wants").iterdir():
            if "journald" not in wanted.name:
                (self.units / wanted.name).symlink_to("/dev/null")
        trees = [
            Path(f"{mount}{host.cgroup}")
            for mount in _cgroup_mounts()
            if mount.name in ("unified", "systemd", "cgroup")
        ]
        options = [
            f"--directory={self.root}",
            "--bind-ro=/usr",
            f"--bind-ro={self.prefix}",
            "--private-network",
            "--system-call-filter=bpf",
        ]
        options += [
            "--register=no",
            "--keep-unit",
            "--link-journal=no",
            "--machine=box",
            "--boot",
            "--",
            "--unit=sysinit.target",
        ]
        self.container = Process(
            "systemd-nspawn",
            *options,
            preexec_fn=lambda: [(tree / "cgroup.procs").write_text("0") for tree in trees],
        )
        self.container.expect("Reached target")
        [self.init] = (
            Path(f"/proc/{self.container.pid}/task/{self.container.pid}/children").read_text().split()
        )
        until(
            lambda: self.shell("systemctl is-active sysinit.target", check=False).returncode == 0, "systemd"
        )
        self.shell("ip link add uplink up type veth; ip address add 10.9.0.1/24 dev uplink")

    def shell(self, script, **options):
        return run("nsenter", f"--target={self.init}", "--all", "sh", "-ec", script, **options)

    def add_service(self, name, text, drop_in):
        (self.units / f"{name}.service").write_text(text)
        if drop_in:
            (self.units / f"{name}.service.d").mkdir()
            (self.units / f"{name}.service.d/nearwire.conf").symlink_to(
                self.prefix / "share/nearwire/nearwire.conf"
            )
        self.shell("systemctl daemon-reload")

    def boots_with(self, lines, target):
        """Whether a service before `target`, the agent and the target all start, each time. `lines` are for its unit."""
        unit = f"[Unit]\n{lines}Wants={target}\nBefore={target}\n[Service]\nExecStart=/bin/sleep 600\n"
        both = "nearwire.service early.service"
        (self.units / "boot.target").write_text(f"[Unit]\nWants={both}\nAfter={both}\n")
        self.add_service("early", unit, drop_in=not CONTROL)
        seen = set()
        for _ in range(10):
            again = f"systemctl stop boot.target {both} {target}; systemctl daemon-reload; systemctl start boot.target"
            self.shell(again, check=False)
            time.sleep(0.3)
            seen.add(" ".join(self.shell(f"systemctl is-active {both} {target}", check=False).stdout.split()))
        broken = "journalctl --no-pager | grep 'deleted to break' | cut -d' ' -f6- | sort | uniq -c"
        print(self.shell(broken, check=False).stdout, end="")
        print(both, target, "\nexpected: active active active\ncame:    ", sorted(seen))
        return seen == {"active active active"}
