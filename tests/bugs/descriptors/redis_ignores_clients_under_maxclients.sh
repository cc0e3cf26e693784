#!/bin/bash
# Status: fixed
#
# Redis has 80 client processes on rings, and then gets connections up to its maxclients. The guest's descriptors pushed
# their numbers past Redis's table, of maxclients + 128, so it accepted the last ones and never answered them. That is
# tried under a limit that lets the guest's descriptors move up, where rings must come back, and under one that does not.
#
# `control` has 8 client processes.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >crowd.py <<'END'
import os, socket, sys, time
def ping(s):
    s.sendall(b"PING\r\n")
    return s.recv(99) == b"+PONG\r\n"
def segments(s):
    return s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:156]
def gets_rings(s):
    for _ in range(600):
        before = segments(s)
        if all(ping(s) for _ in range(20)) and segments(s) == before: return True
        time.sleep(0.05)
def dial():
    return socket.create_connection((sys.argv[1], int(sys.argv[2])), 20)
others = int(sys.argv[3])
(ready, tell), (held, hold) = os.pipe(), os.pipe()
for _ in range(others):
    if os.fork() == 0:
        os.close(hold)
        os.write(tell, b"y" if gets_rings(s := dial()) else b"n"), os.read(held, 1), os._exit(0)
os.close(tell)
if any(os.read(ready, 1) != b"y" for _ in range(others)): sys.exit(2)
kept = []
try:
    while len(kept) + others < 4000 and ping(s := dial()): kept.append(s)
except OSError: pass
print("answered", len(kept) + others, "of 4000")
sys.exit(len(kept) + others < 4000 or (sys.argv[2] == "8192" and not gets_rings(kept[0])))
END
ulimit -n 8192 || exit 2
for limit in 8192 4200; do
  "$nw" lab exec vm0 -- prlimit --nofile=$limit redis-server --port $limit --maxclients 4000 --protected-mode no --save "" >/dev/null &
  disown
  for _ in $(seq 300); do "$nw" lab exec vm0 -- ss -Hltn | grep -q ":$limit" && break; sleep 0.1; done
  "$nw" lab exec vm1 -- python3 crowd.py "$("$nw" lab addr vm0)" $limit $((control ? 8 : 80))
  case $? in 0) ;; 1) result=11 ;; *) exit 2 ;; esac
done
exit $result
