package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/store/runs"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// describeTenant returns what each method of a Reader shows, with labels in place of IDs.
func describeTenant(t *testing.T, s *testStore, tenantID tenant.ID, previous topology.Epoch) (results []any) {
	reader, err := s.OpenReader(s.epoch, tenantID)
	require.NoError(t, err)
	defer reader.Close()
	addResult := func(result any, err error) {
		require.NoError(t, err)
		results = append(results, result)
	}
	for _, matchers := range [][]*labels.Matcher{
		nil, {labels.MustNewMatcher(labels.MatchEqual, "__name__", "metric_1")}, {labels.MustNewMatcher(labels.MatchNotRegexp, "index", "1.*")},
		{labels.MustNewMatcher(labels.MatchEqual, tenant.Label, "a")}, {labels.MustNewMatcher(labels.MatchEqual, tenant.Label, "")},
	} {
		ids, err := reader.SelectExact(matchers, 0, math.MaxInt64)
		addResult(len(ids), err)
		require.NoError(t, reader.Scan(ids, 0, math.MaxInt64, func(index int, samples *Samples) {
			addResult(fmt.Sprint(reader.Labels(ids[index]), reader.AppendLabels(nil, ids[index]), samples.Timestamps, samples.Values), nil)
		}))
		selection := NewSelection(matchers)
		reader.UpdateSelection(selection, 0, math.MaxInt64)
		require.ElementsMatch(t, ids, selection.Runs.Expand())
		require.ElementsMatch(t, ids, reader.MatchSeries(matchers, runs.FromRange(0, s.GetNextSeriesID())).Expand())
		var table LabelTable
		var column LabelColumn
		table.Load(reader, ids)
		table.ReadColumn(&column, tenant.Label)
		require.Subset(t, []string{""}, column.Values)
		addResult(fmt.Sprint(table.ReadRows(nil, nil)), nil)
		addResult(reader.LabelNames(matchers, 0, math.MaxInt64, map[string]bool{}))
		addResult(reader.LabelValues("instance", matchers, 0, math.MaxInt64, map[string]bool{}))
		addResult(reader.LabelValues(tenant.Label, matchers, 0, math.MaxInt64, map[string]bool{}))
	}
	counts := map[string]int{}
	addResult(reader.CountSeriesByLabel(0, math.MaxInt64, func(name, value string, count int) { counts[name+"="+value] += count }))
	for _, metricName := range []string{"", "metric_1"} {
		changes, err := reader.ListLateChanges(metricName, previous, s.epoch)
		addResult(len(changes), err)
		for _, change := range changes {
			addResult(fmt.Sprint(reader.Labels(change.ID), change.MinTime, change.MaxTime), nil)
		}
	}
	return append(results, counts)
}

func TestEachTenantMatchesAPrivateStore(t *testing.T) {
	const interval = 300_000
	random, shared := rand.New(rand.NewPCG(1, 2)), openTestStore(t, Options{})
	tenants := []tenant.ID{tenant.Anonymous, tenant.MustParse("a"), tenant.MustParse("b")}
	private := []*testStore{openTestStore(t, Options{}), openTestStore(t, Options{}), openTestStore(t, Options{})}
	tenantByProducer := map[ProducerID]tenant.ID{}
	for round := int64(1); round <= 24; round++ {
		previous := shared.epoch
		for range 60 {
			// Instances are replaced, and a third of the samples are late.
			position, key := random.IntN(len(tenants)), newTestKey(fmt.Sprint("host-", round/3+random.Int64N(2)), random.IntN(12))
			timestamp, values := round*interval-random.Int64N(3*interval/2)+interval, []float64{random.Float64()}
			var outcomes [2]Outcome
			private[position].Append(timestamp, []SeriesID{private[position].CreateSeries(key)}, values, outcomes[:1], 0)
			key = tenants[position].AppendLabel(key)
			id := shared.CreateSeries(key)
			shared.Append(timestamp, []SeriesID{id}, values, outcomes[1:], 0)
			require.Equal(t, outcomes[0], outcomes[1])
			require.Equal(t, ComputeProducer(key), shared.ProducerOf(id))
			require.Contains(t, []tenant.ID{{}, tenants[position]}, tenantByProducer[shared.ProducerOf(id)])
			tenantByProducer[shared.ProducerOf(id)] = tenants[position]
		}
		shared.advance((round + 1) * interval)
		if round%2 == 0 {
			shared.checkpoint()
			shared.background.Wait()
		}
		for position, tenantID := range tenants {
			private[position].advance((round + 1) * interval)
			require.Equal(t, describeTenant(t, private[position], tenant.Anonymous, previous), describeTenant(t, shared, tenantID, previous), "tenant %s, round %d", tenantID, round)
		}
	}
	require.NotEmpty(t, shared.current.Load().archives)
	_, err := shared.OpenReader(shared.epoch, tenant.ID{})
	require.ErrorIs(t, err, tenant.ErrMissing)
}
