// Unary gRPC. All the callers share one connection, as gRPC's clients do.

package main

import (
	"context"
	"net"
	"sync"

	"github.com/golang/protobuf/ptypes/wrappers"
	"google.golang.org/grpc"
)

func serveGRPC(listener net.Listener) error {
	echo := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		body := &wrappers.BytesValue{}
		return body, decode(body)
	}
	server := grpc.NewServer()
	methods := []grpc.MethodDesc{{MethodName: "Echo", Handler: echo}}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Echo", Methods: methods}, nil)
	return server.Serve(listener)
}

func init() {
	var dialled sync.Once
	var connection *grpc.ClientConn
	direct := func(_ context.Context, address string) (net.Conn, error) { return net.Dial("tcp", address) }
	protocols["grpc"] = protocol{serveGRPC, func(address string) call {
		dialled.Do(func() { connection = must(grpc.Dial(address, grpc.WithInsecure(), grpc.WithContextDialer(direct))) })
		return func(request []byte) ([]byte, error) {
			reply := &wrappers.BytesValue{}
			err := connection.Invoke(context.Background(), "/Echo/Echo", &wrappers.BytesValue{Value: request}, reply)
			return reply.Value, err
		}
	}}
}
