"""Builds a C program for a libc other than this machine's."""

import subprocess

from harness import BUILD, conda_program, sole_use_of


def old_glibc():
    """glibc 2.17, from conda-forge, is that of CentOS 7."""
    return conda_program("glibc-2.17", "sysroot_linux-64=2.17", "libgcc").parents[1]


def new_glibc():
    """glibc 2.41, from Debian 13, cancels a thread only if a signal finds it in one small function."""
    return _unpacked("libc6", "trixie")


def new_musl():
    """musl 1.2.5, from Debian 13, has tables of cases that lie end to end."""
    return _unpacked("musl", "trixie") / "usr/lib/x86_64-linux-musl/libc.so"


def new_busybox():
    """So has that release's static BusyBox."""
    return _unpacked("busybox-static", "trixie") / "usr/bin/busybox"


def build_for_old_glibc(source, program, *more):
    prefix = old_glibc()
    root = prefix / "x86_64-conda-linux-gnu/sysroot"
    places = [f"--sysroot={root}", f"-B{root}/usr/lib64", f"-L{root}/usr/lib64", "-static-libgcc"]
    places.append(f"-Wl,-rpath={prefix}/lib")
    return _build(source, program, root / "lib64", [*places, *more])


def build_for_new_glibc(source, program, *more):
    return _build(source, program, new_glibc() / "usr/lib/x86_64-linux-gnu", more)


def _build(source, program, libraries, options):
    linking = f"-Wl,--dynamic-linker={libraries}/ld-linux-x86-64.so.2,-rpath={libraries},--disable-new-dtags"
    subprocess.run(["gcc", "-O2", "-pthread", linking, source, *options, "-o", program], check=True)
    return program


def _unpacked(package, release):
    """Fetches it once a build, from the mirror that apt uses, with lists of its own."""
    folder = BUILD / "tests" / f"{package}-{release}"
    with sole_use_of(folder.name):
        if not (folder / "root").exists():
            query = ["apt-get", "indextargets", "--format", "$(REPO_URI)", "Label: Debian"]
            mirror = subprocess.check_output(query, text=True).split()[0]
            (folder / "lists/partial").mkdir(parents=True, exist_ok=True)
            (folder / "sources.list").write_text(f"deb {mirror} {release} main\n")
            settings = [f"Dir::Etc::SourceList={folder}/sources.list", "Dir::Etc::SourceParts=-"]
            settings += [f"Dir::State::Lists={folder}/lists", f"Dir::Cache={folder}"]
            apt = ["apt-get", "-qq", "-oAPT::Sandbox::User=root", *(f"-o{setting}" for setting in settings)]
            subprocess.run([*apt, "update"], check=True)
            subprocess.run([*apt, "download", f"{package}/{release}"], check=True, cwd=folder)
            subprocess.run(["dpkg-deb", "-x", *folder.glob("*.deb"), folder / "root"], check=True)
    return folder / "root"
