"""The VMs of tests/vms as libvirt's domains.

Each host has a libvirtd of its own, in namespaces where /etc, /run and /var are private, with no /dev/kvm.
"""

import functools
import json
import os
import shutil
import subprocess
import uuid

from emulator import unpacked_kernel
from harness import BUILD, NEARWIRE, Process, wait_until
from machines import FOR_EMULATION, FOR_NEARWIRE, MEMORY_KIB, PATIENCE, Host, Rig, Vm

HOOK = "/etc/libvirt/hooks/qemu.d/nearwire"
SETTINGS = """user = "nobody"
group = "nogroup"
security_driver = "none"
cgroup_controllers = []
stdio_handler = "file"
max_core = 0
remember_owner = 0
"""
START_DAEMON = """set -e; cd {folder}
hostname {name}.test
ip link add br0 up type bridge; ip link set eth0 master br0
ip address flush dev eth0; ip address add {address}/24 dev br0
mkdir dev changes sockets
mount -t tmpfs -o mode=755 dev dev; mount -t tmpfs changes changes
mkdir dev/net dev/pts changes/etc changes/work
cp -a /dev/null /dev/zero /dev/random /dev/urandom /dev/stdin /dev/fd dev; cp -a /dev/net/tun dev/net
mount -t devpts pts dev/pts; umount -n --lazy /dev; mount -n --move dev /dev
mount -t overlay -o lowerdir=/etc,upperdir=changes/etc,workdir=changes/work etc /etc
umount -n --lazy /sys; mount -t sysfs -o ro sys /sys
for folder in /run /var/lib /var/log /var/cache; do mount -t tmpfs -o mode=755 empty $folder; done
mkdir -p /run/libvirt /run/nearwire
ln -s {folder} /run/nearwire/agent
mount --bind sockets /run/libvirt
install -D {build}/lib/nearwire/libvirt-hook {hook}
echo libvirt-qemu:x:64055:64055::/:/bin/false >>/etc/passwd; echo libvirt-qemu:x:64055: >>/etc/group
echo {address} {name}.test >>/etc/hosts
echo 'host_uuid = "{uuid}"' >/etc/libvirt/libvirtd.conf
echo '{settings}migration_host = "{address}"' >/etc/libvirt/qemu.conf
PATH={build}/bin:$PATH exec libvirtd
"""
# libvirt would round MEMORY_KIB up.
EMULATOR = f"""#!/bin/bash
exec qemu-system-x86_64 "${{@/:{512 << 20}/:{MEMORY_KIB << 10}}}" -m {MEMORY_KIB}k
"""
# Without the cpuset, libvirt gives QEMU every core.
DOMAIN = """<domain type='qemu'><name>vm{number}</name><memory unit='MiB'>512</memory>
  <vcpu cpuset='{cores}' current='1'>2</vcpu><cpu mode='maximum'/><features><acpi/></features>
  <os><type arch='x86_64' machine='{machine}'>hvm</type><kernel>{folder}/kernel</kernel>
    <initrd>{folder}/initrd</initrd><cmdline>{boot} address=10.77.0.{number}</cmdline></os>
  <devices><emulator>{folder}/emulator</emulator>
    <controller type='usb' model='none'/><memballoon model='none'/>
    <serial type='file'><source path='{folder}/vm{number}.console' append='on'/></serial>
    <interface type='bridge'><source bridge='br0'/><model type='virtio'/><driver name='qemu'/>
      <rom enabled='no'/></interface>{devices}</devices></domain>"""


def complaints_in(report):
    return {each["check"]: each["detail"] for each in json.loads(report)["checks"] if each["outcome"] != "ok"}


class LibvirtHost(Host):
    def __init__(self, folder, number):
        self._address = f"10.77.0.{200 + number}"
        self.uri = f"qemu+unix:///system?socket={folder}/sockets/libvirt-sock"
        super().__init__(folder, number)

    @functools.cached_property
    def daemon(self):
        self.folder.mkdir()
        names = {"folder": self.folder, "name": self.folder.name, "address": self._address, "hook": HOOK}
        script = START_DAEMON.format(build=BUILD, uuid=uuid.uuid4(), settings=SETTINGS, **names)
        apart = "nsenter", f"--net={self.netns}", "unshare", "--mount", "--uts", "--ipc"
        daemon = Process(["setpriv", "--pdeathsig=KILL", *apart, "sh", "-c", script])
        socket = self.folder / "sockets/libvirt-sock"
        wait_until(lambda: daemon.assert_running() or socket.exists(), "libvirtd", PATIENCE)
        return daemon

    def _command(self):
        return self._inside(*super()._command())

    def _inside(self, *command):
        return ["nsenter", "-t", str(self.daemon.pid), "-m", "-n", "-u", *map(str, command)]

    def start(self, *command):
        return Process(self._inside(*command))

    def call(self, *command, check=True, **options):
        done = subprocess.run(self._inside(*command), capture_output=True, text=True, **options)
        if check and done.returncode != 0:
            raise RuntimeError(done.stderr)
        return done.stdout

    def virsh(self, *words, **options):
        return self.call("virsh", "--quiet", "--connect", "qemu:///system", *words, **options)

    def libvirt(self, *words):
        return self.call(NEARWIRE, "libvirt", *words)

    def complaints(self):
        return complaints_in(self.call(NEARWIRE, "doctor", "--json", "--state-dir", self.folder, check=False))

    def end_daemon(self):
        for name in self.virsh("list", "--name", check=False).split():
            self.virsh("destroy", name, check=False)
        self.daemon.kill_group()
        self.daemon.wait()
        print(self.daemon.output())


class Domain(Vm):
    def __init__(self, number, host):
        super().__init__(number, lambda: host)  # for want of a process of its own
        self.host = host

    def await_boot(self):
        wait_until(self.is_up, f"{self.name} to boot", PATIENCE)

    def await_arrival(self, host):
        def is_listed():
            return any(vm["name"] == self.name for vm in self.host.status()["vms"])

        wait_until(lambda: host is self.host or not is_listed(), "its last host to forget it", PATIENCE)
        self.host = host
        self.await_agent()


class LibvirtRig(Rig):
    def __init__(self, folder, programs):
        """libvirt changes the owner of a domain's files, so they are copies."""
        super().__init__(folder, programs)
        shutil.copy(*unpacked_kernel().glob("boot/vmlinuz-*"), folder / "kernel")
        self._initrd.rename(folder / "initrd")
        (folder / "emulator").write_text(EMULATOR)
        (folder / "emulator").chmod(0o755)

    def __exit__(self, *_):
        for host in self._parts:
            host.end_daemon()
        for console in self._folder.glob("*.console"):
            print(console.read_text(errors="replace"))
        super().__exit__()

    def add_host(self):
        return self._add(LibvirtHost, len(self._parts))

    def define(self, host, boot=FOR_NEARWIRE, machine="q35", devices=""):
        number, cores = next(self._numbers), ",".join(map(str, os.sched_getaffinity(0)))
        own = {"machine": machine, "boot": f"{FOR_EMULATION} {boot}", "devices": devices}
        xml = DOMAIN.format(number=number, cores=cores, folder=self._folder, **own)
        host.virsh("define", "/dev/stdin", input=xml)
        return Domain(number, host)
