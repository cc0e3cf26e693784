#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
#
# A static launcher does not get the loader, as under a seccomp filter that nobody has vouched for. It passed LD_PRELOAD
# into a chroot, where the linker complains on standard error. So did a launcher with a filter that gave fexecve a
# copied environment.
#
# `control` leaves out the filter, and the other reasons for having no loader.
# shellcheck source=tests/support/scenarios/launcher.sh
. "$(dirname "$0")/scenarios/launcher.sh"

compare_greetings ./static f ./static c
compare_greetings ./dynamic f ./static c
compare_greetings ./dynamic fcx
[ $control = 1 ] && exit $result
compare_greetings ./dynamic x ./static c
compare_greetings ./dynamic nx ./static c
compare_greetings env NEARWIRE_FRONT_END=libc ./static c
[[ $(run vm1 -- ./static f "$nw" run -- ./dynamic - ./static c /bin/echo 220 ready) == "220 ready"* ]] ||
  { echo "a launcher that has inherited its filter passes the library on"; result=11; }
for launcher in static dynamic; do
  [[ $(run vm1 -- ./$launcher fv /bin/cat /proc/self/maps) == */libnearwire.so* ]] ||
    { echo "a $launcher launcher that vouches for its filter loses the library"; result=11; }
done
exit $result
