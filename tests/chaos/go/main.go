// The stream program with Go's own sockets and poller, and a goroutine for each connection.
package main

// #include <linux/tcp.h>
// #include "bridge.h"
import "C"

import (
	"encoding/binary"
	"errors"
	"io"
	"log"
	"net"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

var (
	program   C.struct_chaos_program
	windingUp atomic.Int32
)

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func sockaddr(address, port C.uint32_t) *syscall.SockaddrInet4 {
	result := &syscall.SockaddrInet4{Port: int(port)}
	binary.BigEndian.PutUint32(result.Addr[:], uint32(address))
	return result
}

func tcpAddr(endpoint C.struct_chaos_endpoint) *net.TCPAddr {
	return &net.TCPAddr{IP: sockaddr(endpoint.address, 0).Addr[:], Port: int(endpoint.port)}
}

func errno(err error) C.long {
	var number syscall.Errno
	if !errors.As(err, &number) {
		must(err)
	}
	return C.long(number)
}

// control calls use with the connection's descriptor.
func control(conn *net.TCPConn, use func(socket uintptr)) {
	raw, err := conn.SyscallConn()
	must(err)
	must(raw.Control(use))
}

func kernelReceived(conn *net.TCPConn) C.uint64_t {
	var info C.struct_tcp_info
	size := uint32(unsafe.Sizeof(info))
	control(conn, func(socket uintptr) {
		const kernelsTCPInfo = 0x4e57 // Only Nearwire knows it. See protocol/wire/own_options.hpp.
		for _, name := range []uintptr{syscall.TCP_INFO, kernelsTCPInfo} {
			syscall.Syscall6(syscall.SYS_GETSOCKOPT, socket, syscall.IPPROTO_TCP, name,
				uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		}
	})
	return C.uint64_t(info.tcpi_bytes_received)
}

func converse(conversation unsafe.Pointer, conn *net.TCPConn) {
	must(conn.SetKeepAlive(program.default_sockets == 0))
	control(conn, func(socket uintptr) {
		for option, value := range map[int]int{syscall.TCP_KEEPIDLE: 4, syscall.TCP_KEEPINTVL: 2, syscall.TCP_KEEPCNT: 100} {
			must(syscall.SetsockoptInt(int(socket), syscall.IPPROTO_TCP, option, value))
		}
	})
	buffer := make([]byte, program.largest_call)
	start := unsafe.Pointer(&buffer[0])
	for {
		var amount C.long
		switch C.chaos_next(conversation, C.int(windingUp.Load()), start, &amount) {
		case C.CHAOS_REST:
			time.Sleep(time.Duration(amount))
		case C.CHAOS_SHUT_DOWN:
			conn.CloseWrite() // fails only after a reset, which the next read reports
		case C.CHAOS_WRITE:
			count, err := conn.Write(buffer[:amount])
			C.chaos_wrote(conversation, C.long(count))
			if err != nil {
				C.chaos_wrote(conversation, -errno(err))
			}
		case C.CHAOS_READ:
			count, err := conn.Read(buffer[:amount])
			if err != nil && err != io.EOF {
				count = int(-errno(err))
			}
			C.chaos_read(conversation, C.long(count), start)
		case C.CHAOS_CLOSE:
			C.chaos_close(conversation, kernelReceived(conn))
			must(conn.Close())
			return
		}
	}
}

// freePort returns a port that nothing is using, as the record needs the port before the connect.
func freePort() int {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	must(err)
	defer syscall.Close(socket)
	must(syscall.Bind(socket, sockaddr(program.listener.address, 0)))
	name, err := syscall.Getsockname(socket)
	must(err)
	return name.(*syscall.SockaddrInet4).Port
}

func keepCalling() {
	for ; windingUp.Load() == 0; time.Sleep(time.Duration(program.redial_delay)) {
		local := tcpAddr(program.listener)
		local.Port = freePort()
		var remote C.struct_chaos_endpoint
		conversation := C.chaos_call(C.uint32_t(local.Port), &remote)
		dialer := net.Dialer{LocalAddr: local, Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(socket uintptr) {
				must(syscall.SetsockoptInt(int(socket), syscall.IPPROTO_TCP, syscall.TCP_SYNCNT, 1))
			})
		}}
		conn, err := dialer.Dial("tcp4", tcpAddr(remote).String())
		C.chaos_connected(conversation, C.int(errno(err)))
		if err != nil {
			C.chaos_close(conversation, 0)
			continue
		}
		converse(conversation, conn.(*net.TCPConn))
	}
}

func main() {
	terminated := make(chan os.Signal, 1)
	signal.Notify(terminated, syscall.SIGTERM)
	go func() {
		<-terminated
		windingUp.Store(1)
	}()

	var arguments []*C.char
	for _, word := range os.Args {
		arguments = append(arguments, C.CString(word))
	}
	program = C.chaos_start(C.int(len(arguments)), &arguments[0])
	listener, err := net.ListenTCP("tcp4", tcpAddr(program.listener))
	must(err)
	for call := 0; call < int(program.calls); call++ {
		go keepCalling()
	}
	for {
		conn, err := listener.AcceptTCP()
		must(err)
		remote := conn.RemoteAddr().(*net.TCPAddr)
		address := C.uint32_t(binary.BigEndian.Uint32(remote.IP.To4()))
		go converse(C.chaos_answer(C.struct_chaos_endpoint{address: address, port: C.uint32_t(remote.Port)}), conn)
	}
}
