"""Servers on the event loops and thread pools of common language runtimes."""

from subprocess import PIPE

from harness import PYTHON, TEST_BIN
from ordeal import CLIENT, HTTP_ECHO, PEERS, PORT, SERVER, endure, endure_checker, watching


def test_python_threads(lab):
    endure_checker(lab, "http", lab.serve(SERVER, PORT, *HTTP_ECHO))


def test_python_asyncio(lab):
    endure_checker(lab, "echo", lab.serve(SERVER, PORT, PYTHON, PEERS / "asyncio_echo.py", PORT))


def test_node(lab):
    endure_checker(lab, "http", lab.serve(SERVER, PORT, "node", PEERS / "http_echo.js", PORT))


def test_java_nio(lab):
    endure_checker(lab, "echo", lab.serve(SERVER, PORT, "java", PEERS / "NioEcho.java", PORT))


def test_grpc(lab):
    address = f"{lab.addr(SERVER)}:{PORT}"
    server = lab.serve(SERVER, PORT, TEST_BIN / "grpc_echo", "serve", address)
    client = lab.start(CLIENT, TEST_BIN / "grpc_echo", "check", address, stdin=PIPE)
    endure(lab, watching(client, server))
    client.finish()
