package diskspace

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/disk"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

const (
	// surplusReplicaTimeout is how long replicas that a node has gained do not count toward
	// Config.RetentionBytes. It allows for a node to be replaced, and for replicas to move back.
	surplusReplicaTimeout = time.Hour
	// maxObservationInterval is how much of a pause of the process counts toward surplusReplicaTimeout.
	maxObservationInterval = time.Minute
	// nearSizeLimitPercent of the limit leaves a node no room for older samples. The expiry of whole
	// blocks alone frees up to a quarter of the limit.
	nearSizeLimitPercent = 70
	// Expiry aims 1/sizeMarginDivisor below the limit, because the bytes that a cutoff frees are an estimate.
	sizeMarginDivisor = 20
	// sizeBaseFileName holds the sizeBase.
	sizeBaseFileName = "size-limit-base"
)

// sizeBase is the history of a node's replicas. Its durations count only the time for which
// the node has run, so a restart does not renew them, and neither a downtime nor a wrong clock ends them.
type sizeBase struct {
	// Minimums holds each count of the last surplusReplicaTimeout that is lower than all later ones, oldest first.
	Minimums []replicaCountSample
	// FillTimeout is the remaining time for which a node that was empty counts as holding at least an even share.
	FillTimeout time.Duration
	// Replicas holds those on the node's disk.
	Replicas map[replica.GroupID]heldReplica `json:",omitempty"`
}

type heldReplica struct {
	// Sequence is greater for a replica that was gained later, and 0 for those of the node's first observation.
	Sequence int
	// SurplusTimeout is the remainder of surplusReplicaTimeout.
	SurplusTimeout time.Duration
}

type replicaCountSample struct {
	Count float64
	Age   time.Duration
}

// advanceTime removes the counts that have expired.
func (b *sizeBase) advanceTime(elapsed time.Duration) {
	b.FillTimeout = max(b.FillTimeout-elapsed, 0)
	for index := range b.Minimums {
		b.Minimums[index].Age += elapsed
	}
	b.Minimums = slices.DeleteFunc(b.Minimums, func(sample replicaCountSample) bool { return sample.Age > surplusReplicaTimeout })
	for group, held := range b.Replicas {
		b.Replicas[group] = heldReplica{held.Sequence, max(held.SurplusTimeout-elapsed, 0)}
	}
}

// updateReplicas records the gains and losses of replicas, and returns the number that are no recent gain.
func (b *sizeBase) updateReplicas(replicaBytes map[replica.GroupID]int64) (settledCount int) {
	var gained heldReplica
	for _, held := range b.Replicas {
		gained = heldReplica{max(gained.Sequence, held.Sequence+1), surplusReplicaTimeout}
	}
	next := map[replica.GroupID]heldReplica{}
	for group := range replicaBytes {
		held, isKnown := b.Replicas[group]
		if !isKnown {
			held = gained
		}
		if next[group] = held; held.SurplusTimeout == 0 {
			settledCount++
		}
	}
	b.Replicas = next
	return settledCount
}

// sumOldestBytes returns the bytes of the baseCount replicas that were gained first. Of those gained together, the smallest count.
func (b *sizeBase) sumOldestBytes(replicaBytes map[replica.GroupID]int64, baseCount float64) (sum float64) {
	groups := slices.SortedFunc(maps.Keys(replicaBytes), func(first, second replica.GroupID) int {
		return cmp.Or(cmp.Compare(b.Replicas[first].Sequence, b.Replicas[second].Sequence), cmp.Compare(replicaBytes[first], replicaBytes[second]))
	})
	for index, group := range groups {
		sum += float64(replicaBytes[group]) * min(max(baseCount-float64(index), 0), 1)
	}
	return sum
}

// addCount records the current count, and returns the lowest of the last surplusReplicaTimeout.
func (b *sizeBase) addCount(count float64) float64 {
	b.Minimums = slices.DeleteFunc(b.Minimums, func(sample replicaCountSample) bool { return sample.Count >= count })
	b.Minimums = append(b.Minimums, replicaCountSample{Count: count})
	return b.Minimums[0].Count
}

// sizeLimiter derives a node's epoch.Report.SizeCutoff. Expiry cannot be undone, so the limit is
// raised in proportion to the bytes of the replicas that the node holds in place of another member.
type sizeLimiter struct {
	base sizeBase
	// observedAt is the time of the last call of scaleLimit, or zero.
	observedAt time.Time
	// savedData is the content of the file at path.
	savedData []byte
	path      string
}

// loadSizeLimiter continues with the base of the previous run, if it has saved one.
func loadSizeLimiter(directory string) *sizeLimiter {
	l := &sizeLimiter{path: filepath.Join(directory, sizeBaseFileName)}
	l.savedData, _ = os.ReadFile(l.path) // Without the file, scaleLimit estimates the base.
	if base, err := metadata.Decode[sizeBase](l.savedData); err == nil {
		l.base = base
	}
	return l
}

func (l *sizeLimiter) saveBase() error {
	data := metadata.Encode(l.base)
	if bytes.Equal(data, l.savedData) {
		return nil
	}
	err := disk.ReplaceFile(l.path, data, disk.FileMode)
	if err == nil {
		l.savedData = data
	}
	return err
}

// scaleLimit returns the limit for the replicas on the disk of self, which include those that are moving.
func (l *sizeLimiter) scaleLimit(limit int64, replicaBytes map[replica.GroupID]int64, catalog *metadata.Catalog, self topology.NodeID, now time.Time) int64 {
	replicaCounts, totalCount := map[topology.NodeID]int{}, 0
	for _, group := range catalog.Groups[1:] {
		totalCount += len(group.Desired)
		for _, id := range group.Desired {
			replicaCounts[id]++
		}
	}
	// A node without a saved base does not know whether a member was missing before.
	isMemberMissing, holderCount := len(l.base.Minimums) == 0, 0
	for _, node := range catalog.Nodes {
		if node.State != metadata.Lost && (replicaCounts[node.ID] > 0 || !node.Role.IsDedicated()) {
			isMemberMissing, holderCount = isMemberMissing || !node.Alive, holderCount+1
		}
	}
	if !l.observedAt.IsZero() {
		l.base.advanceTime(min(now.Sub(l.observedAt), maxObservationInterval))
	}
	l.observedAt = now
	ownCount, evenShare := float64(replicaCounts[self]), float64(totalCount)/float64(max(holderCount, 1))
	if l.base.FillTimeout > 0 {
		ownCount = max(ownCount, evenShare)
	}
	if isMemberMissing {
		ownCount = min(ownCount, evenShare)
	}
	baseCount := l.base.addCount(ownCount)
	if settledCount := l.base.updateReplicas(replicaBytes); l.base.FillTimeout == 0 {
		baseCount = min(baseCount, float64(settledCount)) // A gain can replace a smaller replica.
	}
	heldBytes, baseBytes := l.base.sumOldestBytes(replicaBytes, math.Inf(1)), l.base.sumOldestBytes(replicaBytes, max(baseCount, 1))
	return int64(min(float64(limit)*max(heldBytes/max(baseBytes, 1), 1), math.MaxInt64/100))
}
