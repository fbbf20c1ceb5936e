package loadgen

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"panedb/internal/syncutil"
)

const (
	readinessInterval = time.Second
	readinessTimeout  = 2 * time.Second
)

// pickServer returns the servers in turn. The turn of one that is not ready goes to a
// random ready one, if there is any.
func (c *client) pickServer() int {
	next := int(c.next.Add(1) % uint64(len(c.urls)))
	if !c.isUnready[next].Load() {
		return next
	}
	var ready []int
	for server := range c.urls {
		if !c.isUnready[server].Load() {
			ready = append(ready, server)
		}
	}
	if len(ready) == 0 {
		return next
	}
	return ready[rand.IntN(len(ready))]
}

// watchReadiness checks each server once, and then keeps checking in goroutines until ctx ends.
func (c *client) watchReadiness(ctx context.Context, goroutines *sync.WaitGroup) {
	if len(c.urls) == 1 {
		return // There is no other server to pick.
	}
	var firstChecks sync.WaitGroup
	firstChecks.Add(len(c.urls))
	for server := range c.urls {
		goroutines.Go(func() {
			c.checkReadiness(ctx, server)
			firstChecks.Done()
			for syncutil.Sleep(ctx, readinessInterval) {
				c.checkReadiness(ctx, server)
			}
		})
	}
	firstChecks.Wait()
}

func (c *client) checkReadiness(ctx context.Context, server int) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	_, _, err := c.sendRequest(ctx, server, http.MethodGet, "/-/ready", http.Header{}, nil, io.Discard)
	c.isUnready[server].Store(err != nil)
}
