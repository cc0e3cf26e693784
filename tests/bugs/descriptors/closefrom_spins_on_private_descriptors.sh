#!/bin/bash
# Status: fixed
#
# Where an inherited seccomp filter refuses close_range with an error, as profiles older than that call do,
# glibc's closefrom() never returns in a program that has used rings: it spins at 100% of a core. The same
# goes for posix_spawn with addclosefrom_np, and, with no filter at all, for any loop that closes what
# /proc/self/fd lists until nothing is left.
#
# `control` allows close_range, and leaves out the loop.
set -u
nw=${NEARWIRE:?the path of the nearwire command}
export NEARWIRE_LAB=${NEARWIRE_LAB:-closefrom} NEARWIRE_EAGER=wait
control=0
[ "${1:-}" = control ] && control=1
work=$(mktemp -d) && chmod 755 "$work" && cd "$work" || exit 2
"$nw" lab up --hosts 1 --vms 1 >/dev/null || { rm -rf "$work"; exit 2; }
trap '"$nw" lab down; cd /; rm -rf "$work"' EXIT

# It stands for the container's runtime.
cat >filter.c <<'END'
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_close_range, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, CONTROL ? SECCOMP_RET_ALLOW : SECCOMP_RET_ERRNO | EPERM),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  struct sock_fprog program = {4, rules};
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0) execvp(words[1], words + 1);
  return 2;
}
END
cat >server.c <<'END'
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <linux/tcp.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
static void close_until_none_is_left(void) {
  for (int found = 1; found;) {
    DIR *folder = opendir("/proc/self/fd");
    found = 0;
    for (struct dirent *entry; (entry = readdir(folder));) {
      int number = atoi(entry->d_name);
      if (number > 2 && number != dirfd(folder)) close(number), found = 1;
    }
    closedir(folder);
  }
}
int main(int count, char **words) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (void *)&address, size) || listen(listener, 1) || getsockname(listener, (void *)&address, &size) ||
      connect(client, (void *)&address, size))
    return 2;
  int server = accept(listener, 0, 0);
  char byte = 0;
  for (int round = 0; round < 3000; round++) {
    struct tcp_info before, after;
    getsockopt(client, IPPROTO_TCP, TCP_INFO, &before, &(socklen_t){sizeof before});
    write(client, &byte, 1), read(server, &byte, 1), write(server, &byte, 1), read(client, &byte, 1), usleep(100);
    getsockopt(client, IPPROTO_TCP, TCP_INFO, &after, &(socklen_t){sizeof after});
    if (getenv("LD_PRELOAD") && round >= 2970 && after.tcpi_data_segs_in != before.tcpi_data_segs_in) usleep(100000);
  }
  if (!strcmp(words[1], "spawn")) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addclosefrom_np(&actions, 3);
    pid_t child;
    posix_spawnp(&child, "echo", &actions, 0, (char *[]){"echo", "-n", "closed, and ran the helper", 0}, environ);
    return wait(0) < 0;
  }
  !strcmp(words[1], "loop") ? close_until_none_is_left() : closefrom(3);
  execlp("echo", "echo", "-n", "closed, and ran the helper", NULL);
}
END
gcc -w -DCONTROL=$control filter.c -o filter && gcc -w server.c -o server || exit 2
result=0
run() { timeout --foreground -s KILL 8 "$nw" lab exec --plain vm0 -- "$@" 2>&1; }
for way in self spawn loop; do
  [ $way = loop ] && [ $control = 1 ] && continue
  # Like a container, it has one filter and its own process ids.
  inside=(env NEARWIRE_SECCOMP_TRIAL=yes unshare --pid --fork --mount-proc --kill-child ./filter sh -c '"$@"; :' sh)
  [ $way = loop ] && inside=()
  expected=$(run "${inside[@]}" ./server $way)
  came=$(run "${inside[@]}" "$nw" run -- ./server $way)
  [[ $expected == closed* ]] || exit 2
  [[ $came == closed* ]] || result=11 came="still closing after 8 s"
  printf '%s\n  expected (plain TCP): %s\n  under Nearwire:       %s\n' $way "$expected" "$came"
done
exit $result
