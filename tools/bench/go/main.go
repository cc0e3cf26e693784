// The Go programs of the benchmarks, which know nothing of Nearwire. The client takes Larkspur's control lines on
// its standard input, and prints reports in Larkspur's form.
package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/bits"
	"math/rand"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A caller has one connection, and one request in flight at most.
type caller struct {
	ask       call
	random    *rand.Rand
	pool      []byte // requests are parts of this
	lock      sync.Mutex
	latencies map[int64]int64 // how many requests took about so many nanoseconds, since the last report
}

// request makes one checked call, and counts the time since it was due.
func (c *caller) request(due time.Time) {
	size := len(c.pool) / 2
	request := c.pool[c.random.Intn(size):][:size]
	if !bytes.Equal(must(c.ask(request)), request) {
		log.Fatal("wrong reply")
	}
	latency := int64(time.Since(due))
	dropped := bits.Len64(uint64(latency >> 7))
	c.lock.Lock()
	c.latencies[latency>>dropped<<dropped]++
	c.lock.Unlock()
}

// A load runs until it is stopped. Then it finishes the requests that it has begun.
type load struct {
	stopped atomic.Bool
	running sync.WaitGroup
}

func (l *load) start(work func()) {
	l.running.Add(1)
	go func() {
		defer l.running.Done()
		work()
	}()
}

func (l *load) closedLoop(callers []*caller) {
	for _, each := range callers {
		each := each
		l.start(func() {
			for !l.stopped.Load() {
				each.request(time.Now())
			}
		})
	}
}

// openLoop makes requests due at Poisson times. One that finds every caller busy waits, and the wait counts.
func (l *load) openLoop(callers []*caller, rate float64, ramp time.Duration) {
	dues := make(chan time.Time)
	for _, each := range callers {
		each := each
		l.start(func() {
			for due := range dues {
				each.request(due)
			}
		})
	}
	l.start(func() {
		defer close(dues)
		start := time.Now()
		for due := start; !l.stopped.Load(); {
			share := 1.0
			if since := due.Sub(start); since < ramp {
				share = 0.1 + 0.9*float64(since)/float64(ramp)
			}
			due = due.Add(time.Duration(rand.ExpFloat64() / (share * rate) * float64(time.Second)))
			time.Sleep(time.Until(due))
			dues <- due
		}
	})
}

func report(callers []*caller, size int) {
	sum := map[int64]int64{}
	for _, each := range callers {
		each.lock.Lock()
		for latency, count := range each.latencies {
			sum[latency] += count
			delete(each.latencies, latency)
		}
		each.lock.Unlock()
	}
	pairs, requests := [][2]int64{}, int64(0)
	for latency, count := range sum {
		pairs, requests = append(pairs, [2]int64{latency, count}), requests+count
	}
	fields := map[string]any{"version": 1, "requests": requests, "bytes": requests * 2 * int64(size), "latency_ns": pairs}
	fmt.Println(string(must(json.Marshal(fields))))
}

func obey(callers []*caller, size int) {
	current := &load{}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var command string
		var amount, ramp float64
		fmt.Sscan(lines.Text(), &command, &amount, &ramp)
		if command == "report" {
			report(callers, size)
			continue
		}
		current.stopped.Store(true)
		current.running.Wait()
		current = &load{}
		switch {
		case command == "rate" && amount > 0:
			current.openLoop(callers, amount, time.Duration(ramp*float64(time.Second)))
		case command == "concurrency" && amount >= 0 && int(amount) <= len(callers):
			current.closedLoop(callers[:int(amount)])
		default:
			log.Fatalf("bad command %q", lines.Text())
		}
	}
}

// The servers that are no protocol's echo, by name. Each is given the words after the flags.
var services = map[string]func(listener net.Listener, words []string) error{}

func main() {
	name := flag.String("protocol", "frames", "frames, rpc, http, or one that another file adds")
	address := flag.String("address", "", "the server's HOST:PORT")
	serve := flag.Bool("serve", false, "be the server")
	size := flag.Int("size", 1024, "bytes in a request, and in its reply")
	connections := flag.Int("connections", 64, "each has one request in flight at most")
	seed := flag.Int64("seed", 1, "of the requests' bytes and times")
	flag.Parse()
	if service, known := services[*name]; known {
		log.Fatal(service(must(net.Listen("tcp4", *address)), flag.Args()))
	}
	chosen, known := protocols[*name]
	if !known || *size < 1 || *connections < 1 {
		log.Fatal("--protocol must be a known one, and --size and --connections at least 1")
	}
	if *serve {
		log.Fatal(chosen.serve(must(net.Listen("tcp4", *address))))
	}

	rand.Seed(*seed)
	callers := make([]*caller, *connections)
	for index := range callers {
		random, pool := rand.New(rand.NewSource(*seed+int64(index))), make([]byte, 2**size)
		random.Read(pool)
		callers[index] = &caller{ask: chosen.dial(*address), random: random, pool: pool, latencies: map[int64]int64{}}
	}
	fmt.Println(`{"ready":true}`)
	obey(callers, *size)
}
