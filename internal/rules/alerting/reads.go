package alerting

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/rules/condition"
	"panedb/internal/rules/waiting"
)

// maxReplaySteps bounds the steps of a previous evaluator that one batch reads. It covers the default lateness window.
const maxReplaySteps = 48

// ruleRead is what one batch reads for one rule.
type ruleRead struct {
	state *alertRule
	// newSteps holds the steps that the rule evaluates for the first time.
	newSteps matrix.Steps
	segments []segmentRead
	// uncertain is the zero value unless the certain rows are read.
	uncertain uncertainStarts
	// needsOwnGroup reports that the read has ended with errSlowCorrection.
	needsOwnGroup bool
}

// segmentRead brings a segment to the epoch of the batch.
type segmentRead struct {
	*segment
	request    condition.Request
	rows       condition.Update
	overdue    condition.InputResult
	certain    condition.CertainRows
	certainErr error
	deleted    []condition.DeletedRows
}

// planRead asks for newSteps of the segment due, which may be nil, and for the changes of all steps that were read before.
// Of the steps of a previous evaluator it reads up to replayLimit per segment.
func (r *alertRule) planRead(due *segment, newSteps matrix.Steps, replayLimit int, admitted *admission) *ruleRead {
	planned := &ruleRead{state: r, newSteps: newSteps}
	for _, next := range r.segments {
		through := r.evaluatedAt
		if next == due && newSteps.Count > 0 {
			through = newSteps.End()
		}
		steps := next.listSteps(r.timeline.GetSettledTime(), through)
		heldCount := steps.CountThrough(next.readThrough)
		if steps.CountThrough(r.evaluatedAt) > heldCount+replayLimit {
			steps.Count = heldCount + replayLimit
		}
		if steps.Count == 0 {
			continue
		}
		isHistory := steps.Time(heldCount) <= next.definition.GetHistoryEnd()
		planned.segments = append(planned.segments, segmentRead{segment: next, request: condition.Request{
			Rule: next.definition, Steps: steps, HeldCount: heldCount, HeldEpoch: next.epoch, FailedTimes: r.timeline.ListFailedTimes(next.After, next.readThrough),
			NeedsPreviousValues: r.sizes.alertCount > 0, MaxRows: admitted.findMaxCount(r, steps.End()), MayBeLarge: isHistory || r.rowCount < 0 || r.rowCount > r.sizes.alertCount && r.health.Err != nil,
		}})
	}
	return planned
}

// isUnread reports that a segment has steps of a previous evaluator that this one has yet to read.
func (r *alertRule) isUnread(next *segment) bool {
	return next.listSteps(max(next.readThrough, r.timeline.GetSettledTime()), r.evaluatedAt).Count > 0
}

// splitReads returns batches of up to maxRows expected rows, the smallest results first. Rules that can share a query stay together.
func splitReads(reads []*ruleRead, maxRows int) (batches [][]*ruleRead) {
	rowCounts := map[string]int{}
	for _, read := range reads {
		expected, key := read.state.rowCount, read.state.rule.SharingKey
		if expected < 0 {
			expected = maxRows / maxUncountedResults
		}
		rowCounts[key] = max(rowCounts[key], expected)
	}
	slices.SortFunc(reads, func(a, b *ruleRead) int {
		first, second := a.state.rule.SharingKey, b.state.rule.SharingKey
		return cmp.Or(cmp.Compare(rowCounts[first], rowCounts[second]), cmp.Compare(first, second))
	})
	total := 0
	for _, read := range reads {
		added := rowCounts[read.state.rule.SharingKey]
		delete(rowCounts, read.state.rule.SharingKey)
		if len(batches) == 0 || added > 0 && total > 0 && total+added > maxRows {
			batches, total = append(batches, nil), 0
		}
		batches[len(batches)-1], total = append(batches[len(batches)-1], read), total+added
	}
	return batches
}

// runReads sets the results of each segmentRead.
func (r *groupRun) runReads(ctx context.Context, reads []*ruleRead) {
	var targets []*segmentRead
	var requests []condition.Request
	var inputRequests []condition.InputRequest
	for _, read := range reads {
		hasNoAlerts := read.state.getSizes().alertCount == 0
		for i, next := range read.segments {
			targets, requests = append(targets, &read.segments[i]), append(requests, next.request)
			inputRequests = append(inputRequests, r.newInputRequest(next, hasNoAlerts))
		}
	}
	var inputs sync.WaitGroup
	inputs.Go(func() { r.readInputs(ctx, targets, inputRequests) })
	updates := r.conditions.ReadRows(ctx, r.published, requests)
	inputs.Wait()
	deleted := r.conditions.ListDeletedRows(ctx, r.published, requests)
	for i, target := range targets {
		target.rows, target.deleted = updates[i], deleted[i]
	}
	targets, inputRequests = nil, nil
	for _, read := range reads { // A first alert needs the exact groups of all segments.
		hasRows := slices.ContainsFunc(read.segments, func(next segmentRead) bool { return next.rows.HasRows() })
		for i, next := range read.segments {
			if hasRows && next.overdue.OmitsLookups {
				targets, inputRequests = append(targets, &read.segments[i]), append(inputRequests, r.newInputRequest(next, false))
			}
		}
	}
	r.readInputs(ctx, targets, inputRequests)
	r.readCertainRows(ctx, reads)
}

// newInputRequest asks, for a segment without any step so far, which gaps have had no sample for a whole timeout.
func (r *groupRun) newInputRequest(read segmentRead, hasNoAlerts bool) condition.InputRequest {
	request := condition.InputRequest{Rule: read.definition, HasNoAlerts: hasNoAlerts}
	if read.readThrough <= read.After {
		request.QuietSince = r.publications.getEpochAt(r.start.Add(-waiting.Timeout * time.Millisecond))
	}
	return request
}

// readInputs takes requests that are parallel to targets.
func (r *groupRun) readInputs(ctx context.Context, targets []*segmentRead, requests []condition.InputRequest) {
	for i, result := range r.conditions.ReadInputs(ctx, r.published, requests, r.moment.GetMinEndTime()) {
		targets[i].overdue = result
	}
}
