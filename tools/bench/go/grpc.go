// Unary gRPC. All the callers of one server share a connection, as gRPC's clients do.

package main

import (
	"context"
	"net"
	"sync"

	"github.com/golang/protobuf/ptypes/wrappers"
	"google.golang.org/grpc"
)

func answerGRPC(listener net.Listener, answer answerer) error {
	handle := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		body := &wrappers.BytesValue{}
		if err := decode(body); err != nil {
			return nil, err
		}
		body.Value = answer(body.Value)
		return body, nil
	}
	server := grpc.NewServer()
	methods := []grpc.MethodDesc{{MethodName: "Echo", Handler: handle}}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Echo", Methods: methods}, nil)
	return server.Serve(listener)
}

func dialGRPC(address string) answerer {
	direct := func(_ context.Context, address string) (net.Conn, error) { return net.Dial("tcp", address) }
	connection := must(grpc.Dial(address, grpc.WithInsecure(), grpc.WithBlock(), grpc.WithContextDialer(direct)))
	return func(request []byte) []byte {
		reply := &wrappers.BytesValue{}
		must(0, connection.Invoke(context.Background(), "/Echo/Echo", &wrappers.BytesValue{Value: request}, reply))
		return reply.Value
	}
}

func init() {
	var dialled sync.Once
	var ask answerer
	protocols["grpc"] = protocol{
		func(listener net.Listener) error {
			return answerGRPC(listener, func(body []byte) []byte { return body })
		},
		func(address string) call {
			dialled.Do(func() { ask = dialGRPC(address) })
			return func(request []byte) ([]byte, error) { return ask(request), nil }
		}}
	// Front ends take HTTP.
	services["grpc-mesh"] = func(listener net.Listener, words []string) error {
		if words[0] == "1" {
			return answerPosts(listener, meshService(words, dialGRPC))
		}
		return answerGRPC(listener, meshService(words, dialGRPC))
	}
}
