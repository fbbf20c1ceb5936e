package ingest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"panedb/internal/topology"
)

// maxRoundBytes of request memory end a round early, which bounds the size of its messages and commands.
const maxRoundBytes = 24 << 20

// roundQueue holds the shares of all requests that wait for the end of the round; see package pacing.
type roundQueue struct {
	mutex     sync.Mutex
	shares    []*share
	sizeBytes int64
	timer     *time.Timer // ends the round, unless shares is empty
}

// usesRounds is false while a leader may be of a release that delays every message itself.
func (r *request) usesRounds() bool { return r.cluster.ClusterVersion >= topology.ClusterVersion4 }

// countNodes returns 0 until this node has the cluster map.
func (s *Service) countNodes() int {
	if cluster := s.config.View.Map(); cluster != nil {
		return len(cluster.Nodes)
	}
	return 0
}

// submitShares makes one attempt for each of shares, and returns when all have their replies.
func (r *request) submitShares(ctx context.Context, shares []*share) {
	s := r.service
	r.ctx = ctx
	r.unanswered.Add(len(shares))
	for _, share := range shares {
		share.request, share.class = r, r.classifyShare(share)
	}
	var delay time.Duration
	if r.usesRounds() {
		delay = s.admitArrival()
	}
	if delay == 0 {
		s.startDeliveries(slices.Clone(shares), false)
	} else {
		s.queueShares(shares, min(r.batch.GetUsedBytes(), maxSegmentBytes), delay)
	}
	r.unanswered.Wait()
}

func (s *Service) queueShares(shares []*share, sizeBytes int64, delay time.Duration) {
	q := &s.round
	q.mutex.Lock()
	if len(q.shares) == 0 {
		q.timer = time.AfterFunc(delay, s.finishRound)
	}
	q.shares = append(q.shares, shares...)
	q.sizeBytes += sizeBytes
	isFull := q.sizeBytes >= maxRoundBytes
	q.mutex.Unlock()
	if isFull {
		s.finishRound()
	}
}

func (s *Service) finishRound() {
	q := &s.round
	q.mutex.Lock()
	shares := q.shares
	if len(shares) > 0 {
		q.timer.Stop()
		q.shares, q.sizeBytes = make([]*share, 0, len(shares)+len(shares)/4), 0
	}
	q.mutex.Unlock()
	s.startDeliveries(shares, true)
}

// startDeliveries starts one delivery for each target of shares, which it keeps.
func (s *Service) startDeliveries(shares []*share, isDelayed bool) {
	for shares = sortShares(shares); len(shares) > 0; {
		length := 1
		for length < len(shares) && shares[length].route.target == shares[0].route.target {
			length++
		}
		go s.runDelivery(shares[:length:length], isDelayed)
		shares = shares[length:]
	}
}

// sortShares orders shares by target, partition and class, and otherwise by arrival.
func sortShares(shares []*share) []*share {
	type sortKey struct {
		destination uint64
		class       shareClass
		arrival     int
		share       *share
	}
	keys := make([]sortKey, len(shares))
	for index, share := range shares {
		keys[index] = sortKey{uint64(share.route.target)<<32 | uint64(share.partition), share.class, index, share}
	}
	slices.SortFunc(keys, func(left, right sortKey) int {
		if left.destination != right.destination {
			return cmp.Compare(left.destination, right.destination)
		}
		return cmp.Or(cmp.Compare(left.class, right.class), left.arrival-right.arrival)
	})
	for index := range keys {
		shares[index] = keys[index].share
	}
	return shares
}
