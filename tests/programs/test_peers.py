"""Who may be at the other end: any user, either address family, and programs without the library."""

import pytest
from harness import PYTHON, TEST_BIN, wait_until
from migrator import Migrator
from ordeal import CLIENT, HTTP_ECHO, PEERS, PORT, SERVER, endure_checker, start_checker

MIGRATIONS = 20
ECHO_SERVERS = {
    "python": ("http", HTTP_ECHO),
    "go": ("http", (TEST_BIN / "go_http_echo", PORT)),
    "static": ("echo", (TEST_BIN / "static_echo", PORT)),
}


def test_ipv6(lab):
    endure_checker(lab, "http", lab.serve(SERVER, PORT, *HTTP_ECHO), migrations=MIGRATIONS, ipv6=True)


@pytest.mark.parametrize("client_user, server_user", [("nobody", "daemon"), (None, "nobody")])
def test_any_user(lab, client_user, server_user):
    source = (PEERS / "http_echo.py").read_text()
    server = lab.serve(SERVER, PORT, PYTHON, "-c", source, PORT, user=server_user, cwd="/")
    endure_checker(lab, "http", server, migrations=MIGRATIONS, user=client_user, cwd="/")


def converse_through_migrations(lab, server_name, plain_client=False, plain_server=False):
    protocol, command = ECHO_SERVERS[server_name]
    server = lab.serve(SERVER, PORT, *command, plain=plain_server)
    client = start_checker(lab, protocol, plain=plain_client)
    wait_until(lambda: lab.totals()["tcp_bytes"] + lab.totals()["shm_bytes"] > 10**7, "traffic")
    Migrator(lab, (CLIENT, SERVER), MIGRATIONS, rings=False).run()
    server.assert_running()
    client.finish()


@pytest.mark.parametrize("server_name", ECHO_SERVERS)
def test_server_without_nearwire_gets_plain_tcp(lab, server_name):
    converse_through_migrations(lab, server_name, plain_server=True)
    assert lab.totals()["shm_bytes"] == 0


def test_client_without_nearwire_gets_plain_tcp(lab):
    converse_through_migrations(lab, "python", plain_client=True)
    assert lab.totals()["shm_bytes"] == 0


@pytest.mark.parametrize("server_name", ["go", "static"])
def test_server_that_bypasses_libc_works(lab, server_name):
    converse_through_migrations(lab, server_name)
