package summary

import (
	"testing"
	"time"

	"panedb/internal/fanout"
	"panedb/internal/fanout/fanouttest"

	"github.com/stretchr/testify/require"
)

func TestSetThatAReadHoldsCountsAsRequiredMemory(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	c.setOwners(2)
	o := c.nodes[1].owner
	read := c.nodes[1].newActiveRead(c.Epoch, Read{Summary: summary, Steps: c.GetLastSteps(10)}, ReadOptions{MaxBytes: fanout.DefaultMaxBytes})
	run, err := o.acquireSet(t.Context(), read, read.Steps, nil)
	require.NoError(t, err)
	countRequiredBytes := func() int64 {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		run.supersededAt = time.Now().Add(-2 * supersededTime)
		o.removeExpired(time.Now())
		o.countBytes()
		return o.liveAccount.GetUsedBytes()
	}
	require.Positive(t, countRequiredBytes())
	o.releaseSet(run.tileSet, read.getReadEpoch())
	require.Zero(t, countRequiredBytes())
}
