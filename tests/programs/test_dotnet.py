"""A .NET program can write a `syscall` into its compiler's memory, so it stays on TCP."""

import dotnet
import pytest
from ordeal import CLIENT, PEERS, PORT, SERVER


@pytest.mark.parametrize("release", dotnet.RELEASES)
def test_kestrel_runs_on_tcp(lab, folder, release):
    command = dotnet.build(release, PEERS / "HttpEcho.cs", folder)
    lab.serve(SERVER, PORT, *command, PORT, env=dotnet.SETTINGS, cwd=folder)
    lab.run(CLIENT, "curl", "--fail", "--noproxy", "*", f"http://{lab.addr(SERVER)}:{PORT}/[1-2000]")
    totals = lab.totals()
    assert totals["shm_bytes"] == 0 and totals["tcp_bytes"] > 0


def test_a_call_that_replaces_a_method_misses_no_byte(lab, folder):
    command = dotnet.build(dotnet.RELEASES[-1], PEERS / "OwnRead.cs", folder)
    settings = dotnet.SETTINGS | {"DOTNET_EnableWriteXorExecute": "0", "NEARWIRE_EAGER": "patient"}
    assert lab.run(CLIENT, *command, env=settings).stdout == "1000 bytes\n"
