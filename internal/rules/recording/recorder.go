package recording

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/ingest"
	"panedb/internal/query"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// storeInterval is the range, in milliseconds of event time, of the points that are stored
	// together. It spreads the cost of a series' labels over that many points.
	storeInterval = 300_000
	// maxStoreRange bounds that range while a name catches up.
	maxStoreRange = 3 * storeInterval
	// storeMemoryDivisor gives the memory of the points of one batch as a fraction of Config.MemoryLimit.
	storeMemoryDivisor = 64
	// A batch is sized by the series of earlier ones. If it turns out maxEstimateError times too large, its range is halved.
	maxEstimateError = 4
	maxWriteSeries   = 10_000
	// maxRefusalAge is the age from which refused points are stored beyond the series limits, so that they do not pile up.
	maxRefusalAge = ruleset.MaxBacklog / 2
)

// recorder is the state of the goroutine that stores points.
type recorder struct {
	// Every query from now on uses markers newer than expiredMarkers. Through their checked times, it
	// cannot mistake a recorded point for a client's sample. recentMarkers replace them once they expire.
	expiredMarkers, recentMarkers *recordingMarkers
	// lossCount is the length of the topology.LostEpochs that the boundaries of the owned names reflect.
	lossCount int
}

// ownedRecording is the state of a recorded name on its evaluating node.
type ownedRecording struct {
	// boundary is the time through which the name is stored, or 0 if that is not known. Only the recorder uses it.
	boundary int64
	// retryAt is the watermark before which the recorder skips the name.
	retryAt int64
	// maxRange, unless it is 0, shortens a batch after one that did not fit. Only the recorder uses it.
	maxRange int64
	// probedAt is the watermark of the last probe. Only the prober uses it.
	probedAt int64
	// probeHistories is keyed like ruleHealth. Only the prober uses it.
	probeHistories map[string]*probeHistory
	// checkedAt is the time of the last sample of checkedMetric that the recorder has written.
	checkedAt int64

	mutex sync.Mutex
	// seriesCount estimates the number of series, from probes and batches.
	seriesCount int
	// storedRange is the event time that this node has stored.
	storedRange int64
	// ruleHealth holds the outcome of each rule's newest step, by its PointsKey.
	ruleHealth  map[string]ruleeval.Health
	storeHealth ruleeval.Health
}

// getHealth returns the failure of either the rule or the storing of its name.
func (o *ownedRecording) getHealth(member *ruleset.Rule) ruleeval.Health {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if current := o.ruleHealth[member.PointsKey]; current.Err != nil || o.storeHealth.Err == nil {
		return current
	}
	return o.storeHealth
}

// needsSeriesCount reports that the batches so far may only have covered the time before the name's first samples.
func (o *ownedRecording) needsSeriesCount() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.seriesCount == 0 && o.storedRange <= ruleset.InitialHistory
}

// restoreSize continues from the samples of SizeMetric, so that a new evaluator need not evaluate the name to size its batches.
func (o *ownedRecording) restoreSize(sizes summary.Series) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if last := len(sizes.Values) - 1; last >= 0 && o.seriesCount == 0 && o.storedRange == 0 {
		o.seriesCount, o.storedRange = int(sizes.Values[last]), sizes.Timestamps[last]-sizes.Timestamps[0]
	}
}

// assignedRecording is a recorded name that this node evaluates.
type assignedRecording struct {
	*ruleset.Recording
	*ownedRecording
}

// assignRecordings returns this node's recorded names, those of one shard together.
func (s *Service) assignRecordings() (assigned []assignedRecording) {
	owners := s.GetAssignment()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	states := map[string]*ownedRecording{}
	for _, name := range owners.Set.RecordedNames {
		if candidate := owners.Set.Recordings[name]; owners.GetOwner(candidate.Rules[0]) == s.Config.Cluster.LocalNode() {
			states[name] = cmp.Or(s.ownedRecordings[name], &ownedRecording{ruleHealth: map[string]ruleeval.Health{}, probeHistories: map[string]*probeHistory{}})
			assigned = append(assigned, assignedRecording{candidate, states[name]})
		}
	}
	s.ownedRecordings = states
	slices.SortStableFunc(assigned, func(a, b assignedRecording) int { return cmp.Compare(a.Rules[0].ShardKey, b.Rules[0].ShardKey) })
	return assigned
}

// storeRequest asks for the points of a name in (after, through].
type storeRequest struct {
	assignedRecording
	after, through int64
	// isOverdue reports that at least maxStoreRange is due.
	isOverdue bool
	// isTooLarge reports that the estimate was far too low, and that a shorter range can be tried.
	isTooLarge bool

	// pointMarkers precede series.
	series, pointMarkers []summary.Series
	// markers precede the boundary.
	markers []ingest.Sample
	err     error
}

func (s *Service) runRecorder(ctx context.Context) {
	s.VisitQuietEpochs(ctx, func(published topology.Published) { s.storeFinalPoints(ctx, published) })
}

// storeFinalPoints stores one batch of the points that late samples can no longer change.
func (s *Service) storeFinalPoints(ctx context.Context, published topology.Published) {
	s.StartQueryOffsets(ctx)
	s.publishInputAge(ctx)
	s.expireLegacyDeletions(ctx, published)
	if published.Watermark == 0 || len(s.assignRecordings()) == 0 {
		return
	}
	start := s.GetClock()
	evaluationCtx, cancel := context.WithTimeout(work.WithMeter(ctx, &s.metrics.storeWork), ruleeval.EvaluationTimeout)
	defer cancel()
	requests := s.listStoreRequests(evaluationCtx, published, s.checkSettledSamples(evaluationCtx, published))
	reservation := s.pointMemory.NewReservation()
	defer reservation.Close()
	// Storing changes no answer, so it shares the cores with queries until it is overdue.
	canWait := !slices.ContainsFunc(requests, func(request *storeRequest) bool { return request.isOverdue })
	s.computeRecordedSeries(work.WithOrigin(evaluationCtx, work.Origin{IsReserved: !canWait}), published, requests, reservation)
	var stored []*storeRequest
	var markers []ingest.Sample
	for _, request := range requests {
		if errors.Is(request.err, budget.ErrExhausted) || errors.Is(request.err, query.ErrMemoryLimit) {
			request.maxRange = (request.through - request.after) / 2
		} else if request.err == nil {
			request.maxRange = min(2*request.maxRange, maxStoreRange)
		}
		if request.isTooLarge {
			continue
		} else if canWait && ruleeval.IsTransient(request.err) && evaluationCtx.Err() == nil {
			request.retryAt = published.Watermark + 1
			continue
		} else if request.err == nil {
			request.err = s.savePointMarkers(ctx, request.pointMarkers, s.newLimitCheck(published, request.through, request))
		}
		if request.err == nil {
			request.err = s.savePoints(ctx, request.series, request.after <= published.GetSettledTime()-maxRefusalAge, s.newLimitCheck(published, request.through, request))
		}
		if errors.Is(request.err, errStoringPaused) {
			continue
		} else if losesPoints(request.err) {
			request.retryAt = published.Watermark + storeInterval
		}
		request.mutex.Lock()
		if request.err == nil {
			request.seriesCount = max(len(request.series), request.seriesCount*3/4)
			request.storedRange += request.through - request.after
			request.markers = append(request.markers, ruleeval.NewMarker(SizeMetric, request.Name, request.through, float64(len(request.series))))
			stored = append(stored, request)
		}
		if evaluationCtx.Err() != nil && request.err != nil {
			request.seriesCount = min(2*request.seriesCount+1000, int(s.Config.MemoryLimit/storeMemoryDivisor/ruleeval.SeriesBytes)) // The next batch is smaller.
		}
		s.UpdateHealth(request.Rules[0], &request.storeHealth, start, request.err)
		request.mutex.Unlock()
		markers = append(markers, request.markers...)
	}
	if len(stored) > 0 && s.SaveSamples(ctx, markers) == nil {
		s.saveBoundaries(ctx, published, stored)
	}
}

// listStoreRequests returns the names that are due, the oldest first, as far as their estimated bytes fit one batch.
// A name that is not due because of checkErr is returned with that error.
func (s *Service) listStoreRequests(ctx context.Context, published topology.Published, checkErr error) (requests []*storeRequest) {
	assigned, bytes, maxBytes := s.assignRecordings(), int64(0), s.Config.MemoryLimit/storeMemoryDivisor
	s.discardLostBoundaries(assigned)
	slices.SortStableFunc(assigned, func(a, b assignedRecording) int { return cmp.Compare(a.boundary, b.boundary) })
	for _, owned := range assigned {
		if published.Watermark < owned.retryAt {
			continue
		}
		request := &storeRequest{assignedRecording: owned}
		if owned.boundary == 0 {
			s.loadBoundary(ctx, published, request)
		}
		if owned.boundary == 0 { // The request writes the name's first marker, or has failed.
			if request.through <= s.getStoreLimit(published) {
				requests = append(requests, request)
			}
			continue
		}
		// Another node can have stored the name while this one was paused, and the inputs of those steps can be deleted since.
		if markers := s.getCachedMarkers(); markers != nil {
			owned.boundary = max(owned.boundary, markers.getStoredTime(owned.Name, math.MaxUint64))
		}
		if request.after = owned.boundary; isHistory(s.GetRuleSet().Start, getLiveTime(s.GetRuleSet().Start, owned.Recording, published), request.after) {
			request.after = max(request.after, published.GetSettledTime()-ruleset.MaxBacklog)
		}
		request.through, request.err = s.getFinalTime(ctx, published, owned.Recording, request.after)
		if request.err == nil && request.through <= request.after && s.getDueTime(owned.Recording, published) > request.after {
			request.err = checkErr
		}
		request.isOverdue = s.getDueTime(owned.Recording, published) >= request.after+maxStoreRange
		request.through = min(request.through, request.after+maxStoreRange)
		for request.canShrink() && (request.estimateBytes() > maxBytes || owned.maxRange > 0 && request.through-request.after > owned.maxRange) {
			request.through -= (request.through - request.after) / 2
		}
		if request.err != nil || request.through > request.after && (bytes == 0 || bytes+request.estimateBytes() <= maxBytes) {
			requests, bytes = append(requests, request), bytes+request.estimateBytes()
		}
	}
	return requests
}

func (r *storeRequest) canShrink() bool { return r.through > r.after+topology.PaneWidth }

func (r *storeRequest) estimateBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return int64(r.seriesCount) * (ruleeval.SeriesBytes + ruleeval.SampleBytes*max(r.through-r.after, 0)/r.Rules[0].StepInterval)
}

// loadBoundary continues from the name's marker. If there is none, it makes request write one at the name's start.
func (s *Service) loadBoundary(ctx context.Context, published topology.Published, request *storeRequest) {
	markers := s.getCachedMarkers()
	if markers == nil || markers.epoch.Number < published.Number {
		markers, request.err = s.readMarkers(ctx, published)
	}
	if request.err != nil {
		return
	}
	request.boundary = markers.getStoredTime(request.Name, math.MaxUint64)
	request.restoreSize(markers.sizes[request.Name])
	start := int64(math.MaxInt64)
	for i := 0; request.boundary == 0 && request.err == nil && i < len(request.Rules); i++ {
		var since int64
		since, request.err = s.GetBoundary(ctx, published, request.Rules[i])
		start = min(start, since)
		if request.Rules[i].Since == 0 && request.err == nil {
			// The expression may have values before the start, where the name has none. No search ends off the pane grid.
			request.markers = []ingest.Sample{ruleeval.NewMarker(checkedMetric, request.Name, start-1, float64(start-topology.LookbackDelta))}
		}
	}
	request.after, request.through = start, start
}

// getDueTime returns the time through which the points of a name are due. Shards are due at different times, except for a deletion.
func (s *Service) getDueTime(r *ruleset.Recording, published topology.Published) int64 {
	final := published.GetSettledTime()
	for _, member := range r.Rules {
		final = min(final, published.GetSettledTime()-member.Lookahead)
	}
	phase := cell.AlignDown(int64(xxh3.HashString(r.Rules[0].ShardKey)%storeInterval), topology.PaneWidth)
	due := cell.AlignDown(final-phase, storeInterval) + phase
	for _, pending := range s.deletions.getValue().listPending(s.Config.Tenant) {
		if pending.Watermark <= final {
			due = max(due, pending.Watermark)
		}
	}
	return due
}

// checkSettledSamples writes checkedMetric for the names that are due, and updates s.recorder.
func (s *Service) checkSettledSamples(ctx context.Context, published topology.Published) error {
	markers, err := s.getMarkers(ctx, published)
	if err != nil {
		return err
	} else if !s.recorder.recentMarkers.isCurrent(published) {
		s.recorder.expiredMarkers, s.recorder.recentMarkers = s.recorder.recentMarkers, markers
	}
	var due []assignedRecording
	var checks []check
	for _, owned := range s.assignRecordings() {
		searched := ruleset.TimeRange{After: max(owned.checkedAt, markers.getCheckedTime(owned.Recording, published)), Through: s.getDueTime(owned.Recording, published)}
		if searched.After < searched.Through {
			due, checks = append(due, owned), append(checks, newSampleCheck(owned.Name, published, searched))
		}
	}
	times, err := s.evaluateChecks(ruleeval.WithReservedCapacity(ctx), s.Engine, published, checks)
	if err != nil || len(due) == 0 {
		return err
	}
	samples := make([]ingest.Sample, len(due))
	for i, owned := range due {
		samples[i] = ruleeval.NewMarker(checkedMetric, owned.Name, checks[i].steps.End(), float64(ruleeval.GetLastTime(times[i])))
	}
	refusal, err := s.AppendWithOptions(ctx, samples, ingest.AppendOptions{Recorded: true, BypassSeriesLimits: true})
	for i := 0; err == nil && refusal == nil && i < len(due); i++ {
		due[i].checkedAt = samples[i].Timestamp
	}
	return cmp.Or(err, refusal)
}

// getFinalTime returns the time through which the points of a name can be stored now.
func (s *Service) getFinalTime(ctx context.Context, published topology.Published, recorded *ruleset.Recording, after int64) (int64, error) {
	if s.recorder.expiredMarkers == nil {
		return after, nil
	}
	due := min(s.getDueTime(recorded, published), s.recorder.expiredMarkers.checkedTimes[recorded.Name])
	final := min(due, s.getStoreLimit(published), s.getReaderLimit(recorded))
	if final <= after {
		return final, nil
	} else if s.readsRunningRestore(recorded, after) || s.awaitsBackup(published, recorded, after) {
		return after, nil
	}
	saved, err := s.ReadSavedTimes(ctx, published, recorded.Rules, after)
	if err != nil {
		return after, err
	}
	markers, err := s.getMarkers(ctx, published)
	if err != nil {
		return after, err
	}
	for _, member := range recorded.Rules {
		// It waits for the alerts that it reads. If it reads long windows of other names, it
		// also waits for those to be stored, so that the windows stay in the partitions.
		limit, _ := saved.GetLimit(member)
		if limit < final || !member.IsSequential && s.getLastPushedDownStep(member, markers, published) < final && due < after+maxStoreRange {
			return after, nil
		}
	}
	return final, nil
}

// getLastPushedDownStep returns the time through which a rule's steps need no Views.ReadSamples.
func (s *Service) getLastPushedDownStep(member *ruleset.Rule, markers *recordingMarkers, published topology.Published) int64 {
	expansion := s.expandQuery(s.GetRuleSet(), member.Text, member.Tree, ruleset.ListSteps(0, member.StepInterval, member.StepInterval))
	uses := slices.Clone(expansion.Remaining)
	uses = slices.DeleteFunc(uses, func(use rewrite.Use) bool { return use.Rule.Name == member.Name || use.MinAge < 0 })
	return getLastStoredStep(uses, markers, published)
}

// computeRecordedSeries answers the requests that have no error yet.
func (s *Service) computeRecordedSeries(ctx context.Context, published topology.Published, requests []*storeRequest, memory *budget.Reservation) {
	var ruleRequests []*pointRequest
	var parents []*storeRequest
	for _, request := range requests {
		for i := 0; request.err == nil && request.through > request.after && i < len(request.Rules); i++ {
			member := request.Rules[i]
			added := &pointRequest{rule: member, text: member.Text, after: request.after, through: request.through}
			if request.canShrink() {
				added.maxBytes = maxEstimateError * s.Config.MemoryLimit / storeMemoryDivisor
			}
			ruleRequests, parents = append(ruleRequests, added), append(parents, request)
		}
	}
	s.computePoints(ctx, published, ruleRequests, memory)
	for i, computed := range ruleRequests {
		request := parents[i]
		if computed.err == nil {
			computed.Series, computed.err = s.completePoints(ctx, published, computed.rule, nil, computed.RulePoints, ruleset.TimeRange{After: computed.after, Through: computed.through})
		}
		request.series, request.err = ruleeval.MergeSeries(request.series, computed.Series), cmp.Or(request.err, computed.err)
		request.pointMarkers = append(request.pointMarkers, listDelayMarkers(request.Recording, computed.rule, computed.Series, request.after)...)
		request.isTooLarge = request.isTooLarge || computed.maxBytes > 0 && computed.bytes > computed.maxBytes
		for time := range computed.Failures {
			if time > request.after { // Earlier steps are stored, and their inputs can have changed since.
				request.markers = append(request.markers, ruleeval.NewMarker(failedMetric, computed.rule.PointsKey, time, 1))
			}
		}
	}
	for _, request := range requests {
		if request.err == nil && len(request.series) > 0 {
			var markers []summary.Series
			markers, request.err = s.listSourceMarkers(ctx, published.Epoch, request.Name, request.series, ruleset.TimeRange{After: request.after, Through: request.through})
			request.pointMarkers = append(request.pointMarkers, markers...)
		}
	}
}

// saveBoundaries completes requests, which were computed at an epoch. After an error their points are stored again.
func (s *Service) saveBoundaries(ctx context.Context, computedAt topology.Published, requests []*storeRequest) {
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	published, err := s.Config.Cluster.WaitEpoch(ctx, 0)
	var markers []summary.Series
	var through int64
	for _, request := range requests {
		marker := ruleeval.NewMarker(BoundaryMetric, request.Name, request.through, float64(published.Number))
		markers, through = append(markers, summary.Series{Labels: marker.Labels, Timestamps: []int64{marker.Timestamp}, Values: []float64{marker.Value}}), max(through, request.through)
	}
	// After a forced recovery, the points of these requests or of earlier ones may be lost.
	if err == nil && len(s.getLostEpochs()) == s.recorder.lossCount && s.savePoints(ctx, markers, true, s.newLimitCheck(computedAt, through, requests...)) == nil {
		for _, request := range requests {
			request.boundary = request.through
		}
	}
}
