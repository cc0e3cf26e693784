"""The meshes of stock runtimes: each runs, and each kind of caller catches a wrong answer."""

import contextlib
import socket
import struct
import subprocess
import time

import pytest
from bench_helpers import BRIEF, rows
from harness import BUILD

PARTS = BUILD / "lib/nearwire"
LIGHT = ["--tcp-peak", 500, "--load", 40, "--turns", 0, "--warmup", 0, "--warmup-requests", 200, *BRIEF]
LIGHT += ["--cold=false"]
BODY = bytes(64)  # asks a service for one call


@pytest.mark.parametrize("runtime", ["go", "grpc", "jvm", "node", "thread", "sidecar"])
def test_mesh_runs_on_rings(runtime):
    (row,) = rows(f"{runtime}-mesh", *LIGHT, "--quota", 0, "--paths", "nearwire")
    assert row["nearwire"]["requests_per_second"] > 0
    assert row["nearwire"]["ring_percent"] > 0


def test_a_mesh_under_quotas_is_shown_beside_tcp_in_homes():
    (row,) = rows("thread-mesh", *LIGHT, "--quota", 0.5, "--paths", "tcp-homes", "--homes", 2)
    assert row["tcp-homes"]["homes"] == 2
    assert "throttled_periods" in row["tcp-homes"]


def command_of(runtime, own, folder):
    if runtime == "jvm":
        return ["java", PARTS / "Service.java", own]
    if runtime == "node":
        return ["node", PARTS / "service.js", own]
    if runtime == "thread":
        return [PARTS / "threaded-service", own]
    sources = [PARTS / "go" / name for name in ("main.go", "mesh.go", "protocols.go")]
    subprocess.run(["go", "build", "-o", folder / "go", *sources], check=True)
    return [folder / "go", "--protocol=http-mesh", f"--address={own}"]


def message(framed, first_line, body):
    if framed:
        return struct.pack(">I", len(body)) + body
    return b"%s\r\nHost: shop\r\nContent-Length: %d\r\n\r\n%s" % (first_line, len(body), body)


@contextlib.contextmanager
def running(argv):
    with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def connect_to(service, address):
    while service.poll() is None:
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection(address)
        time.sleep(0.02)
    pytest.fail(service.stderr.read())


@pytest.mark.parametrize("runtime", ["go", "jvm", "node", "thread"])
def test_a_service_ends_at_one_wrong_byte_from_its_peer(runtime, tmp_path):
    framed = runtime == "thread"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        port = listener.getsockname()[1]
        argv = [*command_of(runtime, f"127.0.0.2:{port}", tmp_path), "1", f"127.0.0.1:{port}"]
        with running(argv) as service, connect_to(service, ("127.0.0.2", port)) as caller:
            caller.sendall(message(framed, b"POST / HTTP/1.1", BODY))
            with listener.accept()[0] as peer:
                peer.recv(4096)
                peer.sendall(message(framed, b"HTTP/1.1 200 OK", BODY[2:] + b"\1"))
                assert "wrong reply" in service.communicate(timeout=60)[1]


@pytest.mark.parametrize("protocol", ["http-service", "framed-service"])
def test_the_asker_ends_at_a_wrong_answer_from_a_service(protocol):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        argv = [PARTS / "asker", "--address=127.0.0.1", f"--port={listener.getsockname()[1]}"]
        with running([*argv, f"--protocol={protocol}"]) as asker, listener.accept()[0] as peer:
            body = peer.recv(4096)[-64:]
            peer.sendall(message(protocol == "framed-service", b"HTTP/1.1 200 OK", body[:-1]))
            assert "wrong bytes" in asker.communicate(timeout=60)[1]


def test_the_stock_shop_uses_rings_unless_it_is_drained():
    whole, drained = rows("stock", "--only", "stock shop", *LIGHT, "--paths", "nearwire")
    assert whole["nearwire"]["ring_percent"] > 0
    assert drained["nearwire"]["ring_percent"] == 0
    assert drained["nearwire"]["requests_per_second"] > 0
