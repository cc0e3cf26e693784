"""The package of this build, and a minimal Debian to install it on."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import BUILD, sole_use_of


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


def make_debian(root, package, *others):
    """Makes a system in which /nearwire.deb and the packages `others` can be installed with no network."""
    root.mkdir()
    subprocess.run(["tar", "-C", root, "--numeric-owner", "-xf", bootstrapped()], check=True)
    shutil.copy(package, root / "nearwire.deb")
    fetch = ["apt-get", "install", "--yes", "--no-install-recommends", "--download-only"]
    subprocess.run(["chroot", root, *fetch, "/nearwire.deb", *others], check=True)
