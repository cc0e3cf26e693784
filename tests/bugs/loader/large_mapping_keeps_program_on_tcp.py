#!/usr/bin/python3
# Status: fixed
"""A program has a library with a `syscall` of its own (libgomp, or $LIB), and maps 1 GB before its first socket, as a
database does for its cache. No gate fits below the library, and the process must still get rings.

`control` maps 1 MB. $MB sets the size, and $THREADS starts so many threads that each call malloc once.
"""
import os
import subprocess
import tempfile
from rig.commands import spawn
from rig.lab import in_vm
from rig.pair import CONTROL, End, nw, run
from rig.warming import rounds_onto_rings  # noqa: F401 (the client uses it)

SERVER = r"""
#include <netinet/in.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
void* volatile cache;
void* work(void* nothing) { return cache = malloc(99), pause(), nothing; }
int main(int count, char** words) {
  cache = malloc(atol(words[1]) << 20);
  pthread_t thread;
  for (int left = atoi(getenv("THREADS") ?: "0"); left > 0; --left) pthread_create(&thread, 0, work, 0), usleep(9999);
  int door = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in name = {AF_INET, htons(7000)};
  bind(door, (void*)&name, sizeof name), listen(door, 1), write(1, "\n", 1);
  char byte;
  for (int c = accept(door, 0, 0); read(c, &byte, 1) == 1;) write(c, &byte, 1);
}"""


def main():
    with tempfile.TemporaryDirectory() as folder:
        library = "-l:" + os.environ.get("LIB", "libgomp.so.1")
        subprocess.run(["cc", "-xc", "-", "-o", f"{folder}/s", "-Wl,--no-as-needed", library], input=SERVER.encode(), check=True)
        server = spawn(*in_vm("vm1", False), f"{folder}/s", "1" if CONTROL else os.environ.get("MB", "1024"))
        server.stdout.readline()
        client = End("vm0")
        client(f"c = socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, 7000))\n0")
        client("for _ in rounds_onto_rings(c, 2000): c.send(b'x'); c.recv(1); time.sleep(.0002)\n0")
        print(table := nw("ss"))
        return "shm" not in table.split()


run(main)
