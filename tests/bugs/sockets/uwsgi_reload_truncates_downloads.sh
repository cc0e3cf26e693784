#!/bin/bash
# Status: fixed
# Needs: quiet
#
# A graceful reload of uWSGI (SIGHUP) cuts off 3 MB responses on kept-alive connections under Nearwire, and
# none on plain TCP. The client sees the cut, since the body is shorter than its Content-Length. uWSGI gives
# up a response if a signal interrupts its poll() for room. TCP takes these responses with hardly a wait;
# Nearwire holds the writer back, so the signal often finds it in poll().
#
# TCP makes the writer wait too while a new connection's buffers grow. So each of eight connections first takes twelve
# responses. It then leaves one unread, and sends the signal, which finds uWSGI waiting unless its socket took the whole.
# With BY_THE_CLOCK=1, six connections read all the time from a threaded server, and a signal comes every 0.8 s for 15 s.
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
cat >in_step.py <<'END'
import http.client, os, signal, sys, time
want, answers = open("body", "rb").read(), []
def is_whole(response):
    try:
        return response.read() == want
    except (http.client.IncompleteRead, ConnectionError):
        return False
for _ in range(8):
    connection = http.client.HTTPConnection(sys.argv[1], timeout=60)
    for is_last in [False] * 12 + [True]:
        connection.request("GET", "/")
        response = connection.getresponse()
        if is_last and int(sys.argv[2]):
            time.sleep(0.3)
            loads = open("log").read().count("spawned uWSGI worker 1 ")
            os.kill(int(sys.argv[2]), signal.SIGHUP)
            while open("log").read().count("spawned uWSGI worker 1 ") == loads:
                time.sleep(0.05)
        answers.append(is_whole(response))
    connection.close()
print(answers.count(False), "responses cut off,", answers.count(True), "whole")
END
cat >all_the_time.go <<'END'
package main

import ("bytes"; "fmt"; "io"; "net/http"; "os"; "sync"; "sync/atomic"; "time")

func main() {
	want, _ := os.ReadFile("body")
	var all sync.WaitGroup
	var whole, cut int64
	end := time.Now().Add(15 * time.Second)
	for i := 0; i < 6; i++ {
		client := &http.Client{Transport: &http.Transport{}, Timeout: 10 * time.Second}
		all.Add(1)
		go func() {
			defer all.Done()
			for time.Now().Before(end) {
				response, err := client.Get("http://" + os.Args[1] + "/")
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
command=(/usr/bin/python3 in_step.py) threads=1
if ((BY_THE_CLOCK)); then
  GOCACHE=$work/cache go build -o client all_the_time.go || exit 2
  command=(./client) threads=3
fi
try() { # the port, then lab exec's option
  "$nw" lab exec $2 vm0 -- uwsgi-core --plugin python3 --master --http11-socket :$1 --wsgi-file app.py --processes 3 \
    --threads $threads --disable-logging --tcp-nodelay --worker-reload-mercy 1 >log 2>&1 &
  local server=$!
  until grep -qs 'spawned uWSGI worker 3 ' log; do kill -0 $server || exit 2; sleep 0.05; done
  "$nw" lab exec $2 vm1 -- "${command[@]}" "$("$nw" lab addr vm0):$1" $((control ? 0 : server)) >answer &
  local client=$!
  for _ in $(seq $((BY_THE_CLOCK * 17))); do sleep 0.8; [ $control = 1 ] || kill -HUP $server; done
  wait $client
  kill -INT $server; wait $server
  echo "$(cat answer); $(grep -c 'poll(): Interrupted' log) interrupted polls in the log"
  rm log
}
expected=$(try 7000 --plain) came=$(try 7001 "")
printf 'expected (plain TCP): %s\nunder Nearwire:       %s\n' "$expected" "$came"
[[ $expected == "0 responses cut off, "[1-9]* ]] || exit 2
[[ $came == "0 responses cut off, "[1-9]* ]] || result=11
exit $result
