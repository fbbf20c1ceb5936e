package diskspace

import (
	"slices"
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
			heldCount := len(slices.DeleteFunc(slices.Clone(catalog.Groups), func(group metadata.Group) bool { return !group.HasMember(1) }))
			require.InDelta(t, expected, limiter.scaleLimit(900, newEqualReplicas(heldCount, 900), catalog, 1, now), 1)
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

// newTestManager returns that of node 1, whose expiry would cut at time 77.
func newTestManager(directory string, limit int64) *Manager {
	return NewManager(Config{Directory: directory, Node: 1, RetentionBytes: limit, CutoffForSize: func(int64) int64 { return 77 }})
}

func TestRestartWithSurplusReplicasExpiresNothing(t *testing.T) {
	directory := t.TempDir()
	alive, removed := metadata.Node{State: metadata.Active, Alive: true}, metadata.Node{State: metadata.Lost}
	measureAtStart := func(limit int64, catalog *metadata.Catalog, heldCount int) int64 {
		return newTestManager(directory, limit).ComputeSizeCutoff(catalog, newEqualReplicas(heldCount, int64(1000*heldCount)), true)
	}
	require.Equal(t, int64(epoch.NearSizeLimit), measureAtStart(10_000, newSizeCatalog(4, alive), 9))
	require.Equal(t, int64(epoch.NearSizeLimit), measureAtStart(10_000, newSizeCatalog(4, alive), 12), "the catalog is from before the moves")
	require.Equal(t, int64(epoch.NearSizeLimit), measureAtStart(10_000, newSizeCatalog(3, removed), 12), "the member was just removed")
	require.EqualValues(t, 77, measureAtStart(8000, newSizeCatalog(4, alive), 9))
	require.Equal(t, int64(epoch.NearSizeLimit), measureAtStart(8000, nil, 9), "no coordinator has confirmed the catalog")
}

// newCountCatalog gives node 1 ownCount of 36 replicas, and nodes 2 to 4 the others.
func newCountCatalog(ownCount int) *metadata.Catalog {
	catalog := newSizeCatalog(4, metadata.Node{State: metadata.Active, Alive: true})
	for partition := range 12 {
		replicas := []topology.NodeID{2, 3, 4}
		if partition < ownCount {
			replicas[partition%3] = 1
		}
		catalog.Groups[1+partition] = metadata.Group{Replicas: replicas, Desired: replicas}
	}
	return catalog
}

func TestEachGainOfReplicasRaisesTheSizeLimitForOneHour(t *testing.T) {
	for _, restartMinutes := range []int{1000, 20} {
		directory, now := t.TempDir(), time.Unix(1_800_000_000, 0)
		limiter := loadSizeLimiter(directory)
		limits := map[int]int64{}
		for minute := range 130 {
			if now = now.Add(time.Minute); minute%restartMinutes == 1 {
				require.NoError(t, limiter.saveBase())
				limiter, now = loadSizeLimiter(directory), now.Add(24*time.Hour)
			}
			ownCount := 8
			if minute >= 60 {
				ownCount = 12
			} else if minute >= 5 {
				ownCount = 10
			}
			limits[minute] = limiter.scaleLimit(1000, newEqualReplicas(ownCount, 1000), newCountCatalog(ownCount), 1, now)
		}
		for minute, expected := range map[int]int64{4: 1000, 59: 1250, 60: 1500, 75: 1200, 119: 1200, 129: 1000} {
			require.InDelta(t, expected, limits[minute], 1, "minute %d, with a restart every %d minutes", minute, restartMinutes)
		}
	}
}

func TestSizeLimitAppliesToAJoiningNode(t *testing.T) {
	directory := t.TempDir()
	computeCutoff := func(heldCount int, diskBytes int64) int64 {
		return newTestManager(directory, 10_000).ComputeSizeCutoff(newCountCatalog(heldCount), newEqualReplicas(heldCount, diskBytes), true)
	}
	require.Zero(t, computeCutoff(0, 0))
	require.Zero(t, computeCutoff(2, 2000))
	require.EqualValues(t, 77, computeCutoff(9, 10_100))
	require.Equal(t, int64(epoch.NearSizeLimit), computeCutoff(12, 13_000), "3 replicas exceed the even share")
}

// newEqualReplicas divides totalBytes among the first count partitions.
func newEqualReplicas(count int, totalBytes int64) map[replica.GroupID]int64 {
	replicaBytes := map[replica.GroupID]int64{}
	for index := range count {
		replicaBytes[replica.PartitionGroup(topology.PartitionID(index))] = totalBytes / int64(count)
	}
	return replicaBytes
}

func TestSizeLimitRisesByTheBytesOfAGainedReplica(t *testing.T) {
	for name, test := range map[string]struct {
		gainedBytes, expected int64
		losesReplica          bool
	}{
		"large": {gainedBytes: 800, expected: 2000}, "small": {gainedBytes: 8, expected: 1010}, "large for small": {gainedBytes: 700, expected: 2000, losesReplica: true},
	} {
		directory, now, replicaBytes := t.TempDir(), time.Unix(1_800_000_000, 0), newEqualReplicas(8, 800)
		limiter := loadSizeLimiter(directory)
		scaleLimit := func() int64 {
			now = now.Add(time.Minute)
			return limiter.scaleLimit(1000, replicaBytes, newCountCatalog(len(replicaBytes)), 1, now)
		}
		require.EqualValues(t, 1000, scaleLimit(), name)
		if replicaBytes[replica.PartitionGroup(11)] = test.gainedBytes; test.losesReplica {
			delete(replicaBytes, replica.PartitionGroup(0))
		}
		for range 55 {
			require.InDelta(t, test.expected, scaleLimit(), 1, name)
		}
		require.NoError(t, limiter.saveBase())
		limiter = loadSizeLimiter(directory)
		require.InDelta(t, test.expected, scaleLimit(), 1, "%s, after a restart", name)
		for range 10 {
			scaleLimit()
		}
		require.EqualValues(t, 1000, scaleLimit(), "%s, after an hour", name)
	}
}

// Package allocation has that hour to move a replica off the node.
func TestGainedReplicaCountsTowardTheSizeLimitAfterAnHour(t *testing.T) {
	const limit, bytesPerReplica = 1000, 120
	limiter, now := loadSizeLimiter(t.TempDir()), time.Unix(1_800_000_000, 0)
	var excessBytes int64
	for minute := range 70 {
		ownCount := 8 + min(minute/5, 1)
		usedBytes := int64(ownCount) * bytesPerReplica
		now = now.Add(time.Minute)
		excessBytes = usedBytes - limiter.scaleLimit(limit, newEqualReplicas(ownCount, usedBytes), newCountCatalog(ownCount), 1, now)
		require.True(t, excessBytes <= 0 || minute >= 60, "minute %d", minute)
	}
	require.Positive(t, excessBytes)
}
