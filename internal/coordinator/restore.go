package coordinator

import (
	"context"

	"panedb/internal/coordinator/metadata"
)

// SkipEpochs returns once an epoch with a number above lastNumber is published. It needs topology.ClusterVersion5.
func (s *Service) SkipEpochs(ctx context.Context, lastNumber uint64) error {
	published, err := s.WaitEpoch(ctx, 0)
	if err != nil || published.Number > lastNumber {
		return err
	} else if err := s.submitCommand(ctx, metadata.Command{SkipEpochs: lastNumber}); err != nil {
		return err
	}
	_, err = s.WaitEpoch(ctx, 0)
	return err
}
