package fanout

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/fanout/fanouttest"
	"panedb/internal/topology"
)

func TestFirstFillHasAllPartitionsBesideARequestFromAnExpiredEpoch(t *testing.T) {
	for name, isExpired := range map[string]func(topology.PartitionID) bool{
		"on all replicas":   func(topology.PartitionID) bool { return true },
		"on a few replicas": func(partition topology.PartitionID) bool { return partition == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, nil)
			expired := c.Epoch
			c.ApplyBarrier(1)
			c.SetHook(func(_ context.Context, partition topology.PartitionID, epoch topology.Epoch) error {
				if epoch == expired && isExpired(partition) {
					return errors.New("the epoch has expired")
				}
				return nil
			})
			batch := c.newEvaluation(fanouttest.CompileSummary(t, `sum by (service) (load)`), c.GetLastSteps(10))
			batch.Requests, batch.Previous = append(batch.Requests, c.newRequest(fanouttest.CompileSummary(t, `max(load)`), c.GetLastSteps(1))), append(batch.Previous, expired)
			outcome := c.nodes[0].Evaluate(t.Context(), batch)
			require.Equal(t, expired.Number+1, outcome.MinListedEpoch)
			requireConstant(t, outcome.Results[0], 10, sumsByService...)
		})
	}
}
