package rpc_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
)

// BenchmarkCallBesideLargeReplies times small calls while another lane saturates a link of 50 MB/s.
func BenchmarkCallBesideLargeReplies(b *testing.B) {
	callee := rpctest.NewTransport(b)
	caller, link := rpctest.NewSlowTransport(b, 50e6)
	reply := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(reply)
	for _, lane := range []string{"small", "large"} {
		// The link slows the bytes of the dialer, so the callee dials connections that both use.
		callee.ConfigureLane(lane, rpc.Lane{IsShared: true})
		caller.Handle(lane+".echo", echoRequest)
		_, err := callee.Call(b.Context(), caller.Address(), lane+".echo", nil)
		require.NoError(b, err)
	}
	callee.Handle("small.echo", echoRequest)
	callee.Handle("large.read", func(context.Context, []byte) ([]byte, error) { return reply, nil })
	ctx, cancel := context.WithCancel(b.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	reader.Go(func() {
		for ctx.Err() == nil {
			_, _ = caller.Call(ctx, callee.Address(), "large.read", nil)
		}
	})
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		_, err := caller.Call(ctx, callee.Address(), "small.echo", nil)
		require.NoError(b, err)
		latencies = append(latencies, time.Since(start))
		time.Sleep(10 * time.Millisecond)
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(link.ForwardedBytes.Load())/b.Elapsed().Seconds()/1e6, "link-MB/s")
}
