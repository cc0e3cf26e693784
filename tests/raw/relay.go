// relay PORT: an echo server in which each byte passes through three goroutines. It obeys these lines:
//
//	burst   at the next byte, computes in two goroutines until each has seen the other run, and says so
//	sleep   at the next byte, sleeps in a goroutine, and says so afterwards
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
	"sync/atomic"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func burst() {
	var running atomic.Int32
	meet := func() {
		for running.Add(1); running.Load() < 2; {
		}
	}
	go meet()
	meet()
	fmt.Println("met")
}

func main() {
	peer := must(must(net.Listen("tcp4", ":"+os.Args[1])).Accept())
	orders, requests, replies := make(chan string, 1), make(chan []byte), make(chan []byte)
	go func() {
		// Opened anew, the pipe is polled, and so keeps no thread in a call.
		for lines := bufio.NewScanner(must(os.Open("/dev/stdin"))); lines.Scan(); {
			orders <- lines.Text()
		}
	}()
	go func() {
		for request := range requests {
			select {
			case order := <-orders:
				if order == "burst" {
					burst()
				} else {
					time.AfterFunc(20*time.Millisecond, func() { fmt.Println("slept") })
				}
			default:
			}
			replies <- request
		}
	}()
	go func() {
		for reply := range replies {
			must(peer.Write(reply))
		}
	}()
	for {
		request := make([]byte, 4096)
		requests <- request[:must(peer.Read(request))]
	}
}
