package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"panedb/internal/api"
	"panedb/internal/errid"
)

const (
	// requestTimeout bounds one request, and retryTimeout the attempts for one page.
	requestTimeout = 2 * time.Minute
	retryTimeout   = 5 * time.Minute
	retryDelay     = 500 * time.Millisecond
	// clientConcurrency is the number of requests in flight.
	clientConcurrency = 2 * maxConcurrentPages
)

// Progress tells how far a command has come. It may be read while the command runs.
type Progress struct {
	// Stage names the current step.
	Stage atomic.Pointer[string]
	// Done and Total measure the stage, in a unit of its own.
	Done, Total atomic.Int64
	// RetryCause is the error of the last request if it is being repeated, else nil.
	RetryCause atomic.Pointer[error]
}

func (p *Progress) startStage(stage string, total int64) {
	p.Done.Store(0)
	p.Total.Store(total)
	p.Stage.Store(&stage)
}

// session is one run of Create or Restore.
type session struct {
	client    api.Client
	directory string
	progress  *Progress
}

// retry repeats call while the node is unreachable or answers that a retry may succeed.
func (s *session) retry(ctx context.Context, call func(context.Context) error) error {
	for start := time.Now(); ; {
		callContext, cancel := context.WithTimeout(ctx, requestTimeout)
		err := call(callContext)
		if cancel(); err == nil {
			s.progress.RetryCause.Store(nil)
			return nil
		}
		var id errid.ID
		if errors.As(err, &id) && id.Kind() != errid.Unavailable && id.Kind() != errid.Timeout && id.Kind() != errid.Canceled {
			return err
		}
		if time.Since(start) > retryTimeout {
			return fmt.Errorf("no success in %s: %w", retryTimeout, err)
		}
		s.progress.RetryCause.Store(&err)
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// send makes one request with retries and returns the body of its response.
func (s *session) send(ctx context.Context, method, path string, parameters map[string]int64, body []byte) (reply []byte, err error) {
	err = s.retry(ctx, func(ctx context.Context) (err error) {
		reply, err = s.client.Send(ctx, method, path, formatIntegers(parameters), body)
		return err
	})
	return reply, err
}

// openEpoch makes one attempt, so that a wrong address or token fails at once.
func (s *session) openEpoch(ctx context.Context, minWatermark int64) (info epochInfo, err error) {
	err = s.client.Call(ctx, http.MethodPost, epochPath, formatIntegers(map[string]int64{"min_watermark": minWatermark}), &info)
	return info, err
}
