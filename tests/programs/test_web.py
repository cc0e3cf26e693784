"""nginx and HAProxy, with wrk and curl."""

import random
import re
import signal
import subprocess

import pytest
from harness import wait_until
from migrator import Migrator
from ordeal import (
    BURST_ON_TCP, CLIENT, HTTP_ECHO, MIGRATIONS, PEERS, PORT, RING_BYTES, SERVER, endure, endure_checker,
    start_checker, watching,
)

NGINX = """
daemon off;
user nobody nogroup;
worker_processes 2;
pid {folder}/nginx.pid;
error_log stderr notice;
events {{}}
http {{
    access_log off;
    sendfile {sendfile};
    keepalive_requests 2000000000;
    server {{
        listen {listen};
        root {folder};
    }}
}}
"""

HAPROXY = """
global
    maxconn 100
    nbthread 2
    user nobody
defaults
    mode {mode}
    retries 0
    timeout connect 60s
    timeout client 60s
    timeout server 60s
    {options}
listen proxy
    bind :{port}
    server echo {backend}:{port}
"""


def serve_nginx(lab, folder, body, sendfile="off", tls=False):
    """Returns the server and the URL of `body`."""
    (folder / "body").write_bytes(body)
    address, listen = lab.addr(SERVER), PORT
    if tls:
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test", "-addext",
             f"subjectAltName=IP:{address}", "-keyout", "key.pem", "-out", "cert.pem"],
            cwd=folder, check=True, capture_output=True)
        listen = f"{PORT} ssl; ssl_certificate cert.pem; ssl_certificate_key key.pem"
    (folder / "nginx.conf").write_text(NGINX.format(folder=folder, sendfile=sendfile, listen=listen))
    server = lab.serve(SERVER, PORT, "/usr/sbin/nginx", "-e", "stderr", "-c", folder / "nginx.conf")
    server.wait_for_output("start worker processes")
    return server, f"{'https' if tls else 'http'}://{address}:{PORT}/body"


def assert_no_complaint(nginx):
    assert not re.findall(r".*(?:\[(?:error|crit|alert|emerg)\]|exited on signal).*", nginx.output())


def test_nginx_with_wrk(lab, folder):
    nginx, url = serve_nginx(lab, folder, random.randbytes(20_000))
    wrk = lab.start(CLIENT, "wrk", "--threads=2", "--connections=20", "--duration=1h", "--timeout=60s",
                    "--script", PEERS / "check_body.lua", url, "--", folder / "body")
    endure(lab, watching(wrk, nginx))
    wrk.send_signal(signal.SIGINT)
    report = wrk.finish()
    assert re.search(r"[1-9]\d* requests in", report) and "Socket errors" not in report, report
    assert_no_complaint(nginx)


@pytest.mark.short_lived
@pytest.mark.parametrize("tls", [False, True], ids=["sendfile", "tls"])
def test_nginx_reloaded_under_load(lab, folder, tls):
    body = random.randbytes(3_000_000)
    nginx, url = serve_nginx(lab, folder, body, sendfile="on", tls=tls)
    downloads = 32
    connections = 0

    def step():
        nonlocal connections
        connections += 2  # The reload ends the first.
        first = folder / "copy1"
        curl = lab.start(CLIENT, "curl", "--silent", "--show-error", "--fail", "--fail-early",
                         "--noproxy", "*", *["--cacert", folder / "cert.pem"] * tls,
                         "--output", folder / "copy#1", f"{url}?[1-{downloads}]")
        wait_until(lambda: first.exists() or curl.poll() is not None, "the first download to begin")
        reloads = nginx.output().count("start worker processes")
        nginx.send_signal(signal.SIGHUP)
        wait_until(lambda: nginx.output().count("start worker processes") > reloads, "the reload")
        curl.finish()
        for number in range(1, downloads + 1):
            copy = folder / f"copy{number}"
            intact = copy.read_bytes() == body
            assert intact, f"download {number} differs"
            copy.unlink()

    def bound_to_tcp():
        """nginx writes a body at once, so what does not fit its ring spills."""
        return connections * BURST_ON_TCP + connections // 2 * downloads * (len(body) - RING_BYTES)

    endure(lab, step, bound_to_tcp=bound_to_tcp)
    assert_no_complaint(nginx)


@pytest.mark.parametrize(
    "mode, options", [("http", ""), ("tcp", "option splice-request\n    option splice-response")],
    ids=["http", "splice"])
def test_haproxy(make_lab, folder, mode, options):
    lab, backend = make_lab(2, 3), "vm2"
    lab.serve(backend, PORT, *HTTP_ECHO)
    settings = folder / "haproxy.cfg"
    settings.write_text(HAPROXY.format(mode=mode, options=options, port=PORT, backend=lab.addr(backend)))
    proxy = lab.serve(SERVER, PORT, "/usr/sbin/haproxy", "-db", "-f", settings)
    vms = (CLIENT, SERVER, backend)
    if mode == "http":
        endure_checker(lab, "http", proxy, vms)
        return
    # Spliced sockets stay on TCP.
    client = start_checker(lab, "http")
    step = watching(client, proxy)
    with Migrator(lab, vms, MIGRATIONS, rings=False) as migrator:
        while migrator.running():
            step()
    lab.verify()
    client.finish()
