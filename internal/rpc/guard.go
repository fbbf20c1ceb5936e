package rpc

import (
	"context"

	"panedb/internal/panics"
)

// CatchPanics returns a Handler that answers a panic of handler with an error. Use it only for
// handlers that change no shared state; a panic in any other must end the process.
func CatchPanics(handler Handler) Handler {
	return func(ctx context.Context, request []byte) (reply []byte, err error) {
		err = panics.Catch(func() (err error) {
			reply, err = handler(ctx, request)
			return err
		})
		return reply, err
	}
}
