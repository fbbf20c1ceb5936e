package rules

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/errid"
	"panedb/internal/rules/rewrite"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// errInputFailed fails the step of an alert rule that reads a failing recording rule.
var errInputFailed = errid.Define("rule-input-failed", errid.Execution)

func isInputFailure(err error) bool { return errors.Is(err, errInputFailed) }

const (
	// maxDepth bounds the recording rules that one evaluation passes through.
	maxDepth = 200
	// maxBatchReads bounds the rules whose points a query computes together.
	maxBatchReads = 16
	// minTime is before every sample, and far from overflowing.
	minTime = -1 << 60
)

// scope is the context value that tells the views for which rule a query runs.
type scope struct {
	// depth is the number of recording rules that the query is nested in.
	depth int
	// isStrict makes a read fail if a recording rule has failed in the last stepSpan
	// milliseconds of the read's range, or at its last step before them. Failures on
	// series that the read does not select are ignored.
	isStrict bool
	stepSpan int64
	// isBatch is false for the query of a client.
	isBatch bool
	// ignoresRules restricts the query to stored samples.
	ignoresRules bool
	// step is nil unless the query is one step of a sequential rule.
	step *sequenceStep
	// retained holds the deleted samples that every selector of the query also reads.
	retained []retainedSamples
}

// needsRawReads reports that every read of a view must be one of Views.ReadSamples.
func (s scope) needsRawReads() bool { return s.step != nil || len(s.retained) > 0 }

type scopeKey struct{}

func getScope(ctx context.Context) scope {
	current, _ := ctx.Value(scopeKey{}).(scope)
	return current
}

func withScope(ctx context.Context, current scope) context.Context {
	return context.WithValue(ctx, scopeKey{}, current)
}

type viewKey struct {
	rule           *rule
	text           string
	epoch          uint64
	after, through int64
	isStrict       bool
}

// Views implements query.Views. A recorded name is its stored samples, plus the
// points after its boundary, which are computed at the query's epoch.
type Views struct{ service *Service }

// GetViews returns the views of the recording rules.
func (s *Service) GetViews() Views { return Views{s} }

// Version implements query.Views.
func (v Views) Version() uint64 { return v.service.getRuleSet().version }

// WaitForEpoch implements query.Synchronizer. An epoch that opens after this node has a rule set
// opens after its commit, and the coordinator returns that epoch to no node that lacks the set.
func (v Views) WaitForEpoch(ctx context.Context) error {
	set := v.service.getRuleSet()
	if len(set.recordings) == 0 || set.hasEpoch.Load() {
		return nil
	}
	if err := set.epochWaits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer set.epochWaits.Release(1)
	if !set.hasEpoch.Load() {
		if _, err := v.service.config.Cluster.WaitEpoch(ctx, 0); err != nil {
			return err
		}
		set.hasEpoch.Store(true)
	}
	return nil
}

// IsView implements query.Views.
func (v Views) IsView(matchers []*labels.Matcher) bool {
	return len(v.service.getRuleSet().findRecordingRules(matchers)) > 0 || hasStepMatcher(matchers)
}

// ReadSamples implements query.Views.
func (v Views) ReadSamples(ctx context.Context, published topology.Published, selection summary.Selection) ([]summary.Series, error) {
	stored, err := v.service.config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	if err != nil {
		return nil, err
	}
	set := v.service.getRuleSet()
	stored = set.mergeRetainedSamples(getScope(ctx).retained, selection, stored)
	if step := getScope(ctx).step; step != nil {
		step.mutex.Lock()
		defer step.mutex.Unlock()
		stored = step.hideStoredPoints(stored, set.findRecordingRules(selection.MatcherSets[0]))
	}
	computed, err := v.service.readUnstoredPoints(ctx, published, set, selection)
	return mergeStoredSeries(stored, computed), err
}

// IsApproximate implements query.Approximator.
func (v Views) IsApproximate(text string) bool {
	set := v.service.getRuleSet()
	isApproximate := func(use rewrite.Use) bool { return set.allRules[use.Rule.Index].isApproximate }
	return set.hasApproximateRules && slices.ContainsFunc(v.service.parseQuery(set, text).uses, isApproximate)
}

// getLastVisibleTime returns the time through which a recording rule has been evaluated at an epoch.
func (r *rule) getLastVisibleTime(published topology.Published) int64 {
	return r.getVisibleTime(published.Watermark, math.MaxInt64)
}

// viewRead is the part of a selection that one rule answers.
type viewRead struct {
	pointRequest
	matchers []*labels.Matcher
	// The request may cover more than (minTime, maxTime], for the sake of the cache.
	minTime, maxTime int64
}

// readUnstoredPoints returns the selected points after the boundaries of their names.
func (s *Service) readUnstoredPoints(ctx context.Context, published topology.Published, set *ruleSet, selection summary.Selection) (result []summary.Series, err error) {
	if getScope(ctx).depth > maxDepth {
		return nil, errRuleResult.Errorf("recording rules read each other through more than %d levels", maxDepth)
	}
	var reads []*viewRead
	for _, matchers := range selection.MatcherSets {
		for _, selected := range set.findRecordingRules(matchers) {
			read := &viewRead{matchers: matchers, minTime: max(selection.MinTime, minTime) - 1, maxTime: min(selection.MaxTime, selected.getLastVisibleTime(published))}
			read.rule = selected
			if hasSteps, err := s.prepareRead(ctx, published, read); err != nil {
				return nil, err
			} else if hasSteps {
				reads = append(reads, read)
			}
		}
	}
	if err := s.checkNewestSteps(ctx, published, reads); err != nil {
		return nil, err
	}
	reservation := s.viewMemory.NewReservation()
	if work.GetOrigin(ctx).IsReserved {
		reservation = s.pointMemory.NewReservation()
	}
	defer reservation.Close()
	for batch := range slices.Chunk(reads, maxBatchReads) {
		s.answerReads(ctx, published, batch, reservation)
		for _, read := range batch {
			if err := read.checkFailures(getScope(ctx)); err != nil {
				return nil, err
			}
			selected := rulePoints{sliceSeries(filterSeries(read.series, [][]*labels.Matcher{read.matchers}), read.minTime, read.maxTime), read.failures}
			series, err := s.applyFrozenSteps(ctx, published, read.rule, read.matchers, selected, timeRange{max(read.minTime, read.after), read.maxTime})
			if err != nil {
				return nil, err
			}
			result = mergeSeries(result, series)
		}
	}
	return result, nil
}

// checkNewestSteps fails a strict read early. Finding each failed step of a longer range takes many queries.
func (s *Service) checkNewestSteps(ctx context.Context, published topology.Published, reads []*viewRead) error {
	current := getScope(ctx)
	for _, read := range reads {
		if !current.isStrict || current.step != nil || read.rule.isSequential || len(read.rule.getRisks()) == 0 && len(read.rule.inputs) == 0 ||
			len(read.rule.listRetainedSamples(read.rule.clampToLastStep(read.through))) > 0 {
			continue
		}
		newest := read.rule.newTask("count("+read.rule.recorded.Restrict(read.matchers).String()+")", read.rule.listEvaluatedSteps(read.through-1, read.through))
		runTasks(withScope(ctx, scope{isStrict: true, depth: current.depth + 1}), s.engine, published, &newest)
		if err := newest.getError(); isRuleFailure(err) {
			return newInputError(read.rule, err)
		}
	}
	return nil
}

func newInputError(input *rule, cause error) error {
	if isInputFailure(cause) {
		return cause
	}
	return errInputFailed.Errorf("the recording rule %s has failed: %s", input, cause.Error())
}

// prepareRead sets the request of read, and reports whether it has any step.
func (s *Service) prepareRead(ctx context.Context, published topology.Published, read *viewRead) (hasSteps bool, err error) {
	selected, step := read.rule, getScope(ctx).step
	markers, err := s.getMarkers(ctx, published)
	if err != nil {
		return false, err
	}
	boundary, err := s.getBoundary(ctx, published, selected)
	if step != nil {
		read.maxTime = min(read.maxTime, step.getLastVisibleTime(selected))
	}
	read.after, read.through = max(read.minTime, boundary), read.maxTime
	if err != nil || selected.recorded.GetNextSampleTime(read.after) > read.through {
		return false, err
	}
	if selected.isSequential {
		read.after = boundary
	} else if step != nil { // All steps of the reader share one request.
		read.after, read.through = max(read.minTime-(step.time-step.firstTime), boundary), step.through
	}
	read.after, read.text = cell.AlignDown(read.after, selected.interval), selected.text
	if selected.Until != 0 && read.through >= selected.recorded.EndTime {
		read.through = selected.recorded.EndTime
	} else {
		read.through = cell.AlignDown(read.through, selected.interval)
	}
	evaluatedAfter := selected.clampToLastStep(read.after) - max(topology.LookbackDelta, selected.interval)
	// The checks for failures on other series do not read retained samples.
	needsAllSeries := !getScope(ctx).isStrict && len(selected.getRisks()) > 0 && len(selected.listRetainedSamples(evaluatedAfter+1)) > 0
	if !selected.isSequential && selected.Limit == 0 && !needsAllSeries {
		read.restriction = selected.recorded.Restrict(read.matchers)
		read.text = read.restriction.String()
	}
	if read.text == selected.text || getScope(ctx).isStrict {
		return true, nil
	}
	checked := getScope(ctx).getCheckedRange(timeRange{evaluatedAfter, read.through})
	failed, err := s.runChecks(ctx, published, newFailureCheck(selected, markers, published, checked))
	if err != nil {
		return false, err
	}
	read.failedSteps = slices.Concat(markers.failedSteps[selected.pointsKey], failed[0])
	return true, nil
}

// answerReads reserves the points of reads in memory.
func (s *Service) answerReads(ctx context.Context, published topology.Published, reads []*viewRead, memory *budget.Reservation) {
	current := getScope(ctx)
	getKey := func(request *pointRequest) viewKey {
		return viewKey{request.rule, request.text, published.Number, request.after, request.through, current.isStrict}
	}
	var requests []*pointRequest
	for _, read := range reads {
		if cached, found := s.viewCache.Get(getKey(&read.pointRequest)); found {
			read.rulePoints = cached
		} else if current.step != nil && read.rule.isSequential {
			read.rulePoints, read.err = current.step.getPoints(ctx, read.rule, read.minTime, read.through)
		} else {
			requests = append(requests, &read.pointRequest)
			continue
		}
		read.err = cmp.Or(read.err, memory.Grow(estimateBytes(read.series)))
	}
	s.computePoints(ctx, published, requests, memory)
	for _, request := range requests {
		if request.err == nil {
			s.viewCache.Put(getKey(request), request.rulePoints, estimateBytes(request.series))
		}
	}
}

func (r *viewRead) checkFailures(current scope) error {
	if r.err != nil || !current.isStrict {
		return r.err
	}
	for time, err := range r.failures {
		if time >= cell.AlignDown(r.maxTime-current.stepSpan, r.rule.interval) && time <= r.maxTime {
			return newInputError(r.rule, err)
		}
	}
	return nil
}
