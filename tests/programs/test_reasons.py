"""What `ss` and `doctor` say of real programs that stay on TCP."""

import json
import subprocess

import pytest
from harness import PYTHON, wait_until
from ordeal import CLIENT, PORT, SERVER
from test_backends import PHP_POOL
from test_holders import start_caller

URING_ECHO = """
#include <liburing.h>
#include <netinet/in.h>
static struct io_uring ring;
static int finish(void) {
  struct io_uring_cqe* done;
  io_uring_submit(&ring);
  while (io_uring_wait_cqe(&ring, &done) != 0) {}
  const int result = done->res;
  io_uring_cqe_seen(&ring, done);
  return result;
}
#define CALL(name, ...) (io_uring_prep_##name(io_uring_get_sqe(&ring), __VA_ARGS__), finish())
int main(void) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const struct sockaddr_in address = {AF_INET, htons(PORT)};
  if (bind(listener, (void*)&address, sizeof address) || listen(listener, 1)) return 1;
  if (io_uring_queue_init(8, &ring, 0) != 0) return 1;
  const int peer = CALL(accept, listener, 0, 0, 0);
  char line[100];
  for (int size; (size = CALL(recv, peer, line, sizeof line, 0)) > 0;) CALL(send, peer, line, size, 0);
}
"""

ECHO = """
import mmap, os, socket, sys
link, _ = socket.create_server(("", int(sys.argv[1]))).accept()
{}
while line := link.recv(100):
    link.sendall(line)
"""


def await_reason(lab, vm, code, words):
    def is_given():
        rows = json.loads(lab.cli("ss", "--json").stdout)
        print(rows := [(row["reason_code"], row["reason"]) for row in rows if row["vm"] == vm])
        return len(rows) == 1 and rows[0][0] == code and words in rows[0][1]

    wait_until(is_given, f"the reason {words!r}")


def test_a_server_that_accepts_through_io_uring(lab, folder):
    command = ["cc", f"-DPORT={PORT}", "-x", "c", "-", "-o", folder / "echo", "-luring"]
    subprocess.run(command, input=URING_ECHO, text=True, check=True)
    lab.serve(SERVER, PORT, folder / "echo")
    start_caller(lab)
    await_reason(lab, SERVER, "io_uring", "process uses io_uring")
    await_reason(lab, CLIENT, "io_uring", "peer: process uses io_uring")


@pytest.mark.parametrize(
    "deed, code, words",
    [
        ("code = mmap.mmap(-1, 4096, prot=7)", "system_calls", "generated at run time"),
        ("generic = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 16)", "system_calls", "kernel driver"),
        ("os.fork() or (link.send(b''), os.read(os.pipe()[0], 1))", "shared", "a forked child or its parent"),
    ],
    ids=["generated", "driver", "forked"],
)
def test_the_cause_is_named(lab, deed, code, words):
    lab.serve(SERVER, PORT, PYTHON, "-c", ECHO.format(deed), PORT)
    start_caller(lab)
    await_reason(lab, SERVER, code, words)


def test_a_quiet_forked_child_is_under_nearwire(lab):
    lab.serve(SERVER, PORT, PYTHON, "-c", ECHO.format("if os.fork(): link.close(), os.wait()"), PORT)
    once = f"import socket, time; link = socket.create_connection(('{lab.addr(SERVER)}', {PORT}))"
    lab.start(CLIENT, PYTHON, "-c", once + "; link.send(b'.'); time.sleep(100)")
    await_reason(lab, SERVER, "little_traffic", "a forked child")


FRONT = """
daemon off;
user nobody nogroup;
pid {folder}/nginx.pid;
events {{}}
http {{
    access_log off;
    upstream back {{ server {backend}:{port}; {upstream} }}
    server {{ listen {port}; location / {{ {location} }} }}
}}
"""

APPLICATION = """
def application(_, respond):
    respond("200 OK", [("Content-Length", "2")])
    return [b"ok"]
"""


def serve_php(lab, folder, is_cured):
    (folder / "ok.php").write_text("ok")
    (folder / "pool.conf").write_text(PHP_POOL.format(folder=folder, port=PORT))
    lab.serve("vm2", PORT, "/usr/sbin/php-fpm8.2", "--nodaemonize", "-n", "-y", folder / "pool.conf")
    location = f"include /etc/nginx/fastcgi_params; fastcgi_param SCRIPT_FILENAME {folder}/ok.php; "
    return location + "fastcgi_pass back;" + " fastcgi_keep_conn on;" * is_cured


def serve_gunicorn(lab, folder, is_cured):
    (folder / "shop.py").write_text(APPLICATION)
    threads = ["--threads", 2] * is_cured
    lab.serve("vm2", PORT, "/usr/bin/gunicorn", "--chdir", folder, "-b", f":{PORT}", *threads, "shop")
    return "proxy_pass http://back;" + ' proxy_http_version 1.1; proxy_set_header Connection "";' * is_cured


@pytest.mark.parametrize("is_cured", [False, True], ids=["default", "cured"])
@pytest.mark.parametrize("serve, cure", [(serve_php, "fastcgi_keep_conn on"), (serve_gunicorn, "--threads")])
def test_doctor_names_a_pair_that_keeps_reconnecting(make_lab, folder, serve, cure, is_cured):
    lab = make_lab(1, 3)
    settings = {"location": serve(lab, folder, is_cured), "upstream": "keepalive 4;" * is_cured}
    (folder / "front").write_text(FRONT.format(folder=folder, port=PORT, backend=lab.addr("vm2"), **settings))
    lab.serve(SERVER, PORT, "/usr/sbin/nginx", "-e", "stderr", "-c", folder / "front")
    assert lab.run(CLIENT, "curl", "-s", f"http://{lab.addr(SERVER)}:{PORT}/[1-800]").stdout == "ok" * 800
    checks = json.loads(lab.cli("doctor", "--json", check=False).stdout)["checks"]
    (finding,) = (each for each in checks if each["check"] == "reconnecting")
    assert finding["outcome"] == ("ok" if is_cured else "warning"), finding
    if not is_cured:
        assert all(words in finding["detail"] for words in ("nginx in vm1", "of vm2", "`keepalive`", cure))
