// fan serve ADDRESS, or fan ask ADDRESS KIND PERIOD: the handlers of go-that-fans-out.md. KIND is tenths of
// a millisecond of work, 255 for a spin, 254 for a read deadline that is moved from an hour to 2 ms,
// or 253 for a sleep of 1 ms in a system call. The asker prints the median latency and the p99, in microseconds.
package main

import (
	"fmt"
	"net"
	"os"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var sink atomic.Uint64

func handle(kind byte) {
	if kind == 255 {
		var ran atomic.Bool
		go ran.Store(true)
		for !ran.Load() {
		}
		return
	}
	if kind == 253 {
		syscall.Nanosleep(&syscall.Timespec{Nsec: 1_000_000}, nil)
		return
	}
	var parts sync.WaitGroup
	for part := 0; part < 8 && (kind > 0 || part == 0); part++ {
		parts.Add(1)
		go func() {
			value := uint64(1)
			for step := 0; step < int(kind)*8000; step++ {
				value = value*6364136223846793005 ^ value>>7 + 1
			}
			sink.Add(value)
			parts.Done()
		}()
	}
	parts.Wait()
}

func serve() {
	listener, _ := net.Listen("tcp4", os.Args[2])
	for {
		peer, _ := listener.Accept()
		go func() {
			for kind := []byte{0}; ; peer.Write(kind) {
				peer.SetReadDeadline(time.Now().Add(time.Hour))
				if _, failed := peer.Read(kind); failed != nil {
					os.Exit(0)
				}
				if kind[0] == 254 {
					peer.SetReadDeadline(time.Now().Add(2 * time.Millisecond))
					peer.Read(kind)
					continue
				}
				handle(kind[0])
			}
		}()
	}
}

// Every `period`-th request is of this kind, and the rest are quick.
func ask(kind, period int) {
	peer, failed := net.Dial("tcp4", os.Args[2])
	if failed != nil {
		panic(failed)
	}
	var times []int
	for count, began := 1, time.Now(); time.Since(began) < time.Second; count++ {
		request := []byte{0}
		if count%period == 0 {
			request[0] = byte(kind)
		}
		asked := time.Now()
		peer.Write(request)
		peer.Read(request)
		if count%period == 0 {
			times = append(times, int(time.Since(asked).Microseconds()))
		}
		syscall.Nanosleep(&syscall.Timespec{Nsec: 600_000}, nil)
	}
	sort.Ints(times)
	fmt.Printf("%7d %7d", times[len(times)/2], times[len(times)*99/100])
}

func main() {
	if os.Args[1] == "serve" {
		serve()
	}
	kind, _ := strconv.Atoi(os.Args[3])
	period, _ := strconv.Atoi(os.Args[4])
	ask(kind, period)
}
