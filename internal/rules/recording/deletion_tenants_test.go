package recording

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
	"panedb/internal/tenant"
	"panedb/internal/tenant/tenanttest"
)

func TestDeletionsOfANamedTenant(t *testing.T) {
	t.Parallel()
	// The random histories have their own tenants, and the earlier release had none.
	tenanttest.RunForNamedTenant(t, "Delet|Call|Repetition|ForcedRecovery|Expired", "PrecededTheirFirstAttempt|OfTheEarlierRelease")
}

// failingDeleter fails FinishDeletion while isFailing is set and the deletion is that of failingTenant.
type failingDeleter struct {
	Deleter
	isFailing *atomic.Bool
}

var failingTenant = tenant.MustParse("failing")

func (d failingDeleter) FinishDeletion(ctx context.Context, id uint64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	if d.isFailing.Load() && tenant.FromContext(ctx) == failingTenant {
		return errors.New("injected failure")
	}
	return d.Deleter.FinishDeletion(ctx, id, matcherSets, minTime, maxTime)
}

func TestFailingDeletionBlocksNoOtherTenant(t *testing.T) {
	f := rulestest.NewFixture(t, sumRule)
	node, other, isFailing := startNode(f), startNode(f), new(atomic.Bool)
	other.Config.Tenant = failingTenant
	for _, n := range []*testNode{node, other} {
		n.Deleter = failingDeleter{n.Deleter, isFailing}
		n.GetTenantService = func(id tenant.ID) *Service {
			return map[tenant.ID]*Service{tenant.Anonymous: node.Service, f.Tenant: node.Service, failingTenant: other.Service}[id]
		}
	}
	node.Write("load", "b", startTime, 10)
	node.Write("load", "c", startTime, 100)
	node.WriteSteps(0, 8)
	isFailing.Store(true)
	require.ErrorContains(t, other.tryDeletion(`load{instance="x"}`, math.MinInt64, math.MaxInt64, true), "injected failure")

	require.NoError(t, node.tryDeletion(`load{instance="b"}`, math.MinInt64, math.MaxInt64, true))
	require.False(t, node.commitDeletion(`load{instance="c"}`))
	node.WriteSteps(9, 60)
	require.Empty(t, node.deletions.getValue().listPending(f.Tenant))
	require.Equal(t, []float64{1}, node.QueryAt("sum(load)", startTime+pane))
	require.Equal(t, []float64{101}, node.QueryAt("r", startTime+pane))
	require.Len(t, node.deletions.getValue().Pending, 1)

	isFailing.Store(false)
	node.WriteSteps(61, 61)
	require.Empty(t, node.deletions.getValue().Pending)
}

func TestFailingDeletionBlocksNoBackup(t *testing.T) {
	node, isFailing := startNode(rulestest.NewFixture(t, sumRule)), new(atomic.Bool)
	node.Config.Tenant, node.Deleter = failingTenant, failingDeleter{node.Deleter, isFailing}
	node.GetTenantService = func(tenant.ID) *Service { return node.Service }
	node.Publish(startTime)
	isFailing.Store(true)
	require.ErrorContains(t, node.tryDeletion("load", math.MinInt64, math.MaxInt64, true), "injected failure")
	_, state, err := node.OpenBackup(t.Context())
	require.NoError(t, err)
	require.Len(t, state.Deletions, 1)
}
