"""A program that could not load the library is not asked to, however it is started."""

import shutil
import subprocess

import pytest
from harness import BUILD, PYTHON, TEST_BIN

RUN = [BUILD / "bin/nearwire", "run", "--"]
OWN = "libm.so.6"
WAYS = {
    "execv": "os.execv(path, [path])",
    "execvp": "ctypes.CDLL(None).execvp(path.encode(), (ctypes.c_char_p * 2)(b'env'))",
    "posix_spawn": "os.waitpid(os.posix_spawn(path, [path], os.environ), 0)",
    "vfork": "subprocess.run([path])",
    "system": "os.system(path)",
    "popen": "libc = ctypes.CDLL(None); libc.popen(path.encode(), b'w'); os.wait()",
    "after a socket": "socket.socket(); os.system(path)",
    "fexecve": "socket.socket(); os.execve(os.open(path, os.O_RDONLY), [path], os.environ)",
}


def start(*command, **environment):
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=True, timeout=60)
    assert done.stderr == ""
    return done.stdout


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("own", [[], [OWN]])
def test_a_library_that_has_gone_is_left_out(folder, way, own):
    library = shutil.copy(BUILD / "lib/nearwire/libnearwire.so", folder)
    script = f"import ctypes, os, socket, subprocess; os.remove('{library}')"
    script += f"; path = '/usr/bin/env'; {WAYS[way]}"
    variables = start(PYTHON, "-c", script, LD_PRELOAD=" ".join([*own, str(library)])).split()
    assert [each for each in variables if "LD_PRELOAD" in each] == [f"LD_PRELOAD={name}" for name in own]


@pytest.mark.parametrize("way", WAYS)
def test_a_child_has_the_library_and_neither_its_name_nor_its_descriptor(folder, way):
    source = """#define _GNU_SOURCE
        #include <dlfcn.h>
        #include <fcntl.h>
        #include <stdio.h>
        #include <stdlib.h>
        int main(void) {
          Dl_info found;
          dladdr(dlsym(RTLD_DEFAULT, "socket"), &found);
          printf("%s %s", found.dli_fname, getenv("LD_PRELOAD"));
          for (int file = 3; file < 100; ++file) if (fcntl(file, F_GETFD) >= 0) printf(" %d", file);
        }"""
    library = shutil.copy(BUILD / "lib/nearwire/libnearwire.so", folder)
    for compiler in "gcc", "musl-gcc":
        subprocess.run([compiler, "-xc", "-", "-o", folder / "child"], input=source, text=True, check=True)
        script = f"import ctypes, os, socket, subprocess; path = '{folder}/child'; {WAYS[way]}"
        name, place, *descriptors = start(PYTHON, "-c", script, LD_PRELOAD=str(library)).split()
        assert (name, place.strip(":"), descriptors) == (str(library), "", [])


def test_each_kind_of_script_gets_the_library(folder):
    search = "while read l; do case $l in *libnearwire.so) echo loaded; exit; esac; done </proc/$$/maps\n"
    scripts = {"bare": search, "first": "#!/bin/sh\n" + search, "second": f"#!{folder}/first\n"}
    for name, text in scripts.items():
        (folder / name).write_text(text)
        (folder / name).chmod(0o755)
        assert start(*RUN, folder / name) == start(*RUN, "/usr/bin/env", folder / name) == "loaded\n"


def test_a_program_whose_linker_ignores_the_library_gets_no_descriptor():
    command = ["/usr/bin/setpriv", "--ruid", "65534", "/bin/ls", "/proc/self/fd"]
    assert start(*RUN, *command) == start(*command)


# It exits with the number of its variables.
COUNT_IN_32_BITS = """.globl _start
_start: mov (%esp), %eax; lea 8(%esp,%eax,4), %esi; mov $-1, %ebx
1: inc %ebx; cmpl $0, (%esi,%ebx,4); jne 1b
mov $1, %eax; int $0x80"""


@pytest.mark.parametrize("parent", [[], ["/usr/bin/env"], [TEST_BIN / "raw_talker_musl", "spawn"]])
def test_a_32_bit_program_is_not_given_the_library(folder, parent):
    build = ["gcc", "-m32", "-nostdlib", "-static", "-xassembler", "-", "-o", folder / "count"]
    subprocess.run(build, input=COUNT_IN_32_BITS + "\n", text=True, check=True)
    try:
        assert subprocess.run([folder / "count"], env={"ONE": "1"}).returncode == 1
    except OSError:
        pytest.skip("this kernel runs no 32-bit programs")
    assert subprocess.run([*RUN, *parent, folder / "count"], env={}).returncode == 0


def test_the_loader_leaves_no_descriptor_or_variable_to_a_child():
    command = ["/bin/busybox", "sh", "-c", "/bin/busybox env; exec /bin/ls /proc/self/fd"]
    ours = [line for line in start(*RUN, *command).split() if not line.startswith("LD_PRELOAD=")]
    assert ours == start(*command).split()
