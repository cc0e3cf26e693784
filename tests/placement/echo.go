// echo PORT: echoes one connection. For each line on its input it prints the cores that a child gets, but for
// "compute" the next request never ends.
package main

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
)

var computes atomic.Bool

func echo(peer net.Conn) {
	for request := []byte{0}; ; peer.Write(request) {
		if _, failed := peer.Read(request); failed != nil {
			return
		}
		for computes.Load() {
		}
	}
}

func main() {
	listener, _ := net.Listen("tcp4", ":"+os.Args[1])
	peer, _ := listener.Accept()
	go echo(peer)
	syscall.SetNonblock(0, true) // a thread in a blocking read would look like a turn that never ends
	for lines := bufio.NewScanner(os.NewFile(0, "input")); lines.Scan(); {
		if lines.Text() == "compute" {
			computes.Store(true)
			continue
		}
		child := exec.Command("nproc")
		child.Stdout = os.Stdout
		child.Run()
	}
}
