"""Two small installations, each with the command that removes it: one of `make install`, and one of dpkg."""

import shutil
from pathlib import Path

import harness
from rig.namespaces import NEARWIRE, install, sh

PACKAGING = Path(harness.__file__).resolve().parents[2] / "packaging"
FIELDS = "Package: nearwire\nVersion: 1\nArchitecture: all\nMaintainer: nobody\nDescription: test\n"


class ByMake:
    def __init__(self, folder):
        self.prefix, manifest = folder / "usr", folder / "manifest"
        self.install()
        manifest.write_text("".join(f"{path}\n" for path in self.prefix.rglob("*") if path.is_file()))
        self.removal = PACKAGING / "uninstall", manifest

    def install(self):
        install(NEARWIRE, self.prefix)


class ByDpkg:
    """The package is made on the spot, with the real maintainer scripts."""

    def __init__(self, folder):
        tree, root, self.package = folder / "tree", folder / "root", folder / "nearwire.deb"
        install(NEARWIRE, tree / "usr")
        (tree / "usr/share/nearwire").mkdir(parents=True)
        shutil.copy(PACKAGING / "retire-library", tree / "usr/share/nearwire")
        (tree / "DEBIAN").mkdir(0o755)
        (tree / "DEBIAN/control").write_text(FIELDS)
        for script in "postinst", "prerm", "postrm":
            shutil.copy(PACKAGING / "debian" / script, tree / "DEBIAN")
            (tree / "DEBIAN" / script).chmod(0o755)
        sh("dpkg-deb", "-Znone", "--build", tree, self.package)
        (root / "var/lib/dpkg").mkdir(parents=True)
        self.dpkg = "dpkg", f"--root={root}", f"--log={folder}/log", "--force-script-chrootless"
        self.prefix, self.removal = root / "usr", (*self.dpkg, "--remove", "nearwire")
        self.install()

    def install(self):
        sh(*self.dpkg, "--install", self.package)
