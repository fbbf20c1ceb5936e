package api

import (
	"context"
	"net"
	"net/http"
)

type connectionKey struct{}

// WithConnection is the http.Server.ConnContext of a server whose listener is a ConnectionLimiter.
func WithConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, unwrapConnection(connection).Conn)
}

// ResetIfInterrupted makes a connection of HTTP/1.0 end with a TCP reset unless handle returns, also if the process is killed.
// That version, which nginx uses by default, marks the end of a body only by closing the connection. It needs WithConnection.
func ResetIfInterrupted(handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoAtLeast(1, 1) {
			handle(w, r)
			return
		}
		socket := r.Context().Value(connectionKey{}).(interface{ SetLinger(seconds int) error })
		_ = socket.SetLinger(0) // These fail only if the connection is closed.
		handle(w, r)
		_ = socket.SetLinger(-1)
	}
}
