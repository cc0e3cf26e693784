""".NET compiles its programs into memory that it maps twice, once to write and once to run."""

import dotnet
import pytest
from ordeal import CLIENT, PEERS, PORT, SERVER, endure_checker


@pytest.mark.parametrize("release", dotnet.RELEASES)
def test_kestrel(lab, folder, release):
    command = dotnet.build(release, PEERS / "HttpEcho.cs", folder)
    server = lab.serve(SERVER, PORT, *command, PORT, env=dotnet.SETTINGS, cwd=folder)
    endure_checker(lab, "http", server, migrations=30)


def test_only_the_runtimes_own_memory_is_trusted(lab, folder):
    command = dotnet.build(dotnet.RELEASES[-1], PEERS / "HttpEcho.cs", folder)
    lab.serve(SERVER, PORT, *command, PORT, "own_code", env=dotnet.SETTINGS, cwd=folder)
    lab.run(CLIENT, "curl", "--fail", "--noproxy", "*", f"http://{lab.addr(SERVER)}:{PORT}/[1-2000]")
    totals = lab.totals()
    assert totals["shm_bytes"] == 0 and totals["tcp_bytes"] > 0
