#!/usr/bin/python3
# Status: fixed
# Ringless: Such a program must stay on TCP.
# Seconds: 1800
"""A container's program has glibc 2.12, which lacks `getauxval`. Another has a shim that fakes glibc's version.
The library must still pass on the calls of the functions that it hides.

`control` has glibc 2.17.
"""

import os
import shutil
from pathlib import Path

from rig.box import CONTROL, main, run
from rig.verdict import need

SOURCE = r"""
int* __errno_location(void);
static void say(const char* name, int result) { printf("%s %s; ", name, result < 0 ? strerror(*__errno_location()) : "works"); }
int main(void) {
  say("socket", socket(2, 1, 0));
  int child = fork();
  if (child == 0) _exit(0);
  say("fork", child);
  say("system", system("true"));
  fflush(0);
  say("exec", execl("/bin/echo", "echo", "exec works", (char*)0));
}
"""


def case(host):
    host.use_podman()
    host.start_agent()
    root = Path(os.environ["BOX_SYSROOT"])
    shutil.copytree(root / "lib64", host.shared / "libc", symlinks=True)
    libc, start = host.shared / "libc", root / "usr/lib64"
    source = host.folder / "old.c"
    source.write_text("char* strerror(int);\n" + SOURCE)
    parts = [start / "crt1.o", start / "crti.o", source, libc / "libc.so.6", start / "libc_nonshared.a", start / "crtn.o"]
    linker = f"-Wl,--dynamic-linker=/shared/libc/ld-linux-x86-64.so.2,-rpath,/shared/libc,-rpath-link,{libc}"
    run("gcc", "-w", "-no-pie", "-nostdlib", *parts, linker, "-o", host.shared / "old")
    shim = host.folder / "shim.c"
    shim.write_text('const char* gnu_get_libc_version(void) { return "2.28"; }')
    run("gcc", "-shared", shim, "-o", host.shared / "libshim.so")
    linker = "-Wl,--no-as-needed,-rpath,/shared"
    run("gcc", "-w", source, linker, f"-L{host.shared}", "-lshim", "-o", host.shared / "shimmed")
    return all([works(host, "/shared/old"), works(host, "/shared/shimmed")])


def works(host, program):
    expected, came = (
        host.podman_run("--rm", command=[program], plain=plain, check=False).stdout.strip() for plain in (True, False)
    )
    print(f"{program}\nexpected, as with runc:   {expected}\ncame, with nearwire-runc: {came}")
    need(expected == "socket works; fork works; system works; exec works", "it does not work under runc")
    return came == expected


if "BOX_FOLDER" not in os.environ:  # The box has no network. Other tests may be installing theirs first.
    from harness import conda_program

    release = "2.17" if CONTROL else "2.12"
    prefix = conda_program(f"sysroot-{release}", f"sysroot_linux-64={release}").parents[1]
    os.environ["BOX_SYSROOT"] = str(prefix / "x86_64-conda-linux-gnu/sysroot")
main(case)
