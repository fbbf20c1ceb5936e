package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"sync"
	"time"
)

// dialTunnel returns a stream that a relay copies to and from the peer port at address. The
// dialer sends address and a newline. The peers' own TLS connection follows inside the stream.
func (t *Transport) dialTunnel(ctx context.Context, address, relay string) (*tls.Conn, error) {
	socket, err := t.dialLink(ctx, relay)
	if err != nil {
		return nil, err
	}
	tunnel := tls.Client(t.wrapSocket(socket), t.binding.Load().relayClient)
	if err := completeHandshake(ctx, tunnel); err != nil {
		return nil, err
	}
	if _, err := io.WriteString(tunnel, address+"\n"); err != nil {
		socket.Close()
		return nil, err
	}
	return tunnel, nil
}

// serveRelay is the relay's end of dialTunnel. It returns when either peer has closed.
func (t *Transport) serveRelay(tunnel *tls.Conn) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { closeSocket(tunnel) })

	input, timeout := bufio.NewReader(tunnel), time.AfterFunc(handshakeTimeout, cancel)
	address, _, err := input.ReadLine()
	timeout.Stop()
	t.mutex.RLock()
	directory := t.directory
	t.mutex.RUnlock()
	if err != nil || directory == nil || !directory.IsMember(string(address)) || t.copyLink(string(address)).isFaulty {
		return
	}
	target, err := t.dialLink(ctx, string(address))
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { target.Close() })

	// The peers see any error of a copy as a closed connection.
	var replies sync.WaitGroup
	replies.Go(func() {
		_, _ = io.Copy(tunnel, target)
		cancel()
	})
	_, _ = io.Copy(target, input)
	cancel()
	replies.Wait()
}
