#!/bin/bash
# Status: fixed
# Ringless: The flags must survive on either path.
#
# A Rust program that writes through rustix sends only the first 512 bytes of each message, reports success,
# and closes cleanly: a silent gap in the stream. It happens on TCP as on rings, and for files too. The
# kernel's `syscall` keeps the arithmetic flags, and rustix tells the compiler so (`preserves_flags`). rustc
# then emits `cmp; cmov; syscall; jbe`. A redirected call returns with other flags, so the branch goes the
# wrong way. Whether a compiler keeps flags alive over a call depends on its version, so a second,
# compiler-independent sender makes the same loop in assembly.
#
# `control` makes the same writes through libc's write().
set -u
nw=${NEARWIRE:?the path of the nearwire command}
export NEARWIRE_LAB=${NEARWIRE_LAB:-flags}
mode=${1:-raw}
ulimit -c 0
work=$(mktemp -d) && chmod 755 "$work" && cd "$work" || exit 2
"$nw" lab up --hosts 1 --vms 2 >/dev/null || { rm -rf "$work"; exit 2; }
trap '"$nw" lab down; cd /; rm -rf "$work"' EXIT
peer=$("$nw" lab addr vm0)

mkdir src .cargo
printf '[source.crates-io]\nreplace-with="debian"\n[source.debian]\ndirectory="/usr/share/cargo/registry"\n' >.cargo/config.toml
features='"std"'
[ "$mode" = control ] && features='"std","use-libc"'
printf '[package]\nname="sender"\nversion="0.1.0"\nedition="2021"\n[dependencies]\nrustix={version="*",features=[%s]}\n' "$features" >Cargo.toml
cat >src/main.rs <<'END'
use std::io::Read;
use std::net::TcpStream;
use std::os::unix::io::{AsRawFd};

#[inline(never)]
fn send_in_pieces(socket: rustix::fd::BorrowedFd, mut data: &[u8]) {
    loop {
        let size = data.len().min(512);
        let _ = rustix::io::write(socket, &data[..size]);
        if data.len() <= 512 { break }
        data = &data[512..];
    }
}

fn main() {
    let mut message = vec![];
    std::io::stdin().read_to_end(&mut message).unwrap();
    let stream = TcpStream::connect(std::env::args().nth(1).unwrap()).unwrap();
    let socket = unsafe { rustix::fd::BorrowedFd::borrow_raw(stream.as_raw_fd()) };
    for _ in 0..200 { send_in_pieces(socket, &message) }
}
END
CARGO_HOME=$work/cargo cargo build --offline --release --quiet 2>build.log || { cat build.log; exit 2; }

cat >sender.c <<'END'
#include <arpa/inet.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
// Writes one piece, and says whether it was the last.
static int piece(long s, const char *data, long left) {
  long size = left < 512 ? left : 512, result = 1;
  char last = left <= 512;
  if (CONTROL) return write(s, data, size), last;
  asm volatile("cmp $512, %[left]; mov $1, %%eax; syscall; setbe %[last]"
               : "+a"(result), [last] "=r"(last) : "D"(s), "S"(data), "d"(size), [left] "r"(left) : "rcx", "r11", "memory");
  return last;
}
int main(int count, char **arguments) {
  static char message[4096];
  long size = read(0, message, sizeof message);
  char *colon = strchr(arguments[1], ':');
  *colon = 0;
  struct sockaddr_in to = {AF_INET, htons(atoi(colon + 1)), {inet_addr(arguments[1])}};
  int s = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(s, (void *)&to, sizeof to)) return 2;
  for (int i = 0; i < 200; ++i)
    for (long at = 0; at < size && !piece(s, message + at, size - at); at += 512) {}
}
END
gcc -O1 -DCONTROL=$([ "$mode" = control ] && echo 1 || echo 0) sender.c -o assembly || exit 2
head -c 2000 /dev/urandom >message

cat >receiver.py <<'END'
import socket, sys
listener = socket.create_server(("", 7000)); listener.settimeout(20)
open("up", "w").close()
s = listener.accept()[0]; s.settimeout(20)
got = b""
while data := s.recv(65536): got += data
print(len(got), "bytes,", "right," if got == open("message", "rb").read() * 200 else "WRONG,", "then a clean EOF")
END
try() { # the sender, then lab exec's option
  rm -f up
  "$nw" lab exec $2 vm0 -- python3 receiver.py >got 2>&1 &
  for _ in $(seq 100); do [ -e up ] && break; sleep 0.1; done
  timeout 20 "$nw" lab exec $2 vm1 -- "$1" "$peer:7000" <message
  local status=$?
  wait $!
  echo "$(cat got); the sender exits with $status"
}
result=0
for sender in target/release/sender ./assembly; do
  expected=$(try $sender --plain)
  came=$(try $sender "")
  printf '%s\n  expected (plain TCP): %s\n  under Nearwire:       %s\n' $sender "$expected" "$came"
  [[ $expected == "400000 bytes, right"* ]] || exit 2
  [ "$came" = "$expected" ] || result=11
done
exit $result
