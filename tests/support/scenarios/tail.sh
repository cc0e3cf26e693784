# shellcheck shell=bash
# Starts a server that echoes 3,000 bytes one by one, which puts a connection on rings, and then sends 1,000 more
# and closes. Writes tail.h for its clients, which find it in $PEER. It waits for rings, unless the script has none.
#
# A close recalls those bytes, and so does the agent after a second. A read that goes round the guest would then get
# them too. So after `warm_connection` the server stays open until the client has read, and that read may not wait.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >server.py <<'END'
import contextlib, os, socket, sys
from rig.warming import rounds_onto_rings
listener = socket.create_server(("", 7000)); listener.settimeout(60)
open("up", "w").close()
while True:
    s = listener.accept()[0]
    waits = os.path.exists("under_nearwire") and "\n# Ringless: " not in open(sys.argv[1]).read()
    for _ in rounds_onto_rings(s, 3000) if waits else range(3000): s.sendall(byte := s.recv(1))
    s.sendall(b"x" * 1000)
    with contextlib.suppress(ConnectionResetError): byte == b"w" and s.recv(1)
    s.close()
END
cat >tail.h <<'END'
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#define OWN_READ "\x31\xc0\x0f\x05\xc3"  // xor %eax, %eax; syscall; ret
static int connect_to_peer(void) {
  struct sockaddr_in to = {AF_INET, htons(7000), {inet_addr(getenv("PEER"))}};
  int s = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(s, (void *)&to, sizeof to)) _exit(2);
  return s;
}
static int warm_connection(void) {
  int s = connect_to_peer();
  char byte = 'w';
  for (int i = 0; i < 3000; ++i) write(s, &byte, 1), read(s, &byte, 1);
  recv(s, &byte, 1, MSG_PEEK);
  fcntl(s, F_SETFL, O_NONBLOCK);
  return s;
}
static void read_tail_and_exit(int s, ssize_t (*take)(int, void *, size_t)) {
  char bytes[4096];
  long total = 0, got;
  if (fcntl(s, F_GETFL) & O_NONBLOCK) {
    // Recalled bytes may still be on their way.
    for (int tries = 0; (total = take(s, bytes, sizeof bytes)) < 0 && tries < 30; ++tries) usleep(10000);
    if (total < 0) dprintf(1, "no bytes, though a peek had shown them\n"), _exit(0);
    fcntl(s, F_SETFL, 0), write(s, bytes, 1);
  }
  while ((got = take(s, bytes, sizeof bytes)) > 0) total += got;
  dprintf(1, "%ld bytes, then %s\n", total, got ? "an error" : "a clean EOF");
  _exit(0);
}
END
("$nw" lab exec vm0 -- python3 server.py "$0" &) 2>/dev/null
for _ in $(seq $((10 * seconds))); do [ -e up ] && break; sleep 0.1; done
seconds=$((seconds + 6))  # for that wait
PEER=$("$nw" lab addr vm0)
export PEER
compare_tails() {
  prints='1000 bytes, then a clean EOF' compare "$@"
}
# Shows that the connection was on rings, so that the right bytes were the work of the kernel's hook.
need_call_turned_back() {
  ((control || result != 0)) || "$nw" backstop status | grep -E '^calls_turned_back +[1-9]' || exit 2
}
