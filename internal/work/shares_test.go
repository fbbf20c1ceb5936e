package work

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
	"panedb/internal/wire"
)

var floodingTenant, otherTenant = tenant.MustParse("flooding"), tenant.MustParse("other")

// runClients runs jobs on one core for a minute. Each client has its own shape, and sends one job at a time.
func runClients(t *testing.T, queue *Queue, clientCounts map[tenant.ID]int, costs map[tenant.ID]time.Duration) map[tenant.ID]*atomic.Int64 {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	servedCosts, isBusy := map[tenant.ID]*atomic.Int64{}, make(chan struct{}, 1)
	for id, count := range clientCounts {
		served := new(atomic.Int64)
		servedCosts[id] = served
		for shape := range uint64(count) {
			clients.Go(func() {
				for ctx.Err() == nil {
					ticket, err := queue.Admit(WithOrigin(ctx, Origin{Tenant: id, Shape: shape}), costs[id])
					if err != nil {
						time.Sleep(time.Second)
						continue
					}
					isBusy <- struct{}{}
					time.Sleep(costs[id])
					<-isBusy
					served.Add(int64(costs[id]))
					ticket.Release()
				}
			})
		}
	}
	time.Sleep(time.Minute)
	cancel()
	clients.Wait()
	require.Empty(t, queue.shares)
	return servedCosts
}

func TestTenantsShareTheCoresByWeightWhateverTheirShapes(t *testing.T) {
	for _, weight := range []float64{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			queue := NewQueue(1)
			queue.SetWeights(func(id tenant.ID) float64 { return map[tenant.ID]float64{otherTenant: weight}[id] })
			served := runClients(t, queue, map[tenant.ID]int{floodingTenant: 100, otherTenant: 4},
				map[tenant.ID]time.Duration{floodingTenant: 10 * time.Millisecond, otherTenant: 50 * time.Millisecond})
			require.InEpsilon(t, weight, float64(served[otherTenant].Load())/float64(served[floodingTenant].Load()), 0.1)
		})
	}
}

func TestOriginKeepsItsTenantOnTheWire(t *testing.T) {
	for _, origin := range []Origin{{Shape: 128}, {Tenant: otherTenant, IsReserved: true}} {
		var encoder wire.Encoder
		origin.Encode(&encoder)
		require.Equal(t, origin, DecodeOrigin(wire.NewDecoder(encoder.Bytes)))
	}
}
