package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"panedb/internal/api"
	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/backup/transfer"
	"panedb/internal/errid"
	"panedb/internal/panics"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// endTimeout bounds the deletion of a backup's files on the nodes, which otherwise expire.
const endTimeout = 10 * time.Second

// TargetOptions say how a backup or a restore reaches its target.
type TargetOptions struct {
	// Target is a directory, or s3://BUCKET/PREFIX.
	Target string
	// IsRelayed passes the chunks of S3 through this process, like those of a directory.
	IsRelayed bool
	// TempDirectory is empty for that of the system.
	TempDirectory string
	// maxRelayedChunks, unless it is 0, bounds the chunks in the memory of this process.
	maxRelayedChunks int
}

// Result describes a finished backup, restore or verification.
type Result struct {
	// ID is empty for a backup of an earlier release.
	ID    string
	Epoch uint64
	// NewestTime is the later of the watermark and the newest sample.
	NewestTime        int64
	SampleCount, Size int64
	// TransferredBytes is the part of Size that this run has written to the target, or read from it.
	TransferredBytes int64
	// Pruned is set by Create, and InstalledCount, the partitions that were not restored as samples, by Restore.
	Pruned         repository.PruneResult
	InstalledCount int
	Warning        string
}

func describeBackup(manifest *repository.Manifest) Result {
	result := Result{ID: manifest.ID, Epoch: manifest.Epoch, NewestTime: manifest.Watermark, SampleCount: manifest.CountSamples(), Size: repository.SumSizes(manifest.ListFiles())}
	for _, partition := range manifest.Partitions {
		result.NewestTime = max(result.NewestTime, partition.Extent.NewestTime)
	}
	return result
}

// targetSession is a session that exchanges files between the nodes and a repository.
type targetSession struct {
	session
	options    TargetOptions
	repository *repository.Repository
	// signer is nil if the chunks pass through this process.
	signer     bucket.Signer
	relaySlots chan struct{}
	// nodeSlots holds a chan struct{} for each topology.NodeID.
	nodeSlots sync.Map
	// nodeTimeout, unless it is 0, ends the retries of a request that its node fails.
	nodeTimeout time.Duration
	// prunedCount counts the backups that were pruned during visitBackup.
	prunedCount int
	// downloadingRuns holds those of a restore by samples until its download ends, unless the cluster has a sample of its backup.
	downloadingRuns []*sampleRun
}

func openTarget(ctx context.Context, client api.Client, options TargetOptions, progress *Progress) (*targetSession, error) {
	opened, err := bucket.Open(ctx, options.Target)
	if err != nil {
		return nil, err
	}
	if options.maxRelayedChunks == 0 {
		options.maxRelayedChunks = 2 * transfer.MaxConcurrentChunks
	}
	s := &targetSession{session: session{client: client, progress: progress}, options: options, relaySlots: make(chan struct{}, options.maxRelayedChunks)}
	s.repository = &repository.Repository{Bucket: opened, ReportDelay: progress.setRetryCause}
	if !options.IsRelayed {
		s.signer, _ = opened.(bucket.Signer)
	}
	return s, nil
}

func (s *targetSession) startByteStage(verb string, size int64) {
	s.progress.StartStage(verb+" "+humanize.IBytes(uint64(size)), size)
}

// acquireChunkSlot bounds the chunks in flight: for each node, or in all if they pass through this process.
func (s *targetSession) acquireChunkSlot(ctx context.Context, node topology.NodeID) (release func(), err error) {
	if s.signer == nil {
		return transfer.AcquireSlot(ctx, s.relaySlots)
	}
	slots, _ := s.nodeSlots.LoadOrStore(node, make(chan struct{}, transfer.MaxConcurrentChunks))
	return transfer.AcquireSlot(ctx, slots.(chan struct{}))
}

// exchangeMessage makes one attempt. It appends the message of the reply to buffer, which content then aliases.
func (s *session) exchangeMessage(ctx context.Context, message, buffer []byte) (_ transfer.Reply, content []byte, err error) {
	response, err := s.client.OpenStream(ctx, http.MethodPost, transfer.Path, nil, message)
	if err != nil {
		return transfer.Reply{}, nil, err
	}
	defer response.Close()
	received := bytes.NewBuffer(buffer)
	if _, err := received.ReadFrom(response); err != nil {
		return transfer.Reply{}, nil, err
	}
	return transfer.DecodeMessage[transfer.Reply](received.Bytes())
}

// callNodeOnce makes one attempt.
func (s *session) callNodeOnce(ctx context.Context, request transfer.Request, payload []byte) (transfer.Reply, error) {
	reply, _, err := s.exchangeMessage(ctx, transfer.EncodeMessage(request, payload), nil)
	return reply, err
}

// callNode sends a request without a payload, with retries.
func (s *targetSession) callNode(ctx context.Context, request transfer.Request) (reply transfer.Reply, err error) {
	err = s.retryRequest(ctx, request, func(ctx context.Context) (err error) {
		reply, err = s.callNodeOnce(ctx, request, nil)
		return err
	})
	return reply, err
}

// callNodeSigned is callNode with a new Request.Signed for each attempt, since a signature expires.
func (s *targetSession) callNodeSigned(ctx context.Context, request transfer.Request, sign func(context.Context) (bucket.SignedRequest, error)) error {
	return s.retryRequest(ctx, request, func(ctx context.Context) error {
		signed, err := sign(ctx)
		if request.Signed = &signed; err == nil {
			_, err = s.callNodeOnce(ctx, request, nil)
		}
		return err
	})
}

// retryRequest repeats send, which sends request. Its error is a *nodeError.
func (s *targetSession) retryRequest(ctx context.Context, request transfer.Request, send func(context.Context) error) error {
	var failedAt time.Time
	err := s.retry(ctx, func(ctx context.Context) error {
		start := time.Now()
		err := send(ctx)
		if !isReplicaFailure(ctx, request, err) {
			failedAt = time.Time{}
		} else if failedAt = cmp.Or(failedAt, start); s.nodeTimeout != 0 && time.Since(failedAt) > s.nodeTimeout {
			return transfer.ErrFilesLost.Errorf("no success in %s: %v", s.nodeTimeout, err)
		}
		return err
	})
	if err != nil {
		return &nodeError{request, err}
	}
	return nil
}

// isReplicaFailure reports whether another replica may avoid err, the result of the attempt with attemptContext.
// A replica that cannot reach the epoch or write a checkpoint does not reply to transfer.Inspect or transfer.Pin. Other operations may be waiting for the store.
func isReplicaFailure(attemptContext context.Context, request transfer.Request, err error) bool {
	if id, isReply := errors.AsType[errid.ID](err); isReply {
		return id != bucket.ErrUnavailable && id.Kind() != errid.Invalid && id.Kind() != errid.Denied
	}
	return err != nil && (request.Operation == transfer.Pin || request.Operation == transfer.Inspect) && errors.Is(context.Cause(attemptContext), context.DeadlineExceeded)
}

// nodeError is the failure of a transfer.Request.
type nodeError struct {
	request transfer.Request
	cause   error
}

func (e *nodeError) Error() string {
	return fmt.Sprintf("%s for partition %d on node %d: %v", e.request.Operation, e.request.Partition, e.request.Node, e.cause)
}

func (e *nodeError) Unwrap() error { return e.cause }

// notifyNodes sends an operation that has no effect but an earlier or a later expiry, and ignores failures.
func (s *session) notifyNodes(ctx context.Context, nodes []topology.NodeID, operation transfer.Operation, sessionName string) {
	ctx, cancel := context.WithTimeout(ctx, endTimeout)
	defer cancel()
	calls, _ := panics.NewGroup(ctx)
	for _, node := range nodes {
		calls.Go(func() error {
			_, err := s.callNodeOnce(ctx, transfer.Request{Operation: operation, Node: node, Session: sessionName}, nil)
			return err
		})
	}
	_ = calls.Wait()
}

// startRenewals calls renew every transfer.RenewalInterval until stop is called.
func startRenewals(ctx context.Context, renew func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for syncutil.Sleep(ctx, transfer.RenewalInterval) {
			_ = panics.CatchCall(func() { renew(ctx) }) // It has logged the panic.
		}
	})
	return func() {
		cancel()
		renewer.Wait()
	}
}

// visitChunk reads a chunk into this process.
func (s *targetSession) visitChunk(ctx context.Context, chunk repository.Chunk, visit func(content []byte) error) error {
	release, err := transfer.AcquireSlot(ctx, s.relaySlots)
	if err != nil {
		return err
	}
	defer release()
	content, err := s.repository.GetChunk(ctx, chunk)
	if err != nil {
		return err
	}
	return visit(content)
}
