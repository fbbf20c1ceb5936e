//go:build !linux

package rawsocket

import "net"

// Wrap returns connection: only Linux has a stable interface for direct system calls.
func Wrap(connection net.Conn) net.Conn { return connection }
