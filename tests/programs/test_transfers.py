"""Tools that move bulk data: iperf3, curl, socat, and scp with sshd."""

import filecmp
import random
import subprocess
import time
from pathlib import Path

import pytest
from harness import wait_until
from migrator import Migrator
from ordeal import CLIENT, HTTP_ECHO, MIGRATIONS, PORT, SERVER, endure, measure, watching

# Such a stream has its ring only until that is full, and again whenever its reader has caught up.
OUTRUNS_ITS_READER = {"share": 0, "at_least": 1 << 20}


@pytest.fixture
def original(folder):
    path = folder / "original"
    path.write_bytes(random.randbytes(64_000_000))
    return path


def check_and_remove(copy, original):
    assert filecmp.cmp(copy, original, shallow=False)
    copy.unlink()


IPERF_MODES = pytest.mark.parametrize("flags", [["--bidir"], ["--zerocopy", "--parallel=2"]],
                                      ids=["bidir", "sendfile"])


def start_iperf3(lab, *flags):
    server = lab.serve(SERVER, PORT, "iperf3", "--server", "--one-off", f"--port={PORT}")
    client = lab.start(CLIENT, "iperf3", "-c", lab.addr(SERVER), f"--port={PORT}", "--time=3600", *flags)
    return watching(client, server)


@IPERF_MODES
def test_iperf3_at_a_rate_that_its_reader_keeps_up_with(lab, flags):
    endure(lab, start_iperf3(lab, "--bitrate=100M", "--length=32K", *flags))


@IPERF_MODES
def test_iperf3_flat_out(lab, flags):
    """It takes TCP whenever it has outrun its reader."""
    step = start_iperf3(lab, *flags)
    with Migrator(lab, (CLIENT, SERVER), MIGRATIONS, rings=False) as migrator:
        while migrator.running():
            step()
    lab.verify()
    measure(lab, step, since_start=True, **OUTRUNS_ITS_READER)


@pytest.mark.short_lived
def test_curl(lab, folder, original):
    lab.serve(SERVER, PORT, *HTTP_ECHO)
    url = f"http://{lab.addr(SERVER)}:{PORT}/"

    def step():
        lab.run(CLIENT, "curl", "--silent", "--show-error", "--fail", "--noproxy", "*",
                "--data-binary", f"@{original}", "--output", folder / "copy", url)
        check_and_remove(folder / "copy", original)

    endure(lab, step, **OUTRUNS_ITS_READER)


@pytest.mark.short_lived
def test_socat(lab, folder, original):
    patience = "-t60"  # After one direction's end, socat otherwise gives the other half a second.
    lab.serve(SERVER, PORT, "socat", patience, f"TCP-LISTEN:{PORT},fork", "EXEC:cat")
    address = f"TCP:{lab.addr(SERVER)}:{PORT}"

    def step():
        lab.run(CLIENT, "socat", patience, f"OPEN:{original}!!CREATE:{folder / 'copy'}", address)
        check_and_remove(folder / "copy", original)

    endure(lab, step, **OUTRUNS_ITS_READER)


@pytest.mark.short_lived
def test_sshd_with_scp(lab, folder, original):
    for key in ("host_key", "user_key"):
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", folder / key], check=True)
    (folder / "known_hosts").write_text("* " + (folder / "host_key.pub").read_text())
    (folder / "sshd_config").write_text(f"""
        Port {PORT}
        HostKey {folder}/host_key
        AuthorizedKeysFile {folder}/user_key.pub
        AuthenticationMethods publickey
        StrictModes no
        UsePAM yes
        PidFile none
        Subsystem sftp internal-sftp
    """)
    Path("/run/sshd").mkdir(exist_ok=True)  # The empty folder to which sshd confines itself before a login.
    lab.serve(SERVER, PORT, "/usr/sbin/sshd", "-D", "-e", "-f", folder / "sshd_config")
    (folder / "ssh_config").write_text(f"""
        Port {PORT}
        User root
        BatchMode yes
        IdentityFile {folder}/user_key
        IdentitiesOnly yes
        UserKnownHostsFile {folder}/known_hosts
        ControlPath {folder}/master
    """)
    settings = ("-F", folder / "ssh_config")
    address = lab.addr(SERVER)

    def copy_there_and_back():
        lab.run(CLIENT, "scp", *settings, original, f"{address}:{folder}/uploaded")
        lab.run(CLIENT, "scp", *settings, f"{address}:{folder}/uploaded", folder / "copy")
        check_and_remove(folder / "uploaded", original)
        check_and_remove(folder / "copy", original)

    def copy_for_a_while():
        until = time.monotonic() + 2
        while time.monotonic() < until:
            copy_there_and_back()

    # Each of these copies has a login, and so a new connection, of its own.
    copy_for_a_while()

    # Under migration the copies share one login. The lab's freezer makes a sleeping process call
    # restart_syscall, for which the sandbox of a login in progress kills it, with or without Nearwire.
    master = lab.start(CLIENT, "ssh", *settings, "-M", "-N", address)
    wait_until((folder / "master").exists, "the login")
    copy_for_a_while()
    with Migrator(lab, (CLIENT, SERVER), MIGRATIONS, rings=False) as migrator:
        while migrator.running():
            copy_there_and_back()
    lab.verify()
    copy_for_a_while()
    master.assert_running()
    # sshd takes each connection through exec. For root it keeps no monitor, so one holder is left.
    totals = lab.totals()
    assert totals["shm_bytes"] > totals["tcp_bytes"] / 10
