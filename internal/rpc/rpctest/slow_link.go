package rpctest

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/rpc"
)

// SlowLink forwards all connections to one node through a single FIFO of
// limited rate, as a saturated network interface with deep buffers does.
type SlowLink struct {
	bytesPerSecond int64
	ForwardedBytes atomic.Int64
	packets        chan linkPacket
}

type linkPacket struct {
	destination net.Conn
	data        []byte
}

// NewSlowTransport returns a transport that its peers reach through a SlowLink.
func NewSlowTransport(t testing.TB, bytesPerSecond int64) (*rpc.Transport, *SlowLink) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	reservation, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, reservation.Close())
	address := reservation.Addr().String()
	transport, err := rpc.Listen(rpc.Config{Address: address, AdvertiseAddress: listener.Addr().String(), ClusterKey: ClusterKey})
	require.NoError(t, err)

	link := &SlowLink{bytesPerSecond: bytesPerSecond, packets: make(chan linkPacket, 1024)}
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

func (l *SlowLink) queuePackets(ctx context.Context, source, destination net.Conn) {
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

func (l *SlowLink) deliverPackets(ctx context.Context) {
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
			l.ForwardedBytes.Add(int64(len(packet.data)))
		}
	}
}
