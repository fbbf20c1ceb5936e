package rawsocket

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestWrappedSocketConformsToNetConn(t *testing.T) {
	nettest.TestConn(t, func() (first, second net.Conn, stop func(), err error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		dialed, dialError := net.Dial("tcp", listener.Addr().String())
		accepted, acceptError := WrapListener(listener).Accept()
		return Wrap(dialed), accepted, func() { dialed.Close(); accepted.Close() }, errors.Join(dialError, acceptError)
	})
}
