package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// newSizeCatalog spreads 12 partitions with three replicas over nodes 1 to holderCount of four.
func newSizeCatalog(holderCount int, last metadata.Node) *metadata.Catalog {
	last.ID = 4
	catalog := &metadata.Catalog{Nodes: map[topology.NodeID]metadata.Node{4: last}, Groups: make([]metadata.Group, 1)}
	for id := topology.NodeID(1); id <= 3; id++ {
		catalog.Nodes[id] = metadata.Node{ID: id, State: metadata.Active, Alive: true}
	}
	for partition := range 12 {
		var replicas []topology.NodeID
		for offset := range 3 {
			replicas = append(replicas, topology.NodeID(1+(partition+offset)%holderCount))
		}
		catalog.Groups = append(catalog.Groups, metadata.Group{Replicas: replicas, Desired: replicas})
	}
	return catalog
}

func TestReplicasOfAMissingMemberDoNotCountTowardTheSizeLimit(t *testing.T) {
	alive, dead, removed := metadata.Node{State: metadata.Active, Alive: true}, metadata.Node{State: metadata.Active}, metadata.Node{State: metadata.Lost}
	var limiter sizeLimiter
	now := time.Unix(1_800_000_000, 0)
	requireLimit := func(expected int64, catalog *metadata.Catalog, duration time.Duration) {
		t.Helper()
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Minute) {
			require.InDelta(t, expected, limiter.scaleLimit(900, catalog, 1, now), 1)
		}
	}
	requireLimit(900, newSizeCatalog(4, alive), 3*time.Hour)
	requireLimit(900, newSizeCatalog(4, dead), 10*time.Minute)
	requireLimit(1200, newSizeCatalog(3, dead), 48*time.Hour)
	limiter = sizeLimiter{} // a restart
	requireLimit(1200, newSizeCatalog(3, alive), 30*time.Minute)
	requireLimit(900, newSizeCatalog(4, alive), time.Hour)

	// A node that is removed and not replaced leaves less space for good.
	requireLimit(1200, newSizeCatalog(3, removed), surplusReplicaTimeout)
	requireLimit(900, newSizeCatalog(3, removed), time.Hour)
}

func TestReplicaThatCatchesUpLeavesNoRoomForOlderSamples(t *testing.T) {
	s := &Service{config: Config{Directory: t.TempDir(), Partitions: &fakePartitions{}, RetentionBytes: 1 << 20}}
	s.view.set(view{catalog: newSizeCatalog(3, metadata.Node{State: metadata.Lost})})
	for isCaughtUp, expectedCutoff := range map[bool]int64{true: 0, false: epoch.NearSizeLimit} {
		measured := s.measureUsage([]replica.Status{{Group: 1, CaughtUp: true}, {Group: 2, CaughtUp: isCaughtUp}}, &sizeLimiter{})
		require.Equal(t, expectedCutoff, measured.sizeCutoff)
		require.EqualValues(t, 2000, measured.diskBytes)
		_, isReported := measured.groups[2]
		require.Equal(t, isCaughtUp, isReported)
	}
}
