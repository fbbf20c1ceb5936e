package ruler

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/operator/inputs"
	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// The queries of rules are reserved work, which precedes everything in work.Queue. A tenant's are so only within
// its quota. Beyond it they wait in the queue like its other queries, so no core idles and no step is lost.

const (
	// burstPeriod times the quota is the work that a tenant can save. It covers a catch-up after a failover.
	burstPeriod = time.Minute
	// maxDebtPeriod bounds how long a tenant stays over its quota after its rules have become cheap.
	maxDebtPeriod = 5 * time.Minute
	// trialPeriod is how long after a change of the rules their cost is unknown.
	trialPeriod = 2 * time.Duration(topology.PaneWidth) * time.Millisecond
)

// quota is a token bucket of counted work. It is safe for concurrent use.
type quota struct {
	// getRate returns the seconds of work per second on this node, or 0 for no limit.
	getRate func() float64
	// getChangeTime returns when the rules have last changed.
	getChangeTime func() time.Time
	getClock      func() time.Time

	mutex sync.Mutex
	// spentSeconds is what the bucket lacked at refilledAt.
	spentSeconds float64
	refilledAt   time.Time
}

// newQuota divides ruler_reserved_cores among the nodes that evaluate the tenant's rules. Without that setting,
// the tenants with rules have equal shares of the node, and tenant.Anonymous has no limit.
func (r *Ruler) newQuota(id tenant.ID, m *member) *quota {
	getRate := func() float64 {
		if cores := r.config.Tenants.GetConfig().Get(id).RuleCores; cores > 0 {
			return cores / float64(max(1, m.GetAssignment().CountOwners()))
		} else if id == tenant.Anonymous {
			return 0
		}
		return float64(r.config.CoreCount) / float64(max(1, len(r.listRunning())))
	}
	return &quota{getRate: getRate, getChangeTime: func() time.Time { return m.GetRuleSet().InstalledAt }, getClock: time.Now}
}

// addCost charges work that has ended, and reports whether the next may be reserved.
func (q *quota) addCost(cost time.Duration) (isReserved bool) {
	rate := q.getRate()
	if rate == 0 {
		return true
	}
	trialEnd := q.getChangeTime().Add(trialPeriod)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getClock()
	q.spentSeconds = min(max(q.spentSeconds-rate*now.Sub(q.refilledAt).Seconds(), 0)+cost.Seconds(), rate*(burstPeriod+maxDebtPeriod).Seconds())
	q.refilledAt = now
	return q.spentSeconds < rate*burstPeriod.Seconds() && !now.Before(trialEnd)
}

// readMeter charges the reserved reads of one tenant to its quota.
type readMeter struct {
	tenantID   tenant.ID
	quota      *quota
	queuedCost prometheus.Counter
}

func newReadMeter(id tenant.ID, limit *quota, registerer prometheus.Registerer) readMeter {
	return readMeter{id, limit, promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "panedb_rule_queued_cost_seconds_total", Help: "Counted cost of the queries of rules that were beyond ruler_reserved_cores, and so waited like those of clients.",
	})}
}

type meteredKey struct{}

// beginRead returns the context of one call. The queries that its views make are charged with it.
func (m readMeter) beginRead(parent context.Context) (ctx context.Context, finish func()) {
	origin := work.GetOrigin(parent)
	if !origin.IsReserved || parent.Value(meteredKey{}) != nil {
		return parent, func() {}
	}
	origin.IsReserved = m.quota.addCost(0)
	if m.tenantID != tenant.Anonymous {
		origin.Tenant = m.tenantID
	}
	meter := &work.Meter{}
	return context.WithValue(work.WithMeter(work.WithOrigin(parent, origin), meter), meteredKey{}, true), func() {
		counts := meter.GetCounts()
		work.Record(parent, counts)
		if m.quota.addCost(counts.GetCost()); !origin.IsReserved {
			m.queuedCost.Add(counts.GetCost().Seconds())
		}
	}
}

type meteredEngine struct {
	ruleeval.Engine
	readMeter
}

func (e meteredEngine) Instant(ctx context.Context, request query.Request) (*query.Result, error) {
	ctx, finish := e.beginRead(ctx)
	defer finish()
	return e.Engine.Instant(ctx, request)
}

func (e meteredEngine) Range(ctx context.Context, request query.Request) (*query.Result, error) {
	ctx, finish := e.beginRead(ctx)
	defer finish()
	return e.Engine.Range(ctx, request)
}

func (e meteredEngine) RangeBatch(ctx context.Context, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	ctx, finish := e.beginRead(ctx)
	defer finish()
	return e.Engine.RangeBatch(ctx, published, queries)
}

// meteredSummaries charges the searches of alert rules for late and for overdue samples.
type meteredSummaries struct {
	query.Summaries
	readMeter
}

func (s meteredSummaries) ListChanges(ctx context.Context, epoch topology.Epoch, id tenant.ID, requests []inputs.ChangeRequest) ([]inputs.MetricChanges, error) {
	ctx, finish := s.beginRead(ctx)
	defer finish()
	return s.Summaries.ListChanges(ctx, epoch, id, requests)
}

func (s meteredSummaries) ListGaps(ctx context.Context, epoch topology.Epoch, id tenant.ID, requests []inputs.GapRequest) ([][]inputs.Report, error) {
	ctx, finish := s.beginRead(ctx)
	defer finish()
	return s.Summaries.ListGaps(ctx, epoch, id, requests)
}
