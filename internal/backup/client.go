package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync/atomic"
	"time"

	"panedb/internal/api"
	"panedb/internal/errid"
	"panedb/internal/retry"
	"panedb/internal/topology"
)

const (
	// requestTimeout bounds one request or one read of a stream, and retryTimeout the attempts for one page.
	requestTimeout = 2 * time.Minute
	retryTimeout   = 5 * time.Minute
	// clientConcurrency is the number of requests in flight.
	clientConcurrency = 2 * maxConcurrentPages
)

var retryPolicy = retry.Policy{MinDelay: 250 * time.Millisecond, MaxDelay: 2 * time.Second}

// Progress tells how far a command has come. It may be read while the command runs.
type Progress struct {
	// Stage names the current step.
	Stage atomic.Pointer[string]
	// Done and Total measure the stage, in a unit of its own.
	Done, Total atomic.Int64
	// SampleCount counts the samples that an Uploader has read.
	SampleCount atomic.Int64
	// RetryCause is the error of the last request if it is being repeated, else nil.
	RetryCause atomic.Pointer[error]
}

// StartStage begins a step of total units.
func (p *Progress) StartStage(stage string, total int64) {
	p.Done.Store(0)
	p.Total.Store(total)
	p.Stage.Store(&stage)
}

// setRetryCause takes nil at the end of the retries.
func (p *Progress) setRetryCause(cause error) {
	if cause == nil {
		p.RetryCause.Store(nil)
	} else {
		p.RetryCause.Store(&cause)
	}
}

// session is one run of Create, Restore or an Uploader.
type session struct {
	client    api.Client
	directory string
	progress  *Progress
}

// retry repeats call while the node is unreachable or answers that a retry may succeed.
func (s *session) retry(ctx context.Context, call func(context.Context) error) error {
	return s.retryStream(ctx, func(ctx context.Context, _ *time.Timer) error { return call(ctx) })
}

// timeoutReader restarts the timeout of a request before each read.
type timeoutReader struct {
	io.Reader
	timeout *time.Timer
}

func (r timeoutReader) Read(buffer []byte) (int, error) {
	r.timeout.Reset(requestTimeout)
	return r.Reader.Read(buffer)
}

// retryStream is retry for a call that can restart its timeout with a timeoutReader.
func (s *session) retryStream(ctx context.Context, call func(ctx context.Context, timeout *time.Timer) error) error {
	retryContext, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	defer s.progress.RetryCause.Store(nil)
	err := retryPolicy.Run(retryContext, func() error {
		callContext, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timeout := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
		defer timeout.Stop()
		err := call(callContext, timeout)
		var id errid.ID
		var fileErr *fs.PathError
		if err == nil || errors.As(err, &fileErr) || (errors.As(err, &id) && id.Kind() != errid.Unavailable && id.Kind() != errid.Timeout && id.Kind() != errid.Canceled) {
			return retry.MarkPermanent(err)
		}
		s.progress.RetryCause.Store(&err)
		return err
	})
	if err != nil && ctx.Err() == nil && retryContext.Err() != nil {
		return fmt.Errorf("no success in %s: %w", retryTimeout, err)
	}
	return err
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
func (s *session) openEpoch(ctx context.Context, parameters map[string]int64) (info epochInfo, err error) {
	err = s.client.Call(ctx, http.MethodPost, epochPath, formatIntegers(parameters), &info)
	if err == nil && info.ClusterVersion < topology.ClusterVersion2 {
		return info, fmt.Errorf("the cluster has not reached version %d; upgrade all its nodes, or run the command of their release", topology.ClusterVersion2)
	}
	return info, err
}

// waitForEpoch is openEpoch with retries.
func (s *session) waitForEpoch(ctx context.Context, parameters map[string]int64) (epoch epochInfo, err error) {
	err = s.retry(ctx, func(ctx context.Context) (err error) {
		epoch, err = s.openEpoch(ctx, parameters)
		return err
	})
	return epoch, err
}
