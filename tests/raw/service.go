// An HTTP service and its load, both under constant garbage collection and CPU profiling.
//
//	service serve ADDRESS
//	service load ADDRESS GOROUTINES CONNECTIONS    runs until its input ends; any error is fatal
//	service facts [ARGUMENT...]                    prints what the process knows of itself
//	service spawn COMMAND...                       runs a child, and exits as it did
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const workers = 10000

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func disturb() {
	for {
		check(pprof.StartCPUProfile(io.Discard))
		for round := 0; round < 4; round++ {
			time.Sleep(500 * time.Millisecond)
			runtime.GC()
		}
		pprof.StopCPUProfile()
		check(pprof.Lookup("goroutine").WriteTo(io.Discard, 0))
	}
}

func pattern(seed uint64, size int) []byte {
	bytes := make([]byte, 0, size+8)
	for len(bytes) < size {
		seed = seed*6364136223846793005 + 1442695040888963407
		bytes = binary.LittleEndian.AppendUint64(bytes, seed)
	}
	return bytes[:size]
}

func serve(address string) {
	jobs := make(chan func())
	for worker := 0; worker < workers; worker++ {
		go func() {
			for job := range jobs {
				job()
			}
		}()
	}
	check(http.ListenAndServe(address, http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		seed := must(strconv.ParseUint(request.URL.Query().Get("seed"), 10, 64))
		body := must(io.ReadAll(request.Body))
		if !bytes.Equal(body, pattern(seed, len(body))) {
			log.Fatal("wrong request")
		}
		answer := make(chan []byte)
		jobs <- func() { answer <- pattern(^seed, 2*len(body)) }
		must(reply.Write(<-answer))
	})))
}

func ask(client *http.Client, address string) {
	seed, size := rand.Uint64(), rand.Intn(4<<10)
	if rand.Intn(100) == 0 {
		size = rand.Intn(256 << 10)
	}
	// Hiding the reader's type stops net/http from retrying, which would hide a broken connection.
	body := io.MultiReader(bytes.NewReader(pattern(seed, size)))
	reply := must(client.Post(fmt.Sprintf("http://%s/?seed=%d", address, seed), "application/octet-stream", body))
	defer reply.Body.Close()
	if !bytes.Equal(must(io.ReadAll(reply.Body)), pattern(^seed, 2*size)) {
		log.Fatal("wrong reply")
	}
}

func load(address string, goroutines, connections int) {
	client := &http.Client{Transport: &http.Transport{MaxConnsPerHost: connections, MaxIdleConnsPerHost: connections}}
	var stopping atomic.Bool
	var answered atomic.Int64
	var started, running sync.WaitGroup
	started.Add(goroutines)
	running.Add(goroutines)
	for goroutine := 0; goroutine < goroutines; goroutine++ {
		go func() {
			defer running.Done()
			ask(client, address)
			for started.Done(); !stopping.Load(); answered.Add(1) {
				ask(client, address)
			}
		}()
	}
	started.Wait()
	fmt.Println("started")
	must(io.Copy(io.Discard, os.Stdin))
	stopping.Store(true)
	running.Wait()
	fmt.Println("verified", answered.Load())
}

// What a profiler finds: the size of each mapping of the program's code, and whether any code lies before it.
// A position-independent program may be anywhere.
func codeMappings(program string) (sizes []uint64, preceded bool) {
	var others bool
	for _, line := range strings.Split(string(must(os.ReadFile("/proc/self/maps"))), "\n") {
		var start, end uint64
		if _, err := fmt.Sscanf(line, "%x-%x r-xp", &start, &end); err != nil {
			continue
		}
		if !strings.HasSuffix(line, program) {
			others = true
			continue
		}
		sizes, preceded = append(sizes, end-start), others && start < 1<<32
	}
	return sizes, preceded
}

func facts() {
	fmt.Printf("%q\n%q\n", os.Args, os.Environ())
	fmt.Println(must(os.Executable()))
	fmt.Println(os.SameFile(must(os.Stat("/proc/self/exe")), must(os.Stat(os.Args[0]))))
	fmt.Printf("%q\n%q\n", must(os.ReadFile("/proc/self/comm")), must(os.ReadFile("/proc/self/cmdline")))
	fmt.Println(len(must(os.ReadDir("/proc/self/fd"))))
	fmt.Println(codeMappings(must(os.Executable())))
	fmt.Printf("%s", must(exec.Command("/proc/self/exe", "spawn", "echo", "again").Output()))
}

func main() {
	switch arguments := os.Args[2:]; os.Args[1] {
	case "serve":
		go disturb()
		serve(arguments[0])
	case "load":
		go disturb()
		load(arguments[0], must(strconv.Atoi(arguments[1])), must(strconv.Atoi(arguments[2])))
	case "facts":
		facts()
	case "spawn":
		child := exec.Command(arguments[0], arguments[1:]...)
		child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
		check(child.Run())
	default:
		log.Fatal("unknown command ", os.Args[1])
	}
}
