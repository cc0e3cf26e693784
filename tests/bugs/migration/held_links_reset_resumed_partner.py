#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""A server migrates and is not announced, while its client is paused. Somebody holds the kernel's lock on links, from before
the agent's first look at the client's link or from after it. The client resumes just after losing an ARP request, and its
agent's worker is replaced at that moment. The connection is healthy, and must be kept. The real lock is the whole machine's,
so a `getifaddrs` that waits stands for it.

`control`: the server is announced.
"""

import os
import subprocess
import time
from pathlib import Path

from rig.hosts import run, sh
from scenarios.resumed_partner import LOSE_ARP_REQUEST, keeps_connections

LOCK = Path("/run/links_held")
HELD_LINKS = f"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int getifaddrs(void* list) {{
  while (gettid() != getpid() && access("{LOCK}", F_OK) == 0) usleep(10000);
  return ((int (*)(void*))dlsym(RTLD_NEXT, "getifaddrs"))(list);
}}
"""


def resume_with_new_worker(client):
    time.sleep(2.5)
    supervisor, worker = client.host.agent.pid, client.host.worker()
    sh(f"kill -STOP {supervisor}; kill -KILL {worker}")
    LOCK.unlink()
    client.sh("ip neighbour flush all nud all"), client(LOSE_ARP_REQUEST)
    client.plug(True)
    sh(f"kill -CONT {supervisor}")


def before_first_look(client, go_missing):
    LOCK.touch(), go_missing(), resume_with_new_worker(client)


def after_first_look(client, go_missing):
    go_missing(), time.sleep(1), LOCK.touch(), resume_with_new_worker(client)


def case():
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", "/run/held.so"], input=HELD_LINKS.encode(), check=True)
    os.environ["LD_PRELOAD"] = "/run/held.so"
    return keeps_connections(before_first_look, after_first_look)


run(case)
