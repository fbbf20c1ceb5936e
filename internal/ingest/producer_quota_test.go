package ingest

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
)

// fixedTenants has limits that never change, without a rate.
type fixedTenants struct {
	Tenants
	config           runtimeconfig.Config
	isOverRate       bool
	rateRefusalCount int
}

func (*fixedTenants) RegisterTenant(context.Context, tenant.ID) error { return nil }
func (*fixedTenants) HasTenants() bool                                { return true }
func (*fixedTenants) CountRemoteSeries(tenant.ID) int                 { return 0 }
func (*fixedTenants) RecordWrite(tenant.ID, int, int, int)            {}

func (f *fixedTenants) RecordRateRefusal(tenant.ID)                  { f.rateRefusalCount++ }
func (f *fixedTenants) IsOverRate(tenant.ID) bool                    { return f.isOverRate }
func (f *fixedTenants) GetLimits(id tenant.ID) *runtimeconfig.Limits { return &f.config.Get(id).Limits }

func (n *testNode) setLimits(id tenant.ID, limits runtimeconfig.Limits) {
	tenants := &fixedTenants{config: runtimeconfig.Config{Overrides: map[tenant.ID]*runtimeconfig.Overrides{id: {Limits: limits}}}}
	n.service.config.Tenants, n.service.seriesQuota.tenants = tenants, tenants
}

func TestTenantLeavesProducersToOtherTenants(t *testing.T) {
	const maxProducers = 400
	batch, web := tenant.MustParse("batch"), tenant.MustParse("web")
	for maxSeries, expected := range map[int]int{20: maxProducers / 2, 300: 300, 0: maxProducers - maxProducers/reserveDivisor/4} {
		cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 1, limits: Limits{NodeMemoryBytes: maxProducers * seriesPerProducer * seriesBytes}})
		node := cluster.nodes[0]
		node.setLimits(batch, runtimeconfig.Limits{MaxSeries: maxSeries})
		cluster.closeEpoch(testNow - 1000)
		// Each run is a job of its own, whose series ends at once.
		writeRuns := func(id tenant.ID, first, count int) int {
			var request prompb.WriteRequest
			for run := first; run < first+count; run++ {
				series := newSeries(0, 1, "__name__", "m", "job", fmt.Sprint(run))
				series.Samples = append(series.Samples, prompb.Sample{Timestamp: testNow + 1, Value: math.Float64frombits(value.StaleNaN)})
				request.Timeseries = append(request.Timeseries, series)
			}
			serve := func(w http.ResponseWriter, r *http.Request) {
				node.service.ServeRemoteWrite(w, r.WithContext(tenant.NewContext(r.Context(), id)))
			}
			return sendRequest(serve, snappy.Encode(nil, marshalMessage(&request)), "Content-Type", protobufMediaType, "Content-Encoding", "snappy").Code
		}
		for first := 0; first < 2*maxProducers; first += 5 {
			writeRuns(batch, first, 5)
		}
		require.Equal(t, expected, node.partitions.CountProducers(), "with a limit of %d series", maxSeries)
		require.Equal(t, http.StatusBadRequest, writeRuns(batch, 2*maxProducers, 1))
		require.Equal(t, http.StatusNoContent, writeRuns(web, 0, (maxProducers-expected)/2))
	}
}
