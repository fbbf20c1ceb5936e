package ingest

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"panedb/internal/partition"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// A leader sees the series of other leaders only once its own replicas have applied them. Near a
// limit it therefore records a claim first, then reads the other leaders' series and claims, and
// proposes only if the sum is within the limit. Of two concurrent claims, at least one sees the other.
//
// The messages of countSeriesMethod:
//
//	request  = version:byte count (group:8)*
//	response = version:byte count (partition inGroup* total)*
const countSeriesMethod = "ingest.count-series"

const (
	// verifiedFreeCount is the free capacity below which claims are verified.
	verifiedFreeCount = 1 << 20
	// countSeriesTimeout bounds the wait for a peer, after which the local replicas' counts apply.
	countSeriesTimeout = time.Second
)

// claim counts the new series of one command in flight.
type claim struct {
	partition         topology.PartitionID
	counts            partition.SeriesCounts
	indexes           []int // of the samples of those series in the share
	needsVerification bool
	// tenant is the limit of those series. A share that has keys is of one request, and so of one tenant.
	tenant tenantQuota
	// isPaused is set if the series are those of resolution.pausedIndexes.
	isPaused bool
}

// claimedCounts holds, by partition, the active and claimed series of some groups and then of all.
type claimedCounts map[topology.PartitionID][]int

// countClaimedSeries counts a series twice between its apply and the release of its claim.
func (q *seriesQuota) countClaimedSeries(groups []partition.SeriesGroup) claimedCounts {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	counts := claimedCounts{}
	for _, local := range q.partitions.List() {
		counts[local.ID()] = make([]int, len(groups)+1)
		local.AddActiveSeries(counts[local.ID()], groups)
	}
	for pending := range q.claims {
		if row := counts[pending.partition]; row != nil {
			pending.counts.AddTo(row, groups)
		}
	}
	return counts
}

// listExceededClaims returns those of claims for which counts exceed a limit.
func (q *seriesQuota) listExceededClaims(claims []*claim, groups []partition.SeriesGroup, counts claimedCounts) (exceeded []*claim) {
	for index, group := range groups {
		total, inGroup := 0, 0
		for _, row := range counts {
			total, inGroup = total+row[len(groups)], inGroup+row[index]
		}
		usage := q.partitions.CountActiveSeries(group)
		freeInNode, _ := q.countFreeSeries(usage)
		exceedsGroup, exceedsNode := inGroup > q.maxPerGroup, total > q.maxTotal || inGroup-usage.InGroup > freeInNode
		for _, pending := range claims {
			if (exceedsGroup || exceedsNode && !pending.isPaused) && pending.counts.ByGroup[group] > 0 && !slices.Contains(exceeded, pending) {
				exceeded = append(exceeded, pending)
			}
		}
	}
	return exceeded
}

// verifyClaims returns those of claims that would exceed a limit on this node or of their tenant, and the usage of their followers.
func (s *Service) verifyClaims(cluster *topology.Map, claims []*claim) (exceeded []*claim, usage followerUsage) {
	survey := s.joinSurvey(claims)
	<-survey.done
	groups, counts := survey.groups, survey.counts
	usage = sumFollowerUsage(cluster, listFollowers(cluster, claims, survey.localCounts), groups, claims, counts)
	exceeded = s.seriesQuota.listExceededClaims(claims, groups, survey.localCounts)
	for _, pending := range claims {
		if pending.tenant.maxCount > 0 && pending.tenant.isExceeded(groups, counts) {
			exceeded = append(exceeded, pending)
		}
	}
	return exceeded, usage
}

// seriesSurvey is one reading of the peers' counts, which starts after all of its claims were recorded.
type seriesSurvey struct {
	claims []*claim
	// The results are set before done is closed. localCounts is the part of counts for the local replicas.
	done                chan struct{}
	groups              []partition.SeriesGroup
	counts, localCounts claimedCounts
}

// surveyQueue runs one seriesSurvey at a time, so the calls of a busy node do not grow with its messages.
type surveyQueue struct {
	mutex     sync.Mutex
	next      *seriesSurvey // nil if no claim waits
	isRunning bool
}

// joinSurvey adds claims to the next survey.
func (s *Service) joinSurvey(claims []*claim) *seriesSurvey {
	q := &s.surveys
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		q.next = &seriesSurvey{done: make(chan struct{})}
	}
	q.next.claims = append(q.next.claims, claims...)
	if !q.isRunning {
		q.isRunning = true
		go func() {
			for survey := q.takeNext(); survey != nil; survey = q.takeNext() {
				s.runSurvey(survey)
			}
		}()
	}
	return q.next
}

func (q *surveyQueue) takeNext() (survey *seriesSurvey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	survey, q.next, q.isRunning = q.next, nil, q.next != nil
	return survey
}

func (s *Service) runSurvey(survey *seriesSurvey) {
	defer close(survey.done)
	ctx, cancel := context.WithTimeout(context.Background(), countSeriesTimeout)
	defer cancel()
	var groups []partition.SeriesGroup
	cluster, hasTenantLimit := s.config.View.Map(), false
	for _, pending := range survey.claims {
		if groups = slices.AppendSeq(groups, maps.Keys(pending.counts.ByGroup)); pending.tenant.maxCount > 0 {
			groups, hasTenantLimit = append(groups, pending.tenant.group), true
		}
	}
	slices.Sort(groups)
	groups = slices.Compact(groups)
	request := wire.Encoder{Bytes: []byte{peerVersion}}
	request.Count(len(groups))
	for _, group := range groups {
		request.Uint64(uint64(group))
	}
	counts := s.seriesQuota.countClaimedSeries(groups)
	// The copy shares its rows with counts, and so gets the peers' counts of those partitions.
	survey.groups, survey.counts, survey.localCounts = groups, counts, maps.Clone(counts)
	peers := listFollowers(cluster, survey.claims, counts)
	for id := range topology.PartitionID(len(cluster.Partitions)) {
		if counts[id] == nil && !hasTenantLimit {
			continue
		}
		if leader := s.config.View.Leader(id); leader != 0 && leader != s.config.View.LocalNode() && !slices.Contains(peers, leader) {
			peers = append(peers, leader)
		}
	}
	responses := make([]*wire.Decoder, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		// An unreachable peer must not stop the creation of series.
		calls.Go(func() { responses[index], _ = s.callPeer(ctx, peer, countSeriesMethod, request.Bytes) })
	}
	calls.Wait()
	for _, response := range responses {
		if response != nil {
			counts.mergeResponse(response, len(groups)+1, len(cluster.Partitions))
		}
	}
}

// mergeResponse raises the counts to those of a peer.
func (c claimedCounts) mergeResponse(response *wire.Decoder, rowLength, partitionCount int) {
	for range response.Count() {
		id := response.Uvarint()
		if id >= uint64(partitionCount) {
			return
		}
		row := c[topology.PartitionID(id)]
		if row == nil {
			row = make([]int, rowLength)
			c[topology.PartitionID(id)] = row
		}
		for index := range row {
			row[index] = max(row[index], int(response.Uvarint()))
		}
	}
}

func (s *Service) handlePeerSeriesCount(_ context.Context, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	decoder.Version(countSeriesMethod, peerVersion)
	groups := make([]partition.SeriesGroup, decoder.Count())
	for index := range groups {
		groups[index] = partition.SeriesGroup(decoder.Uint64())
	}
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	counts, response := s.seriesQuota.countClaimedSeries(groups), wire.Encoder{Bytes: []byte{peerVersion}}
	response.Count(len(counts))
	for id, row := range counts {
		response.Uvarint(uint64(id))
		for _, count := range row {
			response.Count(count)
		}
	}
	return response.Bytes, nil
}
