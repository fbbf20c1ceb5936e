package summary

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/topology"
)

// Service is one node's part of the read path. It is safe for concurrent use.
type Service struct{}

// New starts a Service and registers its handlers with the transport.
func New(config Config) *Service { return &Service{} }

// Close stops all background work.
func (s *Service) Close() {}

// Read returns one Result per Read, at epoch.
func (s *Service) Read(ctx context.Context, epoch topology.Epoch, reads []Read, options ReadOptions) []Result {
	return make([]Result, len(reads))
}

// ReadSamples returns the selected series that have samples, in label order.
func (s *Service) ReadSamples(ctx context.Context, epoch topology.Epoch, selection Selection) ([]Series, error) {
	return nil, errors.ErrUnsupported
}

// ListSeries returns the sorted label sets of the selected series.
func (s *Service) ListSeries(ctx context.Context, epoch topology.Epoch, selection Selection) ([]labels.Labels, error) {
	return nil, errors.ErrUnsupported
}

// ListLabelNames returns the sorted label names of the selected series.
func (s *Service) ListLabelNames(ctx context.Context, epoch topology.Epoch, selection Selection) ([]string, error) {
	return nil, errors.ErrUnsupported
}

// ListLabelValues returns the sorted values of one label in the selected series.
func (s *Service) ListLabelValues(ctx context.Context, epoch topology.Epoch, name string, selection Selection) ([]string, error) {
	return nil, errors.ErrUnsupported
}

// SetPlan replaces the plan. It does not block.
func (s *Service) SetPlan(plan Plan) {}

// Advance moves the summaries that this node owns to epoch.
func (s *Service) Advance(ctx context.Context, epoch topology.Epoch) {}

// WaitWarm waits until no summary of this node is queued or warming. Warm-ups
// start after the first call of Advance.
func (s *Service) WaitWarm(ctx context.Context) error { return nil }

// TakeUsage returns and resets the statistics of this node's reads.
func (s *Service) TakeUsage() []Usage { return nil }

// ListStatuses describes the summaries that this node owns.
func (s *Service) ListStatuses() []Status { return nil }

// AreCorrectionsBehind reports that ingest should refuse late samples for now.
func (s *Service) AreCorrectionsBehind() bool { return false }
