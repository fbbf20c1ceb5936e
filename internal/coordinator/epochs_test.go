package coordinator

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/documents"
	"panedb/internal/coordinator/epoch"
	"panedb/internal/syncutil"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

func TestSingleNodePublishesHistoryAndRestartsAtANewAddress(t *testing.T) {
	t.Parallel()
	end := (time.Now().Add(-24*time.Hour).UnixMilli() / topology.PaneWidth) * topology.PaneWidth
	sizeCutoff := end - 2*time.Hour.Milliseconds()
	c := startCluster(t, 1, func(node *testNode) {
		node.config.InitialPeers, node.config.RetentionBytes, node.partitions.sizeCutoff = nil, 3000, sizeCutoff
	})
	node := c.nodes[0]
	published, err := node.ReadEpoch(c.ctx)
	require.NoError(t, err)
	require.Zero(t, published.Watermark)

	c.write(0, watermark.Write{Producer: 1, Series: 7, Timestamp: end - 100_000, Samples: 1})
	c.write(0, watermark.Write{Producer: 1, Series: 7, Timestamp: end - 90_000, Samples: 1})
	c.write(0, watermark.Write{Producer: 1, Series: 7, Timestamp: end - 80_000, Samples: 1})
	c.write(1, watermark.Write{Producer: 2, Timestamp: end - 1, Samples: 1})
	published, err = node.WaitEpoch(c.ctx, end)
	require.NoError(t, err)
	require.Equal(t, Published{Epoch: topology.Epoch{Number: published.Number, Watermark: end}, Producers: 2, LaggingProducers: 1, Lateness: topology.MaxLateness}, published)
	require.GreaterOrEqual(t, node.advanced.Load(), published.Number)
	lagging, err := node.ListLaggingProducers(c.ctx, tenant.Anonymous, 10)
	require.NoError(t, err)
	require.Equal(t, []watermark.LaggingProducer{{Newest: end - 80_000, Interval: 10_000}}, lagging)
	c.waitUntil(func(t *assert.CollectT) { assert.Equal(t, sizeCutoff, node.partitions.get(5).state.Get().Cutoff) })

	ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
	defer cancel()
	_, err = node.WaitEpoch(ctx, end+time.Hour.Milliseconds())
	require.ErrorIs(t, err, ErrWatermarkNotReached)

	c.crash(node)
	node.address = reserveAddress(t)
	c.start(node)
	c.waitUntilReady(node)
	restarted, err := node.ReadEpoch(c.ctx)
	require.NoError(t, err)
	require.Greater(t, restarted.Number, published.Number)
	require.GreaterOrEqual(t, restarted.Watermark, end)
	require.Equal(t, node.address, node.Status(c.ctx).Nodes[0].PeerAddress)
}

// Callers read the node's newest known epoch after a wait, as ListLaggingProducers does.
func TestNodeKnowsTheEpochThatItHasWaitedFor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	var waiters sync.WaitGroup
	for _, node := range c.nodes {
		waiters.Go(func() {
			for range 20 {
				published, err := node.WaitEpoch(c.ctx, 0)
				assert.NoError(t, err)
				assert.GreaterOrEqual(t, node.published.Get().Number, published.Number, "node %d", node.LocalNode())
			}
		})
	}
	waiters.Wait()
}

func TestEpochReadsAreLinearizableThroughCoordinatorChanges(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	var newest atomic.Uint64 // the highest epoch that any read has returned
	for round := 1; round <= 2; round++ {
		c.writeToAll()
		coordinator := c.findCoordinator()
		ctx, cancel := context.WithCancel(c.ctx)
		var readers sync.WaitGroup
		for _, node := range c.listRunning() {
			if node != coordinator {
				readers.Go(func() { readEpochsUntilCanceled(ctx, t, node.Service, &newest) })
			}
		}
		c.requireWriteCount(round)
		c.crash(coordinator)
		before := newest.Load()
		c.waitUntil(func(t *assert.CollectT) { assert.Greater(t, newest.Load(), before+2) })
		cancel()
		readers.Wait()
		c.start(coordinator)
		c.waitUntilReady(c.nodes...)
	}
	c.requireWriteCount(2)
}

func readEpochsUntilCanceled(ctx context.Context, t *testing.T, service *Service, newest *atomic.Uint64) {
	for index := 0; syncutil.Sleep(ctx, time.Millisecond); index++ {
		read, floor := service.ReadEpoch, newest.Load()
		if index%10 == 0 {
			read, floor = func(ctx context.Context) (Published, error) { return service.WaitEpoch(ctx, 0) }, floor+1
		}
		if published, err := read(ctx); err == nil {
			assert.GreaterOrEqual(t, published.Number, floor)
			for current := newest.Load(); published.Number > current && !newest.CompareAndSwap(current, published.Number); {
				current = newest.Load()
			}
		}
	}
}

func TestEpochIsFreshOnlyWhereItWasRecentlyOpened(t *testing.T) {
	var service Service
	require.False(t, service.isFresh(0))
	now := watermark.MonotonicNow()
	service.leadership.freshness.Store(&[2]epoch.Freshness{{Number: 9, OpenedAt: now}, {Number: 8, OpenedAt: now - epoch.MaxAge - 1}})
	require.Equal(t, []bool{false, false, true, false}, []bool{service.isFresh(7), service.isFresh(8), service.isFresh(9), service.isFresh(10)})
}

func TestMinorityServesNoEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	coordinator := c.findCoordinator()
	for _, node := range c.nodes {
		if node != coordinator {
			c.crash(node)
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err := coordinator.ReadEpoch(ctx)
	require.ErrorIs(t, err, ErrNoCoordinator)
}

func TestDocumentsReachEveryNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	for _, value := range [][]byte{[]byte("first"), []byte("second"), nil} {
		_, changed := c.nodes[0].GetDocument("plan")
		require.NoError(t, c.nodes[3].PutDocument(c.ctx, "plan", value))
		local, _ := c.nodes[3].GetDocument("plan")
		require.Equal(t, value, local)
		<-changed
		c.waitUntil(func(t *assert.CollectT) {
			for _, node := range c.nodes {
				actual, _ := node.GetDocument("plan")
				assert.Equal(t, value, actual)
			}
		})
	}
	require.ErrorIs(t, c.nodes[0].PutDocument(c.ctx, "plan", make([]byte, documents.MaxBytes+1)), documents.ErrTooLarge)
}

// A node outside the metadata group restarts without documents, and pulls them only after a directive.
// It is not parallel, for the reason of TestEpochIsReturnedWithTheDocumentsOfItsOpening.
func TestRestartedNodeReturnsNoEpochBeforeItHasTheDocuments(t *testing.T) {
	c := startCluster(t, 4)
	voters := c.findCoordinator().getCatalog().Groups[0].Replicas
	node := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return !slices.Contains(voters, node.LocalNode()) })]
	for name, readEpoch := range map[string]func() (Published, error){
		"ReadEpoch":     func() (Published, error) { return node.ReadEpoch(c.ctx) },
		"WaitEpoch":     func() (Published, error) { return node.WaitEpoch(c.ctx, 0) },
		"WaitPublished": func() (Published, error) { return node.WaitPublished(c.ctx, 0) },
		"SyncDocuments": func() (Published, error) { return node.SyncDocuments(c.ctx) },
	} {
		c.crash(node)
		// A value that is too large for a directive is always pulled.
		expected := append([]byte(name), make([]byte, maxPushedBytes)...)
		require.NoError(t, c.getNode(voters[0]).PutDocument(c.ctx, "rules", expected))
		c.start(node)
		_, err := readEpoch()
		require.NoError(t, err)
		actual, _ := node.GetDocument("rules")
		require.True(t, bytes.Equal(expected, actual), name)
	}
}

func BenchmarkReadEpoch(b *testing.B) {
	c := startCluster(b, 3)
	for _, node := range c.nodes {
		name := map[bool]string{true: "coordinator", false: "follower"}[node.IsCoordinator()]
		read := func() {
			if _, err := node.ReadEpoch(context.Background()); err != nil {
				b.Error(err)
			}
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
		b.Run(name+"-concurrent", func(b *testing.B) {
			b.SetParallelism(16)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					read()
				}
			})
		})
	}
}
