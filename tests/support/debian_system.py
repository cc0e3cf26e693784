"""The package of this build, and a minimal Debian to install it on."""

import os
import shutil
import subprocess
import tempfile
import zlib
from pathlib import Path

from harness import BUILD, sole_use_of

SOURCES = Path(__file__).resolve().parents[2] / "src"
ARCHIVES = "var/cache/apt/archives"
BESIDE_NEARWIRE = ["curl", "iptables", "jq", "podman"]


def build_package(folder, build=BUILD):
    with sole_use_of("install_manifest"):
        subprocess.run(["cpack", "-B", folder], cwd=build, check=True)
    os.chmod(folder, 0o755)
    [made] = Path(folder).glob("nearwire_*.deb")
    return made


def bootstrapped():
    """An archive of a minimal Debian that can boot, which is made once a build."""
    archive = BUILD / "tests" / "debian.tar"
    with sole_use_of("debian"), tempfile.TemporaryDirectory(prefix="nearwire-debian-") as root:
        if not archive.exists():
            os.chmod(root, 0o755)
            extras = "--include=systemd-sysv,dbus,iproute2,python3-minimal"
            subprocess.run(["debootstrap", "--variant=minbase", extras, "bookworm", root], check=True)
            subprocess.run(["tar", "-C", root, "--exclude=*.deb", "-cf", f"{archive}.new", "."], check=True)
            os.rename(f"{archive}.new", archive)
    return archive


def unpack(root, package):
    root.mkdir()
    subprocess.run(["tar", "-C", root, "--numeric-owner", "-xf", bootstrapped()], check=True)
    shutil.copy(package, root / "nearwire.deb")


def fetched_packages():
    """A folder with all that tests install beside Nearwire, which is fetched again if its needs change."""
    needs = b"".join(each.read_bytes() for each in sorted(SOURCES.rglob("packages.txt")))
    folder = BUILD / "tests" / f"debian-packages-{zlib.crc32(needs):08x}"
    with sole_use_of("debian_packages"), tempfile.TemporaryDirectory(prefix="nearwire-debian-") as work:
        if not folder.exists():
            root = Path(work) / "root"
            unpack(root, build_package(Path(work) / "package"))
            fetch = ["apt-get", "install", "--yes", "--no-install-recommends", "--download-only"]
            subprocess.run(["chroot", root, *fetch, "/nearwire.deb", *BESIDE_NEARWIRE], check=True)
            os.rename(shutil.copytree(root / ARCHIVES, f"{folder}.new", dirs_exist_ok=True), folder)
    return folder


def make_debian(root, package):
    """Makes a system in which /nearwire.deb and BESIDE_NEARWIRE can be installed with no network."""
    unpack(root, package)
    for fetched in fetched_packages().glob("*.deb"):
        shutil.copy(fetched, root / ARCHIVES)
