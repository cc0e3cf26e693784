"""VMs with kernels of their own, in QEMU under software emulation, and the hosts' agents that serve them.

A VM lives in its initrd, since a mounted 9p share forbids migration. It takes commands over its network,
which a migration does not interrupt.
"""

import contextlib
import ctypes
import functools
import itertools
import json
import os
import re
import shlex
import shutil
import socket
import subprocess
from pathlib import Path

from emulator import copy_modules, output_of, pack_initrd, unpacked_kernel
from harness import BUILD, NEARWIRE, PYTHON, Process, wait_until

PATIENCE = 180  # seconds, for anything
EAGER = {"NEARWIRE_EAGER": 1}  # however slowly the emulator runs, rings count as worth while
NOBODY = 65534
SHELL_PORT = 23
END_MARK = "program ended with "
# Under emulation, QEMU 7.2 can miss a write while it migrates memory whose size is a multiple of 256 KiB.
MEMORY_KIB = (512 << 10) + 8
MODULES = "virtio_pci virtio_console virtio_net tcp_diag crc32c_generic nf_conntrack_netlink nft_ct".split()
MODULES += "vfio_iommu_type1 vfio-pci dax_hmem device_dax".split()
FOR_EMULATION = "console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable no_timer_check nosoftlockup"
FOR_NEARWIRE = "intel_iommu=on iommu=pt memmap=4G%512G+0xefffffff"

START_AGENT = f"{NEARWIRE} agent inside >/dev/console 2>&1 & echo $! >/run/agent.pid"
INIT = f"""#!/busybox sh
/busybox mkdir -p /proc /sys /dev /tmp /run/nearwire /usr/bin; /busybox --install -s /usr/bin; chmod 1777 /tmp
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; ln -s /proc/self/fd /dev/fd
for module in /modules/*; do
  case $module in *dax_hmem*) insmod $module region_idle=1;; *) insmod $module;; esac
done
ip link set lo up; ip address add $address/24 dev eth0; ip link set eth0 up
ulimit -Hn 524288
# As in emulator.py: a packet on loopback should arrive before its sender goes on.
/usr/bin/chrt --fifo --pid 1 $(grep -l ^ksoftirqd/0 /proc/[0-9]*/comm | cut -d/ -f3)
{START_AGENT}
nc -ll -p {SHELL_PORT} -e /busybox sh & wait
"""


def make_initrd(root, programs):
    """Each program has the path that it has here, and its libraries."""
    for folder in "bin", "lib", "lib64":
        (root / "usr" / folder).mkdir(parents=True)
        (root / folder).symlink_to(f"usr/{folder}")
    own = [BUILD / "lib/nearwire" / name for name in ("libnearwire.so", "nearwire-loader", "nearwire")]
    files = [NEARWIRE, *own, *map(shutil.which, ["setpriv", "chrt", *programs])]
    listing = subprocess.run(["ldd", *files], capture_output=True, text=True).stdout
    for file in {*map(str, files), *re.findall(r"(/\S+) \(0x", listing)}:
        (copy := Path(f"{root}{file}")).parent.mkdir(parents=True, exist_ok=True)
        output_of("strip", "-g", file, "-o", copy) if str(BUILD) in file else shutil.copy(file, copy)
    if PYTHON in programs:
        library = Path(shutil.__file__).parent
        wanted = "encodings", "collections", "lib-dynload", "__pycache__"
        unwanted = [each.name for each in library.iterdir() if each.is_dir() and each.name not in wanted]
        shutil.copytree(library, f"{root}{library}", ignore=shutil.ignore_patterns(*unwanted))
    copy_modules(root, unpacked_kernel(), MODULES)
    return pack_initrd(root, INIT)


class Conversation:
    """Requests and answers, as lines of JSON."""

    def __init__(self, requests, answers):
        self._requests, self._answers = requests, map(json.loads, answers)

    def ask(self, request):
        print(json.dumps(request), file=self._requests, flush=True)
        answer = next(each for each in self._answers if "event" not in each and "QMP" not in each)
        if "error" in answer:
            raise RuntimeError(answer["error"])
        return answer


def nearwire(*words, **options):
    done = subprocess.run([NEARWIRE, *map(str, words)], capture_output=True, text=True, **options)
    if done.returncode != 0:
        raise RuntimeError(done.stderr)
    return done.stdout


class Host:
    """An agent in a network namespace of its own. All are one fleet, in which no host is given up."""

    def __init__(self, folder, number):
        self.folder, self._options = folder, ["--state-dir", folder]
        script = f"""ip link add eth0 up type veth peer name {folder.name} netns {os.getpid()}
            ip address add 10.77.0.{200 + number}/24 dev eth0; ip link set lo up; echo; read end"""
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(["unshare", "--net", "sh", "-c", script], **pipes) as maker:
            maker.stdout.readline()
            self.netns = f"/proc/{os.getpid()}/fd/{os.open(f'/proc/{maker.pid}/ns/net', os.O_RDONLY)}"
        output_of("ip", "link", "set", folder.name, "master", "bridge0", "up")
        folder.with_suffix(".toml").write_text(f"""name = "{folder.name}"
            [fleet]
            listen = "10.77.0.{200 + number}:9741"
            peers = ["10.77.0.200"]
            key_file = "{folder.parent}/key"
            partition_ms = "never"
            """)
        self.process = Process(self._command())
        self.status()

    def _command(self):
        settings = "--config", self.folder.with_suffix(".toml")
        return ["nsenter", f"--net={self.netns}", NEARWIRE, "agent", *settings, *self._options]

    @contextlib.contextmanager
    def killed(self):
        self.process.kill_group()
        self.process.wait()
        yield
        self.process = Process(self._command())
        self.status()

    def run(self, *words, **options):
        return nearwire(*words, *self._options, **options)

    def status(self):
        def answer():
            self.process.assert_running()
            with contextlib.suppress(OSError, StopIteration):
                return self.ask("status")

        return wait_until(answer, "the agent to answer", PATIENCE)

    def ask(self, command, **fields):
        with socket.socket(socket.AF_UNIX) as agent:
            agent.connect(str(self.folder / "control.sock"))
            conversation = Conversation(agent.makefile("w"), agent.makefile())
            return conversation.ask({"version": 1, "command": command, **fields})["result"]

    def totals(self, vm):
        return self.status()["vm_totals"][vm.name]


def command_line(command, plain=False, user=NOBODY, env=None):
    """A `plain` program runs as root, and without Nearwire."""
    settings = [f"{name}={value}" for name, value in (env or {}).items()]
    become = f"/usr/bin/setpriv --reuid {user} --regid {user} --clear-groups".split()
    before = [] if plain else ["env", *settings, *become, NEARWIRE, "run", "--"]
    return shlex.join(map(str, [*before, *command]))


class Program:
    """A program in a VM. What it prints and its complaints come in one stream."""

    def __init__(self, vm, line):
        self.vm, self.status = vm, None
        self.socket = socket.create_connection((vm.address, SHELL_PORT), PATIENCE)
        self._lines = self.socket.makefile(errors="replace")
        inner = shlex.quote(f"echo $$; exec {line}")
        copy = "dd bs=4096 2>/dev/null"  # cat would splice, and hold the pipe's lock while it waits
        self.tell(f"{copy} | (/busybox sh -c {inner} 2>&1; echo {END_MARK}$?) | {copy}; exit")
        self.pid = int(self.read_line())

    def tell(self, line):
        self.socket.sendall(f"{line}\n".encode())

    def read_line(self):
        line, mark, status = next(self._lines).partition(END_MARK)
        if mark:
            self.status = int(status)
            self._lines.close(), self.socket.close()
        return line

    def wait(self):
        """Returns the rest of what it prints."""
        output = ""
        while self.status is None:
            output += self.read_line()
        return output

    def signal(self, name):
        self.vm.run("kill", f"-{name}", self.pid, plain=True)


class Qemu:
    """One run of the emulator."""

    def __init__(self, folder, initrd, number, root_ports, options_in, *options):
        folder.mkdir()
        self.folder, tap = folder, folder.name
        output_of("ip", "tuntap", "add", tap, "mode", "tap", "vnet_hdr")
        output_of("ip", "link", "set", tap, "master", "bridge0", "up")
        # Without room for a second processor, no emulated instruction is atomic towards another VM.
        words = f"""qemu-system-x86_64 -accel tcg,thread=multi -cpu max -smp 1,maxcpus=2 -m {MEMORY_KIB}k
            -M q35 -device intel-iommu,intremap=on -initrd {initrd}
            -nodefaults -display none -no-reboot -serial stdio
            -qmp unix:{folder}/own,server=on,wait=off -qmp unix:{folder}/monitor,server=on,wait=off
            -device virtio-serial -chardev socket,id=port,path={folder}/port,server=on,wait=off
            -device virtserialport,id=agent,chardev=port,name=org.nearwire.agent
            -netdev tap,id=net,ifname={tap},script=no,downscript=no
            -device virtio-net-pci,netdev=net,romfile=,mac=52:54:00:77:00:{number:02x}""".split()
        for port in range(root_ports):
            place = f"chassis={port + 1},addr={0x10 + port // 8:x}.{port % 8},multifunction=on"
            words += ["-device", f"pcie-root-port,id=nearwire{port},{place},io-reserve=0"]
        boot = f"{FOR_EMULATION} {FOR_NEARWIRE} address=10.77.0.{number}"
        words += ["-kernel", *unpacked_kernel().glob("boot/vmlinuz-*"), "-append", boot]
        self.process = Process([*words, *options_in(folder), *options])
        self._monitor = None

    def qmp(self, command, **arguments):
        if not self._monitor:
            stream = socket.socket(socket.AF_UNIX)
            path = str(self.folder / "own")
            wait_until(lambda: self.process.assert_running() or stream.connect_ex(path) == 0, path, PATIENCE)
            self._monitor = Conversation(stream.makefile("w"), stream.makefile())
            self.qmp("qmp_capabilities")
        return self._monitor.ask({"execute": command, "arguments": arguments})["return"]

    def await_migration(self, status):
        wait_until(lambda: self.qmp("query-migrate").get("status") == status, f"the state {status}", PATIENCE)

    def kill(self):
        self.process.kill_group()
        self.process.wait()
        output_of("ip", "link", "delete", self.folder.name)


class Vm:
    def __init__(self, number, start_qemu):
        self.name, self.address = f"vm{number}", f"10.77.0.{number}"
        self._start_qemu, self.qemu, self.host = start_qemu, start_qemu(), None

    def is_up(self):
        self.qemu.process.assert_running()
        with contextlib.suppress(OSError), socket.create_connection((self.address, SHELL_PORT), 1):
            return True

    def start(self, *command, **options):
        return Program(self, command_line(command, **options))

    def start_on_socket(self, *command, log, **options):
        """Returns the other end of the program's standard input, on which a newline tells of its end."""
        end = socket.create_connection((self.address, SHELL_PORT), PATIENCE)
        end.sendall(f"{command_line(command, **options)} >{log} 2>&1; echo; exit\n".encode())
        return end

    def run(self, *command, **options):
        program = self.start(*command, **options)
        output = program.wait()
        assert program.status == 0, f"{command} failed:\n{output}"
        return output

    def serve(self, port, *command, **options):
        server, listening = self.start(*command, **options), f":{port:04X} 00000000:0000 0A"

        def listens():
            table = self.start("cat", f"/proc/{server.pid}/net/tcp", plain=True).wait()
            assert "local_address" in table, server.wait()
            return listening in table

        wait_until(listens, f"{command[0]} to listen", PATIENCE)
        return server

    def add_to(self, host):
        self.host = host
        host.run("vm", "add", self.name, "--qemu", self.qemu.folder / "monitor", "--address", self.address)
        self.await_agent()

    def describe(self):
        return self.host.ask("machine", name=self.name)

    def await_agent(self):
        wait_until(lambda: self.describe()["has_agent"], f"the agent in {self.name}", PATIENCE)

    def arrive(self):
        self.host.run("vm", "arrive", self.name)

    def depart(self):
        return self.host.run("vm", "depart", self.name)

    def regions(self):
        return self.describe()["regions"]

    @contextlib.contextmanager
    def without_agent(self):
        self.run("sh", "-c", "while kill -KILL $(cat /run/agent.pid); do sleep 0.1; done", plain=True)
        yield
        self.run("sh", "-c", START_AGENT, plain=True)

    def next_qemu(self, *options):
        """Returns one that awaits this VM, and the words by which a command names it."""
        target = self._start_qemu("-incoming", "defer", *options)
        target.qmp("query-status")  # its sockets are there
        return target, ["--qemu", target.folder / "monitor"]

    def start_migration(self, host, *options, bandwidth=1 << 30, via=()):
        """Returns the next QEMU, and the command's process."""
        self.qemu.qmp("migrate-set-parameters", **{"max-bandwidth": bandwidth})
        target, there = self.next_qemu(*options)
        there += ["--uri", f"unix:{target.folder}/state", "--to-state-dir", host.folder, *via]
        here = self.name, "--state-dir", self.host.folder
        return target, Process([NEARWIRE, "vm", "migrate", *here, *there])

    def settle_in(self, host, target):
        assert self.qemu.process.wait(PATIENCE) == 0
        self.qemu.kill()
        self.host, self.qemu = host, target

    def migrate(self, host, through_file=False, **options):
        """QEMU's own live migration, or a save and a restore."""
        if through_file:
            self.qemu.qmp("migrate-set-parameters", **{"max-bandwidth": 1 << 30})
            self.host.run("vm", "save", self.name, file := self.qemu.folder / "saved")
            target, there = self.next_qemu()
            host.run("vm", "restore", self.name, file, *there)
            file.unlink()
        else:
            target, command = self.start_migration(host, **options)
            command.finish(PATIENCE)
        self.settle_in(host, target)

    def call_off_migration(self, host):
        target, command = self.start_migration(host, bandwidth=1 << 16)
        self.qemu.await_migration("active")
        command.terminate()
        assert command.wait(PATIENCE) == 1 and f"{self.name} stays here" in command.output(), command.output()
        target.process.wait(PATIENCE)
        target.kill()


def regions_shared_by(*vms):
    """Their inodes, by what the emulators have mapped."""
    maps = [Path(f"/proc/{vm.qemu.process.pid}/maps").read_text() for vm in vms]
    return set.intersection(*(set(re.findall(r"(\d+) +/memfd:nearwire-region", each)) for each in maps))


class Rig:
    """A context manager. It moves this process into a new network namespace, with a bridge for the VMs."""

    def __init__(self, folder, programs, options_in=lambda folder: []):
        """`options_in` gives more options for the QEMU that has that folder."""
        self._options_in = options_in
        self._folder, self._initrd = folder, make_initrd(folder / "root", programs)
        new_network = 0x40000000
        assert ctypes.CDLL(None).unshare(new_network) == 0, "this test needs root"
        output_of("ip", "link", "add", "bridge0", "address", "52:54:00:77:00:fe", "up", "type", "bridge")
        output_of("ip", "address", "add", "10.77.0.254/24", "dev", "bridge0")
        (folder / "key").touch(0o600)
        (folder / "key").write_bytes(os.urandom(32))
        self._parts, self._logs, self._numbers = [], {}, itertools.count(1)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for part in self._parts:
            part.process.kill_group()
            part.process.wait()
            shutil.rmtree((part.folder / "live").resolve(), ignore_errors=True)

    @contextlib.contextmanager
    def without_complaints(self, *but):
        """Prints what the agents, the emulators and the VMs' kernels have said since the last such block."""
        try:
            yield
        finally:
            earlier, self._logs = self._logs, {part.process: part.process.output() for part in self._parts}
            news = "".join(log[len(earlier.get(part, "")):] for part, log in self._logs.items())
            print(re.sub(r'.*"level":"info".*\n', "", news))
        complaints = re.findall('.*(?:"level":"(?:warning|error)"|Call Trace).*', news)
        assert not [line for line in complaints if not any(words in line for words in but)]

    def _add(self, kind, *arguments):
        self._parts.append(kind(self._folder / f"{kind.__name__.lower()}{len(self._parts)}", *arguments))
        return self._parts[-1]

    def add_host(self):
        return self._add(Host, sum(isinstance(part, Host) for part in self._parts))

    def boot(self, host, count, root_ports=6):
        def make(number):
            start = functools.partial(self._add, Qemu, self._initrd, number, root_ports, self._options_in)
            return Vm(number, start)

        vms = [make(next(self._numbers)) for _ in range(count)]
        for vm in vms:
            wait_until(vm.is_up, f"{vm.name} to boot", PATIENCE)
            vm.add_to(host)
        return vms
