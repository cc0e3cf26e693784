"""The chart's script that adds Nearwire's runtime to a node's containerd. Only `containerd config` is run.

Set CONTAINERD2 to containerd 2's real program to use it in place of the stand-in.
"""

import os
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
SCRIPT = HERE.parents[1] / "packaging/kubernetes/chart/files/configure-containerd"
WRAPPER = "/opt/near wire/bin/nearwire-runc"
PROGRAMS = {1: shutil.which("containerd"), 2: os.environ.get("CONTAINERD2", HERE / "containerd_2.py")}
OLD, NEW = "io.containerd.grpc.v1.cri", "io.containerd.cri.v1.runtime"
RUNTIMES = """[plugins."{plugin}".containerd]
default_runtime_name = "gpu"
[plugins."{plugin}".containerd.runtimes.{runc}]
runtime_type = "io.containerd.runc.v2"
pod_annotations = ["shop/*", 'a\\tb']
[plugins."{plugin}".containerd.runtimes.{runc}.options]
SystemdCgroup = true
[plugins."{plugin}".containerd.runtimes.gpu]
runtime_type = "io.containerd.runc.v2"
"""


def file_of(version, runc="runc"):
    return f"version = {version}\n" + RUNTIMES.format(plugin=OLD if version == 2 else NEW, runc=runc)


class Node:
    def __init__(self, folder, release, text):
        self.folder, self.config, self.restarts = folder, folder / "config.toml", folder / "restarts"
        (folder / "containerd").symlink_to(PROGRAMS[release])
        self.restarts.touch()
        if text is not None:
            self.config.write_bytes(text.encode())

    def containerd(self, *words):
        return subprocess.check_output([self.folder / "containerd", *words], text=True)

    def settings(self):
        """All of containerd's settings, and the runtimes among them."""
        words = ["--config", self.config, "config", "dump"] if self.config.exists() else ["config", "default"]
        plugins = tomllib.loads(self.containerd(*words))["plugins"]
        return plugins, plugins[NEW if NEW in plugins else OLD]["containerd"]["runtimes"]

    def configure(self, restart="true"):
        words = ["sh", SCRIPT, self.config, WRAPPER, f"echo >>{self.restarts}; {restart}"]
        return subprocess.run(words, env={"PATH": f"{self.folder}:/usr/bin"}, capture_output=True, text=True)

    def gains_only_our_runtime(self):
        before, _ = self.settings()
        for _ in range(2):
            done = self.configure()
            assert done.returncode == 0, done.stderr
        assert self.restarts.read_text() == "\n"
        after, runtimes = self.settings()
        ours, runc = runtimes.pop("nearwire"), runtimes["runc"]
        assert after == before
        options = runc.get("options", {}) | {"BinaryName": WRAPPER}
        annotations = ["nearwire/enabled", *runc["pod_annotations"]]
        assert ours == runc | {"options": options, "pod_annotations": annotations}

    def is_refused(self, reason, restart="true"):
        before = self.config.read_bytes()
        done = self.configure(restart)
        assert done.returncode == 1 and reason in done.stderr
        assert self.config.read_bytes() == before


@pytest.mark.parametrize("runc", ["runc", '"runc"', "'runc'"])
@pytest.mark.parametrize("release, version", [(1, 2), (2, 2), (2, 3), (2, 4)])
def test_a_nodes_own_runtimes_stay(tmp_path, release, version, runc):
    Node(tmp_path, release, file_of(version, runc)).gains_only_our_runtime()


@pytest.mark.parametrize("release", PROGRAMS)
@pytest.mark.parametrize(
    "text",
    [
        None,
        "",
        "# nothing yet",
        "version = 2",
        "# version = 1\n\t'version'=2 # kept\n",
        file_of(2).replace("\n", "\r\n"),
        f'version = 2\n[plugins."{OLD}".containerd.runtimes.runc]\nruntime_type = "io.containerd.runc.v2"',
    ],
    ids=["absent", "empty", "comment", "bare", "typed", "crlf", "no_options"],
)
def test_files_as_people_save_them(tmp_path, release, text):
    Node(tmp_path, release, text).gains_only_our_runtime()


@pytest.mark.parametrize("release", PROGRAMS)
def test_the_default_file_behind_a_link(tmp_path, release):
    node = Node(tmp_path, release, None)
    (tmp_path / "real").write_text(node.containerd("config", "default"))
    node.config.symlink_to("real")
    node.gains_only_our_runtime()
    assert node.config.is_symlink()


def test_nothing_restarts_if_an_import_would_hide_the_runtime(tmp_path):
    (tmp_path / "more.toml").write_text(file_of(2))
    node = Node(tmp_path, 1, 'version = 2\nimports = ["more.toml"]\n')
    node.is_refused("an imported file")
    assert node.restarts.read_text() == ""


@pytest.mark.parametrize("text, reason", [("root = '/x'\n", "not 2, 3 or 4"), ("version = [", "cannot read")])
def test_a_file_that_it_does_not_know_is_refused(tmp_path, text, reason):
    node = Node(tmp_path, 1, text)
    node.is_refused(reason)
    assert node.restarts.read_text() == ""


def test_a_failed_restart_is_repeated_with_the_old_file(tmp_path):
    node = Node(tmp_path, 1, file_of(2))
    node.is_refused("restarts containerd failed", restart=f"! grep -q nearwire {node.config}")
    assert node.restarts.read_text() == "\n\n"
