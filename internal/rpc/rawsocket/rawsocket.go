// Package rawsocket reads and writes TCP sockets without notifying the Go scheduler.
//
// A socket of package net never blocks, but each of its system calls is announced as if it could.
// In a process that was idle, that wakes the runtime's monitor thread, which then polls every
// 20 µs. A node is idle between requests, so it paid this for nearly each one
// (journal/socket-calls.md). Waiting, deadlines and Close remain those of package net.
package rawsocket

import "net"

type listener struct{ net.Listener }

// WrapListener returns a listener that applies Wrap to each connection.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

func (l listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return Wrap(connection), err
}
