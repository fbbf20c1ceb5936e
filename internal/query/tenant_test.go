package query_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/work"
)

// testTenant has the same samples in a shared cluster and in a private one.
type testTenant struct {
	id      tenant.ID
	engines []*query.Engine
	private *querytest.Cluster
	writes  []querytest.Write
}

func (x *testTenant) appendSamples(shared *querytest.Cluster, now int64) {
	for ; len(x.writes) > 0 && x.writes[0].Arrival <= now; x.writes = x.writes[1:] {
		write := x.writes[0]
		x.private.Append(write.Labels, write.Timestamp, write.Value)
		partition := shared.Stores[shared.Map.PartitionOfLabels(write.Labels)]
		id := partition.CreateSeries(x.id.AppendLabel(serieskey.Append(nil, write.Labels)))
		partition.Append(write.Timestamp, []store.SeriesID{id}, []float64{write.Value}, make([]store.Outcome, 1), 0)
	}
	x.private.Replay(nil, now)
}

// newTestTenants gives two tenants identical labels and different values, and a third other series.
func newTestTenants(t *testing.T, random *rand.Rand, shared *querytest.Cluster, duration int64) (tenants []*testTenant) {
	common := querytest.GenerateHistory(random, 4, duration)
	for index, name := range []string{"anonymous", "a", "b"} {
		x := &testTenant{id: tenant.MustParse(name), private: querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 2}), writes: slices.Clone(common)}
		for i := range x.writes {
			if !math.IsNaN(x.writes[i].Value) {
				x.writes[i].Value *= float64(1 + 2*index)
			}
		}
		for _, engine := range shared.Engines {
			x.engines = append(x.engines, engine.ForTenant(x.id))
		}
		tenants = append(tenants, x)
	}
	tenants[2].writes = querytest.GenerateHistory(random, 6, duration)
	return tenants
}

func TestEachTenantMatchesAPrivateClusterUnderEveryPlacement(t *testing.T) {
	forEachSeed(t, 2, func(t *testing.T, random *rand.Rand) {
		const duration = 12 * 60_000
		shared := querytest.NewCluster(t, querytest.Options{NodeCount: 2, PartitionCount: 4})
		tenants := newTestTenants(t, random, shared, duration)
		texts := []string{`load`, `sum without (instance) (rate(requests_total[1m]))`, `count({instance=~".+"})`, `load > 3`, `absent(load{instance="host-5"})`}
		for range 12 {
			texts = append(texts, querytest.Generator{Random: random}.GenerateQuery(random.IntN(3)))
		}
		var summaries []compiler.Summary
		for _, needed := range querytest.ListSummaries(texts...) {
			for _, x := range tenants {
				needed.Tenant = x.id
				summaries = append(summaries, needed)
			}
		}
		for round := range int64(duration / 30_000) {
			now := querytest.HistoryStart + (round+1)*30_000
			for _, x := range tenants {
				x.appendSamples(shared, now)
			}
			shared.Replay(nil, now)
			if round%4 == 0 {
				shared.Checkpoint()
				shared.SetMaintained(80, [][]compiler.Summary{nil, summaries, pickCandidates(random, summaries)}[round/4%3]...)
				shared.WaitWarm()
			}
			for _, text := range texts {
				request := generateRequest(random, text, shared.Epoch().Watermark)
				for _, x := range tenants {
					requireSameAnswer(t, request, x.private.Engines[0], x.engines...)
				}
			}
		}
		require.Positive(t, min(shared.MaintainedSteps.Load(), shared.RebuiltSteps.Load(), shared.CachedSteps.Load(), shared.ForwardedQueries.Load()))
		for _, x := range tenants {
			require.Equal(t, readAllMetadata(t, x.private.Engines[0]), readAllMetadata(t, x.engines[0]))
		}
	})
}

func readAllMetadata(t *testing.T, engine *query.Engine) []any {
	request := query.MetadataRequest{Start: math.MinInt64, End: math.MaxInt64}
	series, err := engine.Series(t.Context(), request)
	require.NoError(t, err)
	names, err := engine.LabelNames(t.Context(), request)
	require.NoError(t, err)
	values, err := engine.LabelValues(t.Context(), "instance", request)
	require.NoError(t, err)
	require.NotEmpty(t, values.Values)
	return []any{series.Series, names.Values, values.Values}
}

// This is an expected failure: a tenant's parses should wait, or be refused, while the fair queue gives the only core to another.
func TestQueriesOfAFloodAreParsedOutsideTheFairQueue(t *testing.T) {
	queue := work.NewQueue(1)
	flooding := newEngine(newSmallCluster(t), func(config *query.Config) { config.Queue = queue }).ForTenant(tenant.MustParse("flooding"))
	ticket, err := queue.Admit(work.WithOrigin(t.Context(), work.Origin{Tenant: tenant.MustParse("other")}), time.Microsecond)
	require.NoError(t, err)
	defer ticket.Release()
	for count := range 150 {
		_, err := flooding.Instant(t.Context(), query.Request{Query: nestCalls(count, "abs(", "unknown_function(clock)", ")")})
		require.ErrorContains(t, err, `unknown function with name "unknown_function"`, "unexpected pass")
	}
}
