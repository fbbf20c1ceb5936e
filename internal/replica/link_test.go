package replica

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
)

// slowLink forwards all connections to one node through a single FIFO of
// limited rate, as a saturated network interface with deep buffers does.
type slowLink struct {
	bytesPerSecond int64
	forwardedBytes atomic.Int64
	packets        chan linkPacket
}

type linkPacket struct {
	destination net.Conn
	data        []byte
}

// newSlowTransport returns a transport that its peers reach through a slowLink.
func newSlowTransport(t testing.TB, bytesPerSecond int64) (*rpc.Transport, *slowLink) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	reservation, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, reservation.Close())
	address := reservation.Addr().String()
	transport, err := rpc.Listen(rpc.Config{Address: address, AdvertiseAddress: listener.Addr().String(), ClusterKey: rpctest.ClusterKey})
	require.NoError(t, err)

	link := &slowLink{bytesPerSecond: bytesPerSecond, packets: make(chan linkPacket, 1024)}
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	t.Cleanup(func() { cancel(); listener.Close(); transport.Close(); goroutines.Wait() })
	goroutines.Go(func() { link.deliverPackets(ctx) })
	goroutines.Go(func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			if destination, err := net.Dial("tcp", address); err == nil {
				context.AfterFunc(ctx, func() { source.Close(); destination.Close() })
				goroutines.Go(func() { _, _ = io.Copy(source, destination) })
				goroutines.Go(func() { link.queuePackets(ctx, source, destination) })
			}
		}
	})
	return transport, link
}

func (l *slowLink) queuePackets(ctx context.Context, source, destination net.Conn) {
	for {
		data := make([]byte, 64<<10)
		size, err := source.Read(data)
		if err != nil {
			return
		}
		select {
		case l.packets <- linkPacket{destination, data[:size]}:
		case <-ctx.Done():
		}
	}
}

func (l *slowLink) deliverPackets(ctx context.Context) {
	var busyUntil time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case packet := <-l.packets:
			if earliest := time.Now().Add(-5 * time.Millisecond); busyUntil.Before(earliest) {
				busyUntil = earliest
			}
			busyUntil = busyUntil.Add(time.Duration(int64(len(packet.data)) * int64(time.Second) / l.bytesPerSecond))
			time.Sleep(time.Until(busyUntil))
			_, _ = packet.destination.Write(packet.data)
			l.forwardedBytes.Add(int64(len(packet.data)))
		}
	}
}

// BenchmarkSlowLinks enqueues 200 MB at once to nodes that receive 30 MB/s each.
// "wire/payload" is 1 if every entry crosses each link once.
func BenchmarkSlowLinks(b *testing.B) {
	var links []*slowLink
	c := newBenchmarkCluster(b, func(config *Config) {
		transport, link := newSlowTransport(b, 30e6)
		config.Transport, links = transport, append(links, link)
	})
	countElections := func() (count float64) {
		for _, id := range c.listRunning() {
			count += testutil.ToFloat64(c.getHost(id).metrics.elections)
		}
		return count
	}
	const commandCount = 400
	command, startCount := make([]byte, 500_000), countElections()
	b.SetBytes(commandCount * int64(len(command)))
	for b.Loop() {
		var writers sync.WaitGroup
		for i := range commandCount {
			writers.Go(func() { c.propose(GroupID(1+i%(benchmarkGroupCount-1)), string(command)) })
		}
		writers.Wait()
	}
	var wireBytes int64
	for _, link := range links {
		wireBytes += link.forwardedBytes.Load()
	}
	b.ReportMetric(countElections()-startCount, "elections")
	b.ReportMetric(float64(wireBytes)/float64(2*b.N*commandCount*len(command)), "wire/payload")
}
