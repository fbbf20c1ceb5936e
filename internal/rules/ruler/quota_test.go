package ruler

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/tenant"
	"panedb/internal/work"
)

// costlyEngine records one second of work for each query, and whether the last was reserved.
type costlyEngine struct {
	ruleeval.Engine
	wasReserved bool
}

func (e *costlyEngine) Instant(ctx context.Context, _ query.Request) (*query.Result, error) {
	e.wasReserved = work.GetOrigin(ctx).IsReserved
	work.Record(ctx, work.Counts{work.Calls: int64(time.Second / work.Counts{work.Calls: 1}.GetCost())})
	return &query.Result{}, nil
}

func TestWorkBeyondTheQuotaIsNotReserved(t *testing.T) {
	now, rate := time.Unix(1e9, 0), 0.05
	changedAt, inner, meter := now, &costlyEngine{}, &work.Meter{}
	engine := meteredEngine{inner, newReadMeter(tenant.MustParse("a"), &quota{
		getRate: func() float64 { return rate }, getChangeTime: func() time.Time { return changedAt }, getClock: func() time.Time { return now },
	}, nil)}
	countReserved := func(ctx context.Context, queryCount int) (count int) {
		for range queryCount {
			if _, _ = engine.Instant(work.WithMeter(ctx, meter), query.Request{}); inner.wasReserved {
				count++
			}
		}
		return count
	}
	ruleContext := ruleeval.WithReservedCapacity(t.Context())
	require.Zero(t, countReserved(ruleContext, 1), "the cost of new rules is unknown")
	now = now.Add(trialPeriod)
	require.Zero(t, countReserved(t.Context(), 99), "the queries of clients are neither reserved nor charged")
	require.Equal(t, 3, countReserved(ruleContext, 900))
	require.Equal(t, 1000*time.Second, meter.GetCounts().GetCost())
	now = now.Add(maxDebtPeriod + time.Second)
	require.Equal(t, 1, countReserved(ruleContext, 10))
	rate = 0
	require.Equal(t, 10, countReserved(ruleContext, 10))
}
