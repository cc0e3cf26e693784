#!/bin/bash
# between_boots.sh dump          dumps both ends of a connection that is on rings, and prints the images
# between_boots.sh restore FILE  restores them on a machine with less uptime, and waits for rings
set -euo pipefail

programs=$NEARWIRE_BUILD/tests/bin
nearwire() { "$NEARWIRE_BUILD/bin/nearwire" "$@"; }
age() { cut -d. -f1 /proc/uptime; }
criu_in() { nsenter --net="/run/netns/$1" criu "${@:2}" --tcp-established --network-lock nftables -D "/run/images/$1"; }
start_in() { setsid nsenter --net="/run/netns/$1" "$NEARWIRE_BUILD/bin/nearwire" run -- "${@:2}" </dev/null &>/dev/null & }
least_on_rings() { nearwire ss --json | grep -oP '"shm_sent": *\K\d+' | sort -n | head -1 || echo 0; }

await_rings() {
  local wanted=$(($(least_on_rings) + 500000))
  for _ in $(seq 100); do
    if [ "$(least_on_rings)" -gt $wanted ]; then return; fi
    sleep 1
  done
  nearwire ss
  false
}

cd /
mkdir /run/images
nearwire agent &>/run/log &
for vm in 1 2; do ip netns add vm$vm; done
ip -n vm1 link add eth0 type veth peer name eth0 netns vm2
for vm in 1 2; do printf 'address add 10.99.0.%s/24 dev eth0\nlink set eth0 up\nlink set lo up\n' $vm | ip -n vm$vm -b -; done
until grep -q agent_ready /run/log; do kill -0 $!; sleep 0.1; done

if [ "$1" = dump ]; then
  for vm in vm1 vm2; do nearwire vm add $vm --netns /run/netns/$vm; done
  echo 20000 >/proc/sys/kernel/ns_last_pid
  start_in vm1 "$programs/container_echo"
  server=$!
  start_in vm2 "$programs/container_ask_glibc" 10.99.0.1
  client=$!
  await_rings
  sleep "$(age)" # so that the next machine is the younger
  for vm in vm1 vm2; do nearwire vm depart $vm --images /run/images/$vm; done
  criu_in vm2 dump -t $client
  age >/run/images/age
  criu_in vm1 dump -t $server
  tar -C /run/images -cz . | base64 -w 1000 | sed 's/^/images /'
else
  base64 -d "$2" | tar -C /run/images -xz
  ip netns exec vm2 nft 'table ip cut { chain in { type filter hook input priority 0; drop; }; }'
  for vm in vm1 vm2; do criu_in $vm restore -d; done
  echo "dumped at an uptime of $(cat /run/images/age) s, and restored at $(age) s"
  ip netns exec vm2 nft delete table ip cut
  for vm in vm1 vm2; do nearwire vm arrive $vm --netns /run/netns/$vm --images /run/images/$vm; done
  # The first reading may come before the programs have shown this agent their earlier counts.
  await_rings
  await_rings
fi
