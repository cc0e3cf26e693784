"""The Debian packages and `make install`, each in a folder of the test's own."""

import json
import os
import pty
import re
import secrets
import shutil
import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness import BUILD, sole_use_of, wait_until
from real_host import RealHost, run

SOURCE = Path(__file__).resolve().parents[2]


@pytest.fixture(scope="module")
def lab_package(package):
    [made] = package.parent.glob("nearwire-lab_*.deb")
    return made


@pytest.fixture(scope="module")
def unpacked(package, lab_package):
    for each in package, lab_package:
        run("dpkg-deb", "--extract", each, package.parent / "some where")
    return package.parent / "some where/usr"


def test_the_product_alone_has_no_tooling_and_names_the_package_that_does(package, folder):
    run("dpkg-deb", "--extract", package, folder)
    assert not list(folder.rglob("*larkspur*"))
    assert not re.search("clang|bpftool|-dev", run("dpkg-deb", "--field", package, "Depends").stdout)
    for command in "lab", "bench", "demo":
        refused = subprocess.run([folder / "usr/bin/nearwire", command], capture_output=True, text=True)
        assert refused.returncode == 1 and "package nearwire-lab" in refused.stderr


def test_the_demo_runs_from_a_package_unpacked_anywhere(unpacked):
    environment = os.environ | {"NEARWIRE_LAB": f"t{secrets.token_hex(4)}"}
    assert "Verified" in run(unpacked / "bin/nearwire", "demo", cwd="/", env=environment).stdout


def test_the_packages_have_every_part_that_the_build_has(unpacked):
    built = {path.name for path in (BUILD / "lib/nearwire").iterdir()}
    assert {path.name for path in (unpacked / "lib/nearwire").iterdir()} == built


def test_lintian_has_no_error_or_warning(package, lab_package):
    run("lintian", "--fail-on", "error,warning", package, lab_package)


def test_the_manual_pages_are_clean_and_cover_the_commands(unpacked):
    pages = {
        "nearwire": ["nearwire vm depart", "nearwire-lab"],
        "nearwire-lab": ["nearwire lab migrate", "--blackout-ms"],
        "nearwire-agent.toml": ["key_file"],
        "nearwire-cni": ["stateDir"],
    }
    for page, expected in pages.items():
        shown = run(
            "man", "--warnings", "-M", unpacked / "share/man", page, env=os.environ | {"MANWIDTH": "150"}
        )
        assert not shown.stderr
        assert all(words in shown.stdout for words in expected)


@pytest.mark.parametrize(
    "typed, expected",
    [
        (["doc"], "doctor"),
        (["vm", "a"], "add arrive"),
        (["lab", "up", "--hos"], "--hosts"),
        (["run", "--", ""], ""),
    ],
)
def test_bash_completes_commands_and_options(unpacked, typed, expected):
    script = '. "$1"; shift; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); '
    script += '_nearwire "$1" "${!#}"; echo ${COMPREPLY[*]}'
    completion = unpacked / "share/bash-completion/completions/nearwire"
    assert (
        run("bash", "-c", script, "-", completion, unpacked / "bin/nearwire", *typed).stdout.strip()
        == expected
    )


@pytest.mark.parametrize(
    "typed, expected",
    [
        ("doc", "doctor"),
        ("vm dep", "vm depart"),
        ("lab up --hos", "lab up --hosts"),
        ("agent --config my", "agent --config my.toml"),
    ],
)
def test_zsh_completes_commands_options_and_files(unpacked, tmp_path, typed, expected):
    """Types at a real zsh, and has it write down the line that Tab made."""
    (tmp_path / "my.toml").touch()
    (tmp_path / ".zshrc").write_text(
        'fpath+=("$PREFIX/share/zsh/vendor-completions"); path+=("$PREFIX/bin")\n'
        "autoload compinit; compinit -u -D\n"
        "keep() { print -r -- $BUFFER >line.new; mv line.new line }; zle -N keep; bindkey '^M' keep\n"
        "bindkey '^J' keep\n"
    )
    keyboard, terminal = pty.openpty()
    environment = os.environ | {"ZDOTDIR": str(tmp_path), "PREFIX": str(unpacked), "TERM": "vt100"}
    streams = {"stdin": terminal, "stdout": terminal, "stderr": terminal}
    command = ["setsid", "--ctty", "zsh", "-di"]
    with subprocess.Popen(command, cwd=tmp_path, env=environment, **streams) as zsh:
        try:
            os.write(keyboard, f"nearwire {typed}\t\n".encode())
            wait_until((tmp_path / "line").exists, "zsh to complete the line")
        finally:
            zsh.kill()
            os.close(keyboard)
            os.close(terminal)
    assert (tmp_path / "line").read_text().strip() == f"nearwire {expected}"


def test_the_unit_is_valid_and_the_agent_feeds_its_watchdog(unpacked, folder):
    unit = (unpacked / "lib/systemd/system/nearwire.service").read_text()
    (folder / "nearwire.service").write_text(unit.replace("=nearwire ", f"={BUILD}/bin/nearwire "))
    assert not run("systemd-analyze", "verify", "--man=no", folder / "nearwire.service").stderr
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager, RealHost(folder, unpacked) as host:
        manager.bind(str(folder / "notify"))
        manager.settimeout(10)
        host.start_agent(env=os.environ | {"NOTIFY_SOCKET": str(folder / "notify")})
        assert [manager.recv(100) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]


def dpkg_in(folder):
    root = folder / "root"
    (root / "var/lib/dpkg").mkdir(parents=True)
    return [
        "dpkg",
        f"--root={root}",
        f"--log={folder / 'log'}",
        "--force-script-chrootless",
        "--force-depends",
    ]


def test_upgrade_and_removal_by_dpkg_drop_no_connection(package, folder):
    """The maintainer scripts leave the machine's agent alone here, so this does their work on its own."""
    root, dpkg = folder / "root", dpkg_in(folder)
    run(*dpkg, "--install", package)
    assert (root / "etc/nearwire/agent.toml").exists()
    with RealHost(folder, root / "usr") as host:
        agent = host.start_agent()
        client, _ = host.talk()
        host.wait_for_ring_traffic()
        run(*dpkg, "--install", package)
        host.ask("agent", "reload")
        host.wait_for_ring_traffic()
        host.ask("agent", "leave")
        agent.terminate()
        agent.finish()
        run(*dpkg, "--purge", "nearwire")
        time.sleep(1)
        client.assert_running()
        client.finish()
    assert not [path for path in root.rglob("*nearwire*") if "var/lib" not in str(path)]


def name_the_plugin(root):
    (network := root / "etc/cni/net.d/shop.conflist").parent.mkdir(parents=True)
    network.write_text('{"plugins": [{"type": "nearwire"}]}')
    return network


def check_what_engines_need(prefix, folder):
    """Only those files are left, and they work with nothing else of Nearwire's."""
    left = {str(path.relative_to(prefix)) for path in prefix.rglob("*") if not path.is_dir()}
    assert left == {"bin/nearwire-runc", "bin/nearwire-crun", "lib/cni/nearwire"}
    for runtime in "runc", "crun":
        assert run(prefix / f"bin/nearwire-{runtime}", "--version").stdout == run(runtime, "--version").stdout
    result = {"cniVersion": "1.0.0", "ips": [{"address": "10.22.0.2/24"}]}
    network = {"cniVersion": "1.0.0", "name": "shop", "stateDir": str(folder / "state"), "prevResult": result}
    variables = {"CNI_CONTAINERID": "db", "CNI_IFNAME": "eth0", "CNI_NETNS": "/proc/self/ns/net"}
    for command, answer in ("ADD", result), ("CHECK", None), ("DEL", None):
        words = shutil.which("unshare"), "--net", prefix / "lib/cni/nearwire"
        said = run(*words, input=json.dumps(network), env=variables | {"CNI_COMMAND": command}).stdout
        assert json.loads(said or "null") == answer


def test_dpkg_leaves_what_engines_need_until_none_names_it(package, folder):
    root, dpkg = folder / "root", dpkg_in(folder)
    run(*dpkg, "--install", package), run(*dpkg, "--remove", "nearwire")
    check_what_engines_need(root / "usr", folder)
    network = name_the_plugin(root)
    assert "still names them" in run(*dpkg, "--purge", "nearwire").stderr
    check_what_engines_need(root / "usr", folder)
    network.unlink()
    run(*dpkg, "--install", package), run(*dpkg, "--purge", "nearwire")
    assert not list(root.glob("usr/**/*nearwire*"))


def test_uninstall_leaves_what_an_engine_names(folder):
    environment = os.environ | {"DESTDIR": str(folder / "root")}
    with sole_use_of("install_manifest"):
        run("cmake", "--install", BUILD, "--prefix", "/usr/local", "--strip", env=environment)
        manifest = shutil.move(BUILD / "install_manifest.txt", folder)
    network, prefix = name_the_plugin(folder / "root"), folder / "root/usr/local"
    assert "still names them" in run(SOURCE / "packaging/uninstall", manifest, env=environment).stderr
    check_what_engines_need(prefix, folder)
    network.unlink()
    run(SOURCE / "packaging/uninstall", manifest, env=environment)
    assert not [path for path in prefix.rglob("*") if not path.is_dir()]


def test_uninstall_removes_the_prefix_that_it_is_given(folder):
    with sole_use_of("install_manifest"):
        for prefix in "first", "last":
            run("cmake", "--install", BUILD, "--prefix", folder / prefix, "--strip")
        shutil.move(BUILD / "install_manifest.txt", folder)
    files = set((folder / "last").rglob("*"))
    uninstall = "make", "-C", SOURCE, "uninstall", f"BUILD={folder}"
    assert "not installed in" in run(*uninstall, f"PREFIX={folder}/none", check=False).stderr
    run(*uninstall, f"PREFIX={folder}/first/")
    assert not [path for path in (folder / "first").rglob("*") if path.is_file()]
    assert set((folder / "last").rglob("*")) == files


def test_install_keeps_a_configuration_and_uninstall_removes_the_rest(folder):
    environment = os.environ | {"DESTDIR": str(folder / "root")}
    configuration = folder / "root/etc/nearwire/agent.toml"
    with sole_use_of("install_manifest"):  # cpack writes it too
        run("cmake", "--install", BUILD, "--prefix", "/usr/local", "--strip", env=environment)
        configuration.write_text("# mine\n")
        run("cmake", "--install", BUILD, "--prefix", "/usr/local", "--strip", env=environment)
        manifest = shutil.move(BUILD / "install_manifest.txt", folder)
    run(folder / "root/usr/local/bin/nearwire", "run", "--", "true")
    run(SOURCE / "packaging/uninstall", manifest, env=environment)
    assert [path for path in (folder / "root").rglob("*") if path.is_file()] == [configuration]
    assert configuration.read_text() == "# mine\n"
