#!/bin/bash
#
# A graceful reload of uWSGI (SIGHUP) cuts off 3 MB responses on kept-alive connections under Nearwire, and
# none on plain TCP. The client sees the cut, since the body is shorter than its Content-Length. uWSGI gives
# up a response if a signal interrupts its poll() for room. TCP takes these responses with hardly a wait;
# Nearwire holds the writer back, so the signal often finds it in poll().
#
# `control` sends no SIGHUP.
# shellcheck source=lab.sh
. "$(dirname "$0")/lab.sh"

head -c 3000000 /dev/urandom >body
cat >app.py <<'END'
def application(request, start):
    start("200 OK", [("Content-Length", "3000000")])
    return request["wsgi.file_wrapper"](open("body", "rb"))
END
cat >client.go <<'END'
package main

import ("bytes"; "fmt"; "io"; "net/http"; "os"; "sync"; "sync/atomic"; "time")

func main() {
	want, _ := os.ReadFile("body")
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 10}, Timeout: 10 * time.Second}
	var all sync.WaitGroup
	var whole, cut int64
	end := time.Now().Add(15 * time.Second)
	for i := 0; i < 6; i++ {
		all.Add(1)
		go func() {
			defer all.Done()
			for time.Now().Before(end) {
				response, err := client.Get(os.Args[1])
				if err != nil { time.Sleep(20 * time.Millisecond); continue }
				got, _ := io.ReadAll(response.Body)
				response.Body.Close()
				if bytes.Equal(got, want) { atomic.AddInt64(&whole, 1) } else { atomic.AddInt64(&cut, 1) }
			}
		}()
	}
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
  "$nw" lab exec $2 vm1 -- ./client "http://$("$nw" lab addr vm0):$1/" >answer &
  local client=$!
  for _ in $(seq 17); do sleep 0.8; [ $control = 1 ] || kill -HUP $server; done
  wait $client
  kill -INT $server; wait $server
  echo "$(cat answer); $(grep -c 'poll(): Interrupted' log) interrupted polls in the log"
}
expected=$(try 7000 --plain) came=$(try 7001 "")
printf 'expected (plain TCP): %s\nunder Nearwire:       %s\n' "$expected" "$came"
[[ $expected == "0 responses cut off, "[1-9]* ]] || exit 2
[[ $came == "0 responses cut off, "[1-9]* ]] || result=1
exit $result
