package rules

import (
	"context"
	"math"
	"slices"
	"strconv"

	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// maxProbeSteps bounds the steps of one probe. Storing finds the failures of the others.
const maxProbeSteps = 40

// probe checks the newest steps of one recorded name, at every pane. Its points are stored much later.
type probe struct {
	assignedRecording
	// counts holds the series count of each current rule. It is evaluated only if one of risks is not empty.
	counts map[*rule]*task
	risks  map[*rule][]*task
	// rechecks holds the risks at the steps that are marked as failed, which late samples may have repaired.
	rechecks map[*rule][]*task
	// isFirst asks for the count at the last step in any case.
	isFirst bool
	// written gives the times of the samples that clients have written under the name.
	written *task
}

func (s *Service) runProber(ctx context.Context) {
	s.visitQuietEpochs(ctx, s.throttleDuringHistory(func(published topology.Published) { s.probeRecordings(ctx, published) }))
}

// probeRecordings updates the health of this node's recording rules, and writes their markers.
func (s *Service) probeRecordings(ctx context.Context, published topology.Published) {
	if published.Watermark == 0 || len(s.getRuleSet().recordings) == 0 {
		return
	}
	start := s.getClock()
	ctx, cancel := context.WithTimeout(work.WithMeter(ctx, &s.metrics.probeWork), evaluationTimeout)
	defer cancel()
	known, err := s.getMarkers(ctx, published)
	if err != nil {
		known = &recordingMarkers{} // The next probe rechecks the failures.
	}
	var probes []probe
	var risks, counts, written []*task
	for _, owned := range s.assignRecordings() {
		if published.Watermark <= owned.probedAt && owned.isProbed() {
			continue
		}
		added := newProbe(owned, published)
		probes, written = append(probes, added), append(written, added.written)
		added.addRechecks(known, published)
		for member, tasks := range added.risks {
			risks = append(append(risks, tasks...), added.rechecks[member]...)
		}
	}
	if len(probes) > 0 {
		_, _ = s.getHistory(ctx, published) // The sooner a change is seen, the fewer points it is presumed to affect.
	}
	runTasks(ctx, s.engine, published, risks...)
	for _, pending := range probes {
		counts = pending.appendNeededCounts(counts)
	}
	runTasks(ctx, s.engine, published, counts...)
	runTasks(withScope(ctx, scope{ignoresRules: true}), s.engine, published, written...)
	var markers []ingest.Sample
	for _, finished := range probes {
		markers = finished.appendRepairs(finished.appendMarkers(markers), known)
	}
	saveErr := s.saveSamples(ctx, markers)
	for _, finished := range probes {
		finished.mutex.Lock()
		seriesCount, isComplete := 0, saveErr == nil
		for member, count := range finished.counts {
			isComplete = isComplete && !slices.ContainsFunc(count.parts, func(p part) bool { return isTransient(p.Err) })
			current := finished.ruleHealth[member.pointsKey]
			s.updateHealth(member, &current, start, getLastError(member, count))
			finished.ruleHealth[member.pointsKey], seriesCount = current, seriesCount+count.getMaxCount()
		}
		finished.seriesCount, finished.probedAt = max(finished.seriesCount, seriesCount), published.Watermark
		if isComplete {
			finished.probedThrough = published.Watermark
		}
		finished.mutex.Unlock()
	}
}

// isProbed reports whether every current rule of the name has an outcome.
func (a assignedRecording) isProbed() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, member := range a.rules {
		if _, found := a.ruleHealth[member.pointsKey]; member.Until == 0 && !found {
			return false
		}
	}
	return true
}

func newProbe(owned assignedRecording, published topology.Published) probe {
	created := probe{assignedRecording: owned, counts: map[*rule]*task{}, risks: map[*rule][]*task{}, rechecks: map[*rule][]*task{}, isFirst: !owned.isProbed()}
	for _, member := range owned.rules {
		last := roundDown(published.Watermark, member.interval)
		steps := listSteps(max(owned.probedThrough, member.Since, published.Watermark-topology.MaxLateness, last-maxProbeSteps*member.interval), last, member.interval)
		if member.Until != 0 || steps.Count == 0 && !created.isFirst {
			continue
		} else if steps.Count == 0 {
			steps = listSteps(last-1, last, member.interval)
		}
		created.counts[member] = new(member.newTask(member.recorded.FormatCount(), steps))
		for _, text := range member.getRisks() {
			created.risks[member] = append(created.risks[member], new(member.newTask(text, steps)))
		}
	}
	// The first window starts after the settled time, so it holds no recorded point.
	steps := listLookbackSteps(published.GetSettledTime()+topology.LookbackDelta, published.Watermark)
	created.written = &task{text: "max(timestamp({__name__=" + strconv.Quote(owned.name) + "}))", steps: steps}
	return created
}

func (p probe) addRechecks(known *recordingMarkers, published topology.Published) {
	for member := range p.risks {
		failed := known.failedSteps[member.pointsKey]
		first, _ := slices.BinarySearch(failed, published.GetSettledTime()-topology.PaneWidth)
		for i := 0; first < len(failed) && i < len(p.risks[member]); i++ {
			recheck := member.newTask(p.risks[member][i].text, listSteps(failed[first]-1, getLastTime(failed), member.interval))
			p.rechecks[member] = append(p.rechecks[member], &recheck)
		}
	}
}

// appendRepairs marks the failed steps at which no risk is left.
func (p probe) appendRepairs(markers []ingest.Sample, known *recordingMarkers) []ingest.Sample {
	for member, rechecks := range p.rechecks {
		hasRisk, isConclusive := map[int64]bool{}, member.Limit == 0
		for _, recheck := range rechecks {
			isConclusive = isConclusive && recheck.getError() == nil
			recheck.visitPoints(func(_ *matrix.Matrix, _ int, time int64, _ float64) { hasRisk[time] = true })
		}
		for _, time := range known.failedSteps[member.pointsKey] {
			if isConclusive && time >= rechecks[0].steps.Start && !hasRisk[time] {
				markers = append(markers, newMarker(repairedMetric, member.pointsKey, time, 1))
			}
		}
	}
	return markers
}

// appendNeededCounts removes from the counts the steps that the evaluated risks have cleared.
func (p probe) appendNeededCounts(counts []*task) []*task {
	isPresent := func(risk *task) bool { return risk.getError() != nil || risk.getMaxCount() > 0 }
	for member, count := range p.counts {
		unavailable := slices.IndexFunc(p.risks[member], func(risk *task) bool { return isTransient(risk.getError()) })
		switch {
		case unavailable >= 0:
			count.parts = []part{{steps: count.steps}}
			count.parts[0].Err = p.risks[member][unavailable].getError()
			continue
		case member.Limit > 0 || slices.ContainsFunc(p.risks[member], isPresent):
		case p.isFirst || p.needsSeriesCount() || isRuleFailure(p.getHealth(member).err):
			count.steps, count.isOneOff = count.steps.Slice(count.steps.Count-1, count.steps.Count), true
		default:
			count.steps.Count = 0
		}
		counts = append(counts, count)
	}
	return counts
}

// getLastError returns the error of the last step of a probe of a rule.
func getLastError(member *rule, count *task) (err error) {
	if len(count.parts) > 0 {
		err = count.parts[len(count.parts)-1].Err
	}
	count.visitPoints(func(_ *matrix.Matrix, _ int, time int64, value float64) {
		if time == count.steps.End() && member.Limit > 0 && int(value) > member.Limit {
			err = newSeriesLimitError(member.Limit, int(value))
		}
	})
	return err
}

// appendMarkers marks the steps that have failed, and the last sample of a client.
func (p probe) appendMarkers(markers []ingest.Sample) []ingest.Sample {
	for member, count := range p.counts {
		for _, evaluated := range count.parts {
			if isRuleFailure(evaluated.Err) {
				markers = append(markers, newMarker(failedMetric, member.pointsKey, evaluated.steps.Start, 1))
			}
		}
	}
	p.written.visitPoints(func(_ *matrix.Matrix, _ int, _ int64, seconds float64) {
		markers = append(markers, newMarker(irregularMetric, p.name, int64(math.Round(seconds*1000)), 1))
	})
	return markers
}
