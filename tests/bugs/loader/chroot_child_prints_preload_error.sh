#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
#
# A glibc program that is executed after chroot prints "ERROR: ld.so: object ... cannot be preloaded". Under
# an inetd, where standard error is the connection, those bytes go into the TCP stream ahead of the
# greeting.
#
# `control` leaves out the chroot.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

mkdir jail && cp --parents -L /bin/echo $(ldd /bin/echo | grep -o '/[^ ]*') jail/ || exit 2
service="chroot $work/jail /bin/echo 220 ready"
[ $control = 1 ] && service="/bin/echo 220 ready"
peer=$("$nw" lab addr vm0)
try() {
  timeout 10 "$nw" lab exec $2 vm0 -- socat TCP-LISTEN:$1 "EXEC:$service,nofork,stderr" &
  run $2 vm1 -- socat -u TCP:$peer:$1,retry=50,interval=0.1 -
  wait
}
expected=$(try 7000 --plain) came=$(try 7001 "")
printf 'expected (plain TCP): %s\nunder Nearwire:       %s\n' "$expected" "$came"
[[ $expected == "220 ready"* ]] || exit 2
[ "$came" = "$expected" ] || result=11
exit $result
