"""Two container hosts on one network and in one fleet, between which CRIU moves programs.

$CRIU names a CRIU to use in place of the installed one.
"""

import contextlib
import io
import json
import os
import secrets
import tarfile
import uuid
from pathlib import Path

from container_host import PATH, PATIENCE, RUNTIME, ContainerHost
from harness import BUILD, NEARWIRE, TEST_BIN, wait_until
from images import write_image

HERE = Path(__file__).resolve().parent
SERVER, CLIENT = "10.99.0.10", "10.99.0.11"
ADDRESSES = {"server": SERVER, "client": CLIENT}
IMAGE = "localhost/bare:1"
PYTHON = ["/usr/bin/python3", "-S", "-B"]
TALKER = [*PYTHON, HERE / "talker.py"]
CONNECTIONS = 6  # that a talker makes
ENGINE = f"""[containers]
default_ulimits = ["nofile=1024:4096", "nproc=4096:4096"]
log_driver = "k8s-file"
[engine]
cgroup_manager = "cgroupfs"
events_logger = "none"
conmon_env_vars = ["{PATH}"]
runtime = "nearwire-runc"
[engine.runtimes]
nearwire-runc = ["/opt/nearwire/bin/nearwire-runc", "{RUNTIME}"]
[network]
cni_plugin_dirs = ["/usr/lib/cni", "{BUILD}/lib/cni"]
"""


def write_bare_image(path):
    """It has only what leads to the host's /usr."""
    with io.BytesIO() as layer:
        with tarfile.open(fileobj=layer, mode="w") as tar:
            for name in "bin", "sbin", "lib", "lib64", "tmp", "etc/passwd", "etc/group":
                tar.add("/" + name, name, recursive=False)
        return write_image(path, IMAGE, layer.getvalue(), {})


class Machine(ContainerHost):
    def join(self, number):
        self.address = f"10.99.0.{number}"
        (self.folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
        self.sh(f"""mount --bind {self.folder}/boot_id /proc/sys/kernel/random/boot_id
                ip link add lan address 02:99:00:00:00:0{number} up type bridge
                ip link set uplink master lan up; ip address add {self.address}/24 dev lan""")
        self.write("/etc/criu/runc.conf", "log-file /run/criu.log\n")
        if "CRIU" in os.environ:
            self.run("install", "-D", os.environ["CRIU"], "/opt/bin/criu")

    def sh(self, script, **options):
        return self.run("sh", "-ec", script, **options).stdout.strip()

    def nearwire(self, *words, **options):
        return self.run(NEARWIRE, *words, **options)

    def podman(self, *words, **options):
        try:
            return self.run("podman", *words, **options)
        except AssertionError:
            print(self.sh("grep -B2 Error /run/criu.log", check=False))
            raise

    def use_podman(self, image, with_plugin):
        backend = "cni" if with_plugin else "netavark"
        self.write("/etc/containers/containers.conf", f'{ENGINE}network_backend = "{backend}"\n')
        subnet = {"subnet": "10.99.0.0/24", "gateway": self.address}
        if with_plugin:
            bridge = {"type": "bridge", "bridge": "lan", "ipam": {"type": "host-local", "ranges": [[subnet]]}}
            network = {"cniVersion": "0.4.0", "name": "lan", "plugins": [bridge, {"type": "nearwire"}]}
            self.write("/etc/cni/net.d/lan.conflist", json.dumps(network))
        else:
            network = {"name": "lan", "id": "9" * 64, "driver": "bridge", "network_interface": "lan"}
            network |= {"subnets": [subnet], "ipam_options": {"driver": "host-local"}}
            self.write("/etc/containers/networks/lan.json", json.dumps(network))
        self.podman("load", "--input", image)

    def on_rings(self, vm):
        return sum(" shm " in row for row in self.nearwire("ss", vm, check=False).stdout.splitlines())


class TwoHosts(contextlib.ExitStack):
    """Has a `server` and a `client`. Both hosts and all containers see the folder `shared`."""

    def __init__(self, folder):
        super().__init__()
        self.folder, self.shared = folder, folder / "shared"
        self.archive = folder / "moving.tar"
        self.where = {}

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            for name in "shared", "one", "two":
                (self.folder / name).mkdir()
            self.hosts = [stack.enter_context(Machine(self.folder / name)) for name in ("one", "two")]
            self.hosts[0].link_to(self.hosts[1], "uplink")
            key = self.folder / "fleet.key"
            key.write_text(secrets.token_hex(32))
            key.chmod(0o600)
            for number, host in enumerate(self.hosts, 1):
                host.join(number)
                fleet = f'listen = "{host.address}:7946"\npeers = ["10.99.0.{3 - number}:7946"]'
                host.write("/etc/nearwire/agent.toml", f'[fleet]\n{fleet}\nkey_file = "{key}"\n')
                host.agent = host.start_agent()
            self.push(stack.pop_all())
        return self

    def use_podman(self, with_plugin=False):
        image = write_bare_image(self.folder / "bare.tar")
        for host in self.hosts:
            host.use_podman(image, with_plugin)

    def other_than(self, host):
        return self.hosts[1 - self.hosts.index(host)]

    def start(self, name, host, *command, options=()):
        mounts = [f"--volume={path}:{path}:ro,bind" for path in ("/usr", HERE, TEST_BIN)]
        mounts.append(f"--volume={self.shared}:{self.shared}")
        place = ["--network=lan", f"--ip={ADDRESSES[name]}", f"--cgroup-parent={self.hosts[0].cgroup}"]
        host.podman("run", "-d", f"--name={name}", *place, *mounts, *options, IMAGE, *command)
        self.where[name] = host

    def checkpoint(self, name):
        """This and `restore` return podman's figures."""
        words = ["--tcp-established", "--print-stats", "--compress=none", "--export", self.archive]
        done = self.where[name].podman("container", "checkpoint", *words, name)
        self.where[name].podman("rm", name)
        return json.loads(done.stdout)

    def restore(self, name, host):
        words = ["--tcp-established", "--print-stats", "--import", self.archive]
        self.where[name] = host
        return json.loads(host.podman("container", "restore", *words).stdout)

    def move(self, name):
        return self.checkpoint(name), self.restore(name, self.other_than(self.where[name]))

    def failure(self):
        """What has ended the client, and when."""
        path = self.shared / "failure"
        return json.loads(os.readlink(path)) if path.is_symlink() else None

    def expect_answers(self):
        """Waits until each of the client's connections has had two more right answers."""

        def rounds():
            assert not self.failure(), self.failure()
            return int(os.readlink(self.shared / "rounds")) if (self.shared / "rounds").is_symlink() else 0

        before = rounds()
        wait_until(lambda: rounds() >= before + 2, "answers on every connection", PATIENCE)

    def expect_rings(self):
        def are_all_on_rings():
            assert not self.failure(), self.failure()
            return all(self.where[name].on_rings(name) == CONNECTIONS for name in ADDRESSES)

        def carried():
            rows = self.where["client"].ask("ss", "client")
            return {(row["local"], way): row[way] for row in rows for way in ("shm_sent", "shm_received")}

        try:
            wait_until(are_all_on_rings, "every connection to take rings", PATIENCE)
            before = carried()
            (self.shared / "busy").touch()  # A dumped socket first sends a window over TCP.
            wait_until(lambda: not before.items() & carried().items(), "every ring to carry bytes", PATIENCE)
        except AssertionError:
            print(self.where["client"].nearwire("ss").stdout)
            raise
        (self.shared / "busy").unlink()
        self.expect_answers()
