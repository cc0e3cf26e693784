// The echo protocols that Go's own library is enough for.

package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/rpc"
)

// A call sends a request and returns the reply, which is valid until the next call.
type call func(request []byte) ([]byte, error)

type protocol struct {
	serve func(net.Listener) error
	dial  func(address string) call
}

var protocols = map[string]protocol{
	"frames": {serveFrames, dialFrames},
	"rpc":    {serveRPC, dialRPC},
	"http":   {serveHTTP, dialHTTP},
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// A frame is a 32-bit length and that many bytes. The result holds both.
func readFrame(reader *bufio.Reader, frame []byte) ([]byte, error) {
	const largest = 64 << 20
	header, err := reader.Peek(4)
	if err != nil {
		return nil, err
	}
	size := 4 + int(binary.BigEndian.Uint32(header))
	if size > largest {
		return nil, errors.New("a frame is larger than 64 MiB")
	}
	if cap(frame) < size {
		frame = make([]byte, size)
	}
	_, err = io.ReadFull(reader, frame[:size])
	return frame[:size], err
}

func serveFrames(listener net.Listener) error {
	for {
		go func(connection net.Conn) {
			defer connection.Close()
			reader := bufio.NewReader(connection)
			for frame, err := readFrame(reader, nil); err == nil; frame, err = readFrame(reader, frame) {
				if _, err := connection.Write(frame); err != nil {
					return
				}
			}
		}(must(listener.Accept()))
	}
}

func dialFrames(address string) call {
	connection := must(net.Dial("tcp", address))
	reader := bufio.NewReader(connection)
	var frame []byte
	return func(request []byte) (reply []byte, err error) {
		frame = append(binary.BigEndian.AppendUint32(frame[:0], uint32(len(request))), request...)
		if _, err = connection.Write(frame); err != nil {
			return nil, err
		}
		if frame, err = readFrame(reader, frame); err != nil {
			return nil, err
		}
		return frame[4:], nil
	}
}

// Echo is the net/rpc service.
type Echo struct{}

// Echo replies with the request.
func (Echo) Echo(request []byte, reply *[]byte) error {
	*reply = request
	return nil
}

func serveRPC(listener net.Listener) error {
	if err := rpc.Register(Echo{}); err != nil {
		return err
	}
	rpc.Accept(listener)
	return errors.New("cannot accept")
}

func dialRPC(address string) call {
	client := must(rpc.Dial("tcp", address))
	var reply []byte
	return func(request []byte) ([]byte, error) {
		err := client.Call("Echo.Echo", request, &reply)
		return reply, err
	}
}

func serveHTTP(listener net.Listener) error {
	return http.Serve(listener, http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil {
			reply.Write(body)
		}
	}))
}

func dialHTTP(address string) call {
	client := http.Client{Transport: &http.Transport{}}
	var body bytes.Buffer
	return func(request []byte) ([]byte, error) {
		reply, err := client.Post("http://"+address, "application/octet-stream", bytes.NewReader(request))
		if err != nil {
			return nil, err
		}
		defer reply.Body.Close()
		body.Reset()
		_, err = body.ReadFrom(reply.Body)
		return body.Bytes(), err
	}
}
