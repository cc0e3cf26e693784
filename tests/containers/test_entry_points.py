"""Each kind of command starts under nearwire-runc as it does under runc, and gets Nearwire where it can."""

import json
import os
import shutil
import struct
import subprocess

import pytest
from container_host import RUNTIME
from harness import BUILD

# It says which of Nearwire's files it has mapped.
SOURCE = r"""
#include <stdio.h>
#include <string.h>
int main(void) {
  const char* way = "plain";
  char line[512];
  for (FILE* maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps);) {
    if (strstr(line, "nearwire-loader")) way = "loader";
    if (strstr(line, "libnearwire.so") && way[0] == 'p') way = "library";
  }
  printf("%s", way);
}
"""
FILES = """
mkdir -p root/usr root/app/private root/links volume; cd root
for each in bin lib lib64; do ln -s usr/$each $each; done
ln -s ../app links/folder; ln -s /../links/folder/static links/program; ln -s loop links/loop
ln -s /app/deep links/mounted; cd app
gcc -xc -o dynamic ../../source; gcc -xc -static -o static ../../source
for copy in owners setuid capable unexecutable private/static ../../volume/static; do cp static $copy; done
chmod 744 owners; chmod 4755 setuid; chmod 644 unexecutable; chmod 700 private
echo '#!/app/static' >script; echo '#!/app/missing' >orphan; echo 'echo ran' >bare
chmod 755 script orphan bare
"""
RIGHTS = ["CAP_NET_BIND_SERVICE", "CAP_DAC_OVERRIDE"]
# The way in, for each command. With None it must fail as it does under runc.
COMMANDS = {
    "/app/dynamic": "library",
    "/app/static": "loader",
    "static": "loader",
    "./static": "loader",
    "/links/program": "loader",
    "/app/deep/er/static": "loader",
    "/app/script": "loader",
    "/app/owners": "plain",
    "/app/private/static": "plain",
    "/app/setuid": "plain",
    "/app/capable": "plain",
    "/app/unexecutable": None,
    "/app/orphan": None,
    "/app/bare": None,
    "/app": None,
    "/noexec/static": None,
    "/links/loop": None,
    "missing": None,
}


class Runtime:
    def __init__(self, host):
        self.host, self.bundle = host, host.folder / "bundle"
        self.bundle.mkdir()
        (self.bundle / "source").write_text(SOURCE)
        subprocess.run(["sh", "-ec", f"umask 022; runc spec; {FILES}"], cwd=self.bundle, check=True)
        capability = struct.pack("<5I", 0x02000001, 1 << 10, 0, 0, 0)
        os.setxattr(self.bundle / "root/app/capable", "security.capability", capability)
        self.config = json.loads((self.bundle / "config.json").read_text())
        self.config["root"]["path"] = "root"
        self.config["linux"]["cgroupsPath"] = f"{host.cgroup}/box"
        self.config["process"] |= {
            "terminal": False,
            "user": {"uid": 1000, "gid": 1000},
            "cwd": "/app",
            "env": ["PATH=/usr/bin:/links/folder"],
            "rlimits": [],
            "capabilities": dict.fromkeys(["bounding", "effective", "permitted"], RIGHTS),
        }
        self.config["mounts"] = [mount for mount in self.config["mounts"] if mount["type"] != "cgroup"]
        for source, place, option in [
            ("/usr", "/usr", "ro"),
            ("volume", "/links/mounted/er", "ro"),
            ("volume", "/noexec", "noexec"),
        ]:
            mount = {"destination": place, "source": source, "options": ["bind", option]}
            self.config["mounts"].append(mount)
        (self.bundle / "root/app/deep").mkdir(mode=0o755)

    def process(self, command):
        return self.config["process"] | {"args": command}

    def write(self, command):
        (self.bundle / "config.json").write_text(json.dumps(self.config | {"process": self.process(command)}))

    def __call__(self, *words, plain=False):
        done = self.host.run(shutil.which("runc") if plain else RUNTIME, *words, check=False)
        return done.returncode, done.stdout, done.stderr.split('msg="')[-1]

    def run(self, *command, plain=False):
        self.write(command)
        return self("run", "--bundle", self.bundle, "box", plain=plain)


@pytest.fixture
def runtime(host):
    return Runtime(host)


def expected(way, plain):
    assert (plain[0] == 0) == (way is not None), plain
    return (0, way, "") if way else plain


def test_a_first_command_starts_as_under_runc(runtime):
    for command, way in COMMANDS.items():
        assert runtime.run(command) == expected(way, runtime.run(command, plain=True)), command


def test_a_later_command_starts_as_under_runc(host, runtime):
    runtime.write(["sh", "-c", "echo started; exec sleep 1000"])
    host.start(RUNTIME, "run", "--bundle", runtime.bundle, "box").wait_for_output("started")
    file = host.folder / "process.json"
    for command, way in COMMANDS.items():
        file.write_text(json.dumps(runtime.process([command])))
        wanted = expected(way, runtime("exec", "--process", file, "box", plain=True))
        assert runtime("exec", "--process", file, "box") == wanted, command
        assert runtime("exec", "box", command) == wanted, command


def test_the_containers_own_preloaded_library_comes_first(runtime):
    runtime.config["process"]["env"].append("LD_PRELOAD=libm.so.6")
    library = "/dev/nearwire/lib/nearwire/libnearwire.so"
    # Only the library itself writes these colons over its name.
    assert runtime.run("printenv", "LD_PRELOAD") == (0, f"libm.so.6:{':' * len(library)}\n", "")


def test_refusing_any_call_of_the_launchers_does_not_stop_a_program(host, runtime):
    """The profile refuses one call at a time, of those that come before the filter has been tried."""
    runtime.write(["/app/static"])
    trace = host.folder / "trace"
    host.run("strace", "-o", trace, BUILD / "bin/nearwire", "run", runtime.bundle / "root/app/static")
    lines = trace.read_text().split('nearwire-loader", [')[0].splitlines()
    for call in sorted({line.split("(")[0] for line in lines}):
        for action in "SCMP_ACT_ERRNO", "SCMP_ACT_KILL_PROCESS":
            rule = {"names": [call], "action": action}
            runtime.config["linux"]["seccomp"] = {"defaultAction": "SCMP_ACT_ALLOW", "syscalls": [rule]}
            if runtime.run("/app/static", plain=True)[0] == 0:
                status, _, complaint = runtime.run("/app/static")
                assert (status, complaint) == (0, ""), rule
