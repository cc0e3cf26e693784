"""Ordinary programs under the hook: they have rings, and it catches none of their calls."""

import os

NGINX = """daemon off; pid {0}/pid; error_log stderr; events {{}}
http {{ access_log off; sendfile on; server {{ listen 80; root {0}; }} }}"""


def test_redis_forks_and_migrates(lab, caught, folder):
    lab.serve("vm0", 6379, "redis-server", "--protected-mode", "no", "--dir", folder)
    redis = ["-h", lab.addr("vm0")]
    load = lab.start("vm1", "redis-cli", *redis, "-r", -1, "incr", "counter")
    lab.wait_for_ring_traffic()
    for host in "host1", "host0":
        lab.run("vm1", "redis-cli", *redis, "bgsave", "schedule")
        lab.migrate("vm1", host)
    lab.wait_for_ring_traffic()
    load.assert_running()
    counts = load.output().split()[:-1]
    assert counts and counts == [str(count + 1) for count in range(len(counts))]
    load.kill_group()
    assert not caught()


def test_nginx_sends_files_through_a_go_proxy(lab, caught, folder):
    (folder / "body").write_bytes(body := os.urandom(10000).hex().encode())
    (folder / "nginx.conf").write_text(NGINX.format(folder))
    lab.serve("vm0", 80, "nginx", "-c", folder / "nginx.conf")
    proxy = ["caddy", "reverse-proxy", "--from", ":80", "--to", f"{lab.addr('vm0')}:80"]
    lab.serve("vm1", 80, *proxy, env={"HOME": str(folder)})
    with lab.on_rings(share=0.5, at_least=300 * len(body)):
        got = lab.run("vm0", "curl", "-sS", f"http://{lab.addr('vm1')}/body?[1-300]", text=False, timeout=300)
    assert got.stdout == 300 * body
    assert not caught()
