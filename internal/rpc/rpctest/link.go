package rpctest

import (
	"context"
	"net"
	"sync"
)

// Network cuts the links between transports. The zero value has no cut.
type Network struct {
	cuts sync.Map // [2]string{sender, receiver} -> nil
}

// Cut discards the bytes from the transport at sender to the one at receiver, whichever has dialed.
func (n *Network) Cut(sender, receiver string) { n.cuts.Store([2]string{sender, receiver}, nil) }

// Heal ends every cut. A connection that has lost bytes fails when it is next used.
func (n *Network) Heal() { n.cuts.Clear() }

func (n *Network) isCut(sender, receiver string) bool {
	_, found := n.cuts.Load([2]string{sender, receiver})
	return found
}

// NewDialer returns the rpc.Config.Dial of the transport whose address getLocalAddress returns.
func (n *Network) NewDialer(getLocalAddress func() string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return &faultySocket{Conn: socket, network: n, local: getLocalAddress(), remote: address}, nil
	}
}

type faultySocket struct {
	net.Conn
	network       *Network
	local, remote string
}

func (s *faultySocket) Write(data []byte) (int, error) {
	if s.network.isCut(s.local, s.remote) {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func (s *faultySocket) Read(buffer []byte) (int, error) {
	for {
		size, err := s.Conn.Read(buffer)
		if err != nil || !s.network.isCut(s.remote, s.local) {
			return size, err
		}
	}
}
