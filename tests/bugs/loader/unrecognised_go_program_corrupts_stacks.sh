#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A Go server with cgo (the default for package net) dies within seconds with a wild jump or "unexpected
# return pc", if its file is unreadable to its user (mode 711) or has no section table (llvm-objcopy
# --strip-sections). The manual says that an unreadable or packed Go program runs unharmed on TCP. Its
# memory is overwritten instead.
#
# `control` runs the same builds readable and with their sections.
set -u
nw=${NEARWIRE:?the path of the nearwire command}
export NEARWIRE_LAB=${NEARWIRE_LAB:-gostack}
mode=${1:-trigger}
ulimit -c 0
objcopy=$(command -v llvm-objcopy llvm-objcopy-14 | head -1)
[ -n "$objcopy" ] || exit 2
work=$(mktemp -d) && chmod 755 "$work" && cd "$work" || exit 2
"$nw" lab up --hosts 1 --vms 2 >/dev/null || { rm -rf "$work"; exit 2; }
trap '"$nw" lab down; cd /; rm -rf "$work"' EXIT
peer=$("$nw" lab addr vm0)

cat >main.go <<'END'
package main

import ("bytes"; "fmt"; "io"; "math/rand"; "net"; "os"; "sync")

var build string // differs each time, so that no saved list of sites describes this program

func check(err error) { if err != nil { fmt.Println(err); os.Exit(1) } }

func main() {
	if os.Args[1] == "serve" {
		listener, err := net.Listen("tcp", os.Args[2])
		check(err)
		fmt.Println("up", build)
		for {
			c, err := listener.Accept()
			check(err)
			go func() {
				defer c.Close()
				b := make([]byte, 4096)
				for {
					n, err := c.Read(b)
					if err != nil { return }
					c.Write(b[:n])
				}
			}()
		}
	}
	var all sync.WaitGroup
	for i := 0; i < 50; i++ {
		all.Add(1)
		go func(r *rand.Rand) {
			defer all.Done()
			for k := 0; k < 10; k++ {
				c, err := net.Dial("tcp", os.Args[2])
				check(err)
				out, in := make([]byte, 500), make([]byte, 500)
				for j := 0; j < 200; j++ {
					r.Read(out)
					c.Write(out)
					_, err := io.ReadFull(c, in)
					check(err)
					if !bytes.Equal(out, in) { check(fmt.Errorf("wrong bytes")) }
				}
				c.Close()
			}
		}(rand.New(rand.NewSource(int64(i))))
	}
	all.Wait()
	fmt.Println("100000 right answers")
}
END
for name in client unreadable sectionless; do
  CGO_ENABLED=1 GOCACHE=$work/cache go build -ldflags="-X main.build=$name$RANDOM$$" -o $name main.go || exit 2
  chmod 755 $name
done
if [ "$mode" != control ]; then
  chmod 711 unreadable
  "$objcopy" --strip-sections sectionless || exit 2
fi

port=7000
try() { # the server, then lab exec's option
  : >log
  "$nw" lab exec $2 vm0 -- setpriv --reuid 65534 --regid 65534 --clear-groups sh -c "exec ./$1 serve :$port" >log 2>&1 &
  local server=$!
  for _ in $(seq 100); do [ -s log ] && break; sleep 0.1; done
  local answer
  answer=$(timeout 20 "$nw" lab exec $2 vm1 -- ./client ask "$peer:$port" 2>&1 | head -1)
  kill $server 2>/dev/null
  wait $server
  echo "$answer; the server said: $(sed -n 2p log | grep . || echo nothing)"
}
result=0
for server in unreadable sectionless; do
  expected=$(port=$((port + 1)); try $server --plain)
  came=$(port=$((port + 2)); try $server "")
  port=$((port + 2))
  printf '%s\n  expected (plain TCP): %s\n  under Nearwire:       %s\n' $server "$expected" "$came"
  [[ $expected == "100000 right answers"* ]] || exit 2
  [ "$came" = "$expected" ] || result=11
done
exit $result
