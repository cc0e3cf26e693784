#!/bin/bash
# Status: fixed
# Needs: quiet
#
# A graceful reload of uWSGI (SIGHUP) cuts off 3 MB responses on kept-alive connections under Nearwire, and
# none on plain TCP. The client sees the cut, since the body is shorter than its Content-Length. uWSGI gives
# up a response if a signal interrupts its poll() for room. TCP takes these responses with hardly a wait;
# Nearwire holds the writer back, so the signal often finds it in poll().
#
# TCP makes the writer wait too while a new connection's buffers grow. So the client sends each of eight signals once
# all its connections have had twelve responses. With BY_THE_CLOCK=1, one comes every 0.8 s for 15 s.
#
# `control` sends no SIGHUP.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

: "${BY_THE_CLOCK:=0}"
head -c 3000000 /dev/urandom >body
cat >app.py <<'END'
def application(request, start):
    start("200 OK", [("Content-Length", "3000000")])
    return request["wsgi.file_wrapper"](open("body", "rb"))
END
cat >client.go <<'END'
package main

import ("bytes"; "fmt"; "io"; "net/http"; "net/http/httptrace"; "os"; "strconv"; "sync"; "sync/atomic"; "syscall"; "time")

func main() {
	want, _ := os.ReadFile("body")
	var all sync.WaitGroup
	var whole, cut int64
	var over atomic.Bool
	var grown [6]chan bool
	for i := range grown {
		hasGrown, responses := make(chan bool, 1000), 0
		grown[i] = hasGrown
		client := &http.Client{Transport: &http.Transport{}, Timeout: 10 * time.Second}
		request, _ := http.NewRequest("GET", os.Args[1], nil)
		trace := httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { if !got.Reused { responses = 0 } }}
		all.Add(1)
		go func() {
			defer all.Done()
			for !over.Load() {
				response, err := client.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), &trace)))
				if err != nil { time.Sleep(20 * time.Millisecond); continue }
				got, _ := io.ReadAll(response.Body)
				response.Body.Close()
				if bytes.Equal(got, want) { atomic.AddInt64(&whole, 1) } else { atomic.AddInt64(&cut, 1) }
				if responses++; responses == 12 { hasGrown <- true }
			}
		}()
	}
	if server, _ := strconv.Atoi(os.Args[2]); server == 0 {
		time.Sleep(15 * time.Second)
	} else {
		for reloads := 0; reloads <= 8; reloads++ {
			for _, hasGrown := range grown { <-hasGrown }
			if reloads < 8 { syscall.Kill(server, syscall.SIGHUP) }
		}
	}
	over.Store(true)
	all.Wait()
	fmt.Println(cut, "responses cut off,", whole, "whole")
}
END
GOCACHE=$work/cache go build -o client client.go || exit 2
try() { # the port, then lab exec's option
  "$nw" lab exec $2 vm0 -- uwsgi-core --plugin python3 --master --http11-socket :$1 --wsgi-file app.py --processes 3 \
    --threads 3 --disable-logging --tcp-nodelay --worker-reload-mercy 1 >log 2>&1 &
  local server=$!
  sleep 2
  "$nw" lab exec $2 vm1 -- ./client "http://$("$nw" lab addr vm0):$1/" $((control || BY_THE_CLOCK ? 0 : server)) >answer &
  local client=$!
  for _ in $(seq $((BY_THE_CLOCK * 17))); do sleep 0.8; [ $control = 1 ] || kill -HUP $server; done
  wait $client
  kill -INT $server; wait $server
  echo "$(cat answer); $(grep -c 'poll(): Interrupted' log) interrupted polls in the log"
}
expected=$(try 7000 --plain) came=$(try 7001 "")
printf 'expected (plain TCP): %s\nunder Nearwire:       %s\n' "$expected" "$came"
[[ $expected == "0 responses cut off, "[1-9]* ]] || exit 2
[[ $came == "0 responses cut off, "[1-9]* ]] || result=11
exit $result
