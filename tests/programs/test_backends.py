"""Programs with habits that could keep them off rings: RabbitMQ, MariaDB, php-fpm and sidecar proxies."""

import itertools
import signal
from subprocess import PIPE

from harness import PYTHON
from ordeal import CLIENT, HTTP_ECHO, PEERS, PORT, SERVER, endure, endure_checker, watching
from test_web import HAPROXY, assert_no_complaint

PHP_POOL = """
[global]
error_log = {folder}/php.log
[echo]
user = nobody
group = nogroup
listen = {port}
pm = static
pm.max_children = 8
"""
PHP_FRONT = """
daemon off;
user nobody nogroup;
pid {folder}/nginx.pid;
error_log stderr notice;
events {{}}
http {{
    access_log off;
    client_body_buffer_size 1m;
    keepalive_requests 2000000000;
    upstream php {{
        server {backend}:{port};
        keepalive 4;
        keepalive_requests 2000000000;
    }}
    server {{
        listen {port};
        location / {{
            include /etc/nginx/fastcgi_params;
            fastcgi_param SCRIPT_FILENAME {folder}/echo.php;
            fastcgi_buffers 256 4k;
            fastcgi_keep_conn on;
            fastcgi_next_upstream off;
            fastcgi_pass php;
        }}
    }}
}}
"""


def test_rabbitmq(lab, folder):
    """Erlang starts a helper that inherits its epoll set, and closes it."""
    (folder / "rabbitmq.conf").write_text(f"listeners.tcp.default = {PORT}\nloopback_users = none\n")
    env = {
        "HOME": str(folder),
        "RABBITMQ_NODENAME": "rabbit@localhost",
        "RABBITMQ_CONFIG_FILE": str(folder / "rabbitmq.conf"),
        "RABBITMQ_ENABLED_PLUGINS_FILE": str(folder / "plugins"),
        "RABBITMQ_MNESIA_BASE": str(folder / "data"),
        "RABBITMQ_LOG_BASE": str(folder / "log"),
        "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS": "+S 2:2",
    }
    command = "/usr/lib/rabbitmq/bin/rabbitmq-server"
    server = lab.serve(SERVER, PORT, command, user="rabbitmq", env=env, cwd=folder)
    client = lab.start(CLIENT, PYTHON, PEERS / "amqp_client.py", lab.addr(SERVER), PORT, stdin=PIPE)
    lab.wait_for_ring_traffic()
    endure(lab, watching(client, server))
    client.finish()


def test_mariadb_with_sysbench(lab, folder):
    """Debian's MariaDB uses io_uring, for its files alone."""
    options = ["--no-defaults", f"--datadir={folder}/data", "--user=mysql"]
    options.append("--innodb-flush-log-at-trx-commit=0")
    lab.run(SERVER, "mariadb-install-db", *options, plain=True)
    (folder / "start.sql").write_text(
        "create database sbtest;\ncreate user sbtest;\ngrant all on *.* to sbtest;\n"
        "create table sbtest.counter as select 0 as total;\n")
    server = lab.serve(SERVER, PORT, "/usr/sbin/mariadbd", *options, f"--port={PORT}", "--skip-name-resolve",
                       f"--socket={folder}/door", f"--init-file={folder}/start.sql")
    server.wait_for_output("ready for connections")
    held = lab.run(SERVER, "ls", "-l", f"/proc/{server.pid}/fd", plain=True).stdout
    assert "[io_uring]" in held, server.output()
    address = lab.addr(SERVER)
    sysbench = ["sysbench", "oltp_read_only", f"--mysql-host={address}", f"--mysql-port={PORT}"]
    lab.run(CLIENT, *sysbench, "prepare")
    load = lab.start(CLIENT, *sysbench, "--threads=2", "--time=3600", "--mysql-ignore-errors=none", "run")
    client = ["mariadb", "--no-defaults", "-BN", "-h", address, "-P", PORT, "-u", "sbtest", "sbtest"]
    total = itertools.count(200, 200)

    def step():
        statements = "update counter set total = total + 1;\n" * 200 + "select total from counter;\n"
        assert lab.run(CLIENT, *client, input=statements).stdout == f"{next(total)}\n"
        load.assert_running()

    endure(lab, step)
    assert "Aborted connection" not in server.output()
    server.send_signal(signal.SIGTERM)
    server.finish()


def test_php_fpm_with_kept_connections(make_lab, folder):
    """Forked workers accept from one listener, and each then serves one connection from nginx."""
    lab, backend = make_lab(2, 3), "vm2"
    (folder / "echo.php").write_text("<?php readfile('php://input');")
    (folder / "pool.conf").write_text(PHP_POOL.format(folder=folder, port=PORT))
    lab.serve(backend, PORT, "/usr/sbin/php-fpm8.2", "--nodaemonize", "-n", "-y", folder / "pool.conf")
    (folder / "nginx.conf").write_text(PHP_FRONT.format(folder=folder, port=PORT, backend=lab.addr(backend)))
    nginx = lab.serve(SERVER, PORT, "/usr/sbin/nginx", "-e", "stderr", "-c", folder / "nginx.conf")
    endure_checker(lab, "http", nginx, vms=(CLIENT, SERVER, backend))
    assert_no_complaint(nginx)
    assert "WARNING" not in (folder / "php.log").read_text()


def test_a_chain_of_sidecars(lab, folder):
    """Client, proxy, proxy and server. Two of the three hops are on a VM's loopback link."""
    inner = PORT + 1

    def serve_proxy(vm, backend, port):
        settings = HAPROXY.format(mode="http", options="", port=PORT, backend=backend)
        (folder / f"{vm}.cfg").write_text(settings.replace(f"{backend}:{PORT}", f"{backend}:{port}"))
        return lab.serve(vm, PORT, "/usr/sbin/haproxy", "-db", "-f", folder / f"{vm}.cfg")

    server = lab.serve(SERVER, inner, *HTTP_ECHO[:-1], inner)
    proxies = serve_proxy(SERVER, "127.0.0.1", inner), serve_proxy(CLIENT, lab.addr(SERVER), PORT)
    client = lab.start(CLIENT, PYTHON, PEERS / "checking_client.py", "http", "127.0.0.1", PORT, stdin=PIPE)
    lab.wait_for_ring_traffic()
    endure(lab, watching(client, server, *proxies))
    client.finish()
