package rpc

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
)

// bytesCodec passes payloads through, as Transport does.
type bytesCodec struct{}

func (bytesCodec) Name() string { return "bytes" }

func (bytesCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*value.(*[]byte))}, nil
}

func (bytesCodec) Unmarshal(data mem.BufferSlice, value any) error {
	*value.(*[]byte) = data.Materialize()
	return nil
}

// startGRPC uses the same TLS settings, fixed large windows and stream workers.
func startGRPC(b *testing.B) func([]byte) error {
	const windowBytes = 16 << 20
	config, err := newTLSConfig("the key of the test cluster", "any")
	require.NoError(b, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(config)), grpc.ForceServerCodecV2(bytesCodec{}), grpc.NumStreamWorkers(8),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Methods: []grpc.MethodDesc{{
		MethodName: "echo",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request := new([]byte)
			return request, decode(request)
		},
	}}}, nil)
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)
	client, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(config)),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(bytesCodec{})), grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes))
	require.NoError(b, err)
	b.Cleanup(func() { client.Close() })
	return func(request []byte) error { return client.Invoke(b.Context(), "/test/echo", &request, new([]byte)) }
}

func startTransport(b *testing.B) func([]byte) error {
	var transports [2]*Transport
	for index := range transports {
		transport, err := Listen(Config{Address: "127.0.0.1:0", ClusterKey: "the key of the test cluster"})
		require.NoError(b, err)
		b.Cleanup(func() { transport.Close() })
		transport.Handle("test.echo", func(_ context.Context, request []byte) ([]byte, error) { return request, nil })
		transports[index] = transport
	}
	return func(request []byte) error {
		_, err := transports[0].Call(b.Context(), transports[1].Address(), "test.echo", request)
		return err
	}
}

func readCPUNanoseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func BenchmarkAgainstLibrary(b *testing.B) {
	for _, size := range []int{100, 16 << 10, 1 << 20} {
		for index, start := range []func(*testing.B) func([]byte) error{startTransport, startGRPC} {
			b.Run(fmt.Sprint([]string{"rpc", "grpc"}[index], "/", size), func(b *testing.B) {
				call, request, before := start(b), make([]byte, size), readCPUNanoseconds()
				b.ReportAllocs()
				for b.Loop() {
					require.NoError(b, call(request))
				}
				b.ReportMetric(float64(readCPUNanoseconds()-before)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}
