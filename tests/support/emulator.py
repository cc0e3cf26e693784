"""Runs a command on one of Debian's own kernels, in QEMU under software emulation and with no network.

The emulated machine sees this machine's files. What it writes stays in its own memory.
As a program: emulator.py COMMAND [ARGUMENT...]
"""

import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import BUILD, sole_use_of

# Without the last, the kernel panics if QEMU's timer thread waits for a core at one moment of the boot.
BOOT_OPTIONS = "console=ttyS0 quiet loglevel=3 panic=-1 mitigations=off no_timer_check"

INIT = """#!/busybox sh
set -e
for module in /modules/*; do /busybox insmod "$module"; done
/busybox mkdir /outer /changes /merged
/busybox mount -t 9p -o trans=virtio,msize=512000,cache=loose,ro outer /outer
/busybox mount -t tmpfs changes /changes
/busybox mkdir /changes/upper /changes/work
/busybox mount -t overlay -o lowerdir=/outer,upperdir=/changes/upper,workdir=/changes/work root /merged
/busybox cp /session /merged/session
exec /busybox switch_root /merged /bin/bash /session
"""

SESSION = """export PATH=/usr/sbin:/usr/bin HOME=/root NEARWIRE_BUILD={build} NEARWIRE_REQUIRE_ALL=1
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev
mkdir /dev/pts /dev/shm; ln -s /proc/self/fd /dev/fd
mount -t devpts pts /dev/pts; mount -t tmpfs shm /dev/shm; mount -t tmpfs -o mode=755 run /run
mount -t cgroup2 none /sys/fs/cgroup
# podman cannot keep containers on an overlay, which this root is.
mkdir -p /var/lib/containers; mount -t tmpfs containers /var/lib/containers
# The real machine's agent may have left its settings and tenants. Only the overlay loses them.
rm -rf /etc/nearwire/* /var/lib/nearwire
mkdir -p /lib/modules; ln -s {modules} /lib/modules/
ip link set lo up
# Before 6.4, a busy kernel leaves packets to ksoftirqd. They should still arrive before their sender goes on.
for thread in $(grep -l ^ksoftirqd /proc/[0-9]*/comm | cut -d/ -f3); do chrt --fifo --pid 1 "$thread"; done
# The limits of a login on Debian.
ulimit -Hn 524288; ulimit -Sn 1024
# The kernel patches its own code when a first netfilter hook comes or a last one goes. That can crash it
# under emulation, so these hooks stay.
for hook in input output; do
  nft "table inet kept {{ chain on_$hook {{ type filter hook $hook priority 0; }}; }}"
done
cd {folder}
{command} </dev/null 2>&1 | cat
# The status has a port to itself, since the kernel's messages cut into the console's lines.
echo "${{PIPESTATUS[0]}}" >/dev/ttyS1
# This waits until a port has sent everything.
for port in /dev/ttyS[01]; do stty -F "$port" opost; done
echo o >/proc/sysrq-trigger; sleep 60
"""


def output_of(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def unpacked_kernel():
    """The folder with Debian's current kernel, which is fetched once a build and never installed."""
    folder = BUILD / "tests" / "debian-kernel"
    with sole_use_of("debian-kernel"), tempfile.TemporaryDirectory(dir=folder.parent) as work:
        if not folder.exists():
            package = re.search(r"Depends: (\S+)", output_of("apt-cache", "depends", "linux-image-amd64"))[1]
            output_of("apt-get", "-qq", "-o", "APT::Sandbox::User=root", "download", package, cwd=work)
            output_of("dpkg-deb", "--extract", *Path(work).glob("*.deb"), f"{work}/kernel")
            output_of("depmod", "-b", f"{work}/kernel", package.removeprefix("linux-image-"))
            Path(work, "kernel").rename(folder)
    return folder


def copy_modules(work, kernel, needed):
    """Their names in work/modules are in the order for loading. Returns the folder of all the kernel's."""
    [modules] = (kernel / "lib/modules").iterdir()
    listing = output_of("modprobe", "-d", kernel, "-S", modules.name, "--show-depends", "-a", *needed)
    (work / "modules").mkdir()
    for order, module in enumerate(dict.fromkeys(re.findall(r"^insmod (\S+)", listing, re.MULTILINE))):
        shutil.copy(module, work / "modules" / f"{order:02}-{Path(module).name}")
    return modules


def pack_initrd(work, init):
    shutil.copy("/bin/busybox", work)
    (work / "init").write_text(init)
    (work / "init").chmod(0o755)
    names = "\n".join(str(path.relative_to(work)) for path in sorted(work.rglob("*")))
    output_of("cpio", "--quiet", "--create", "--format=newc", "--file=initrd", input=names, cwd=work)
    return work / "initrd"


def make_initrd(work, kernel, command):
    modules = copy_modules(work, kernel, ["virtio_pci", "9pnet_virtio", "9p", "overlay"])
    quoted = {"build": BUILD, "modules": modules, "folder": Path.cwd()}
    quoted = {name: shlex.quote(str(path)) for name, path in quoted.items()}
    (work / "session").write_text(SESSION.format(command=shlex.join(command), **quoted))
    return pack_initrd(work, INIT)


def run_on_debians_kernel(*command, timeout=3000, cores=4, boot_options="", in_turns=False):
    """Passes on what the command prints, and returns its exit status, or None if it gave none.

    With `in_turns` one thread emulates all the cores, so that none runs while the kernel patches its code.
    """
    kernel = unpacked_kernel()
    cores = cores if in_turns else min(cores, len(os.sched_getaffinity(0)))
    with tempfile.TemporaryDirectory(prefix="nearwire-emulator-") as work:
        qemu = ["setpriv", "--pdeathsig=TERM", "timeout", "--foreground", str(timeout), "qemu-system-x86_64"]
        qemu += ["-cpu", "max", "-accel", "tcg,thread=single" if in_turns else "tcg"]
        qemu += ["-smp", str(cores), "-m", "4G", "-nic", "none", "-nodefaults", "-display", "none"]
        qemu += ["-serial", "stdio", "-serial", f"file:{work}/status"]
        qemu += ["-no-reboot", "-kernel", *kernel.glob("boot/vmlinuz-*")]
        qemu += ["-initrd", make_initrd(Path(work), kernel, [str(word) for word in command])]
        qemu += ["-append", f"{BOOT_OPTIONS} {boot_options}"]
        qemu += ["-virtfs", "local,path=/,mount_tag=outer,security_model=none,readonly=on,multidevs=remap"]
        streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "errors": "replace"}
        # Linux shares a core among sessions, and all that ctest starts would otherwise have one share.
        with subprocess.Popen(qemu, start_new_session=True, **streams) as machine:
            for line in machine.stdout:
                print(line, end="", flush=True)
        status = Path(work, "status")
        return int(text) if status.exists() and (text := status.read_text()) else None


if __name__ == "__main__":
    sys.exit(run_on_debians_kernel(*sys.argv[1:]) != 0)
