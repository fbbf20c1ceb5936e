package rules

import (
	"context"
	"math"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// probeInterval is how often, in milliseconds of event time, the newest steps of a
	// recording rule are evaluated for its health. Its points are stored much later.
	probeInterval = 30_000
	// maxProbeSteps bounds the steps of one probe. Storing finds the failures of the others.
	maxProbeSteps = 40
)

// probe checks the newest steps of one recorded name.
type probe struct {
	assignedRecording
	// counts holds the series count of each current rule. It is evaluated only if one of risks is not empty.
	counts map[*rule]*task
	risks  map[*rule][]*task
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
	start := s.getClock()
	ctx, cancel := context.WithTimeout(work.WithMeter(ctx, &s.metrics.probeWork), evaluationTimeout)
	defer cancel()
	var probes []probe
	var risks, counts, written []*task
	for _, owned := range s.assignRecordings() {
		phase := roundDown(int64(xxh3.HashString(owned.rules[0].shardKey)%probeInterval), topology.PaneWidth)
		if published.Watermark == 0 || roundDown(published.Watermark-phase, probeInterval) <= owned.probedThrough-phase && owned.isProbed(isTransient) {
			continue
		}
		added := newProbe(owned, published)
		probes, written = append(probes, added), append(written, added.written)
		for _, tasks := range added.risks {
			risks = append(risks, tasks...)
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
		markers = finished.appendMarkers(markers)
		finished.mutex.Lock()
		seriesCount := 0
		for member, count := range finished.counts {
			current := finished.ruleHealth[member.pointsKey]
			s.updateHealth(member, &current, start, getLastError(member, count))
			finished.ruleHealth[member.pointsKey], seriesCount = current, seriesCount+count.getMaxCount()
		}
		finished.seriesCount, finished.probedThrough = max(finished.seriesCount, seriesCount), published.Watermark
		finished.mutex.Unlock()
	}
	_ = s.saveSamples(ctx, markers) // The next probe, or storing, marks the name again.
}

// isProbed reports whether every current rule of the name has an outcome that needsRetry does not accept.
func (a assignedRecording) isProbed(needsRetry func(error) bool) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, member := range a.rules {
		if current, found := a.ruleHealth[member.pointsKey]; member.Until == 0 && (!found || needsRetry(current.err)) {
			return false
		}
	}
	return true
}

func newProbe(owned assignedRecording, published topology.Published) probe {
	created := probe{assignedRecording: owned, counts: map[*rule]*task{}, risks: map[*rule][]*task{}, isFirst: !owned.isProbed(func(error) bool { return false })}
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

// appendNeededCounts removes from the counts the steps that the evaluated risks have cleared.
func (p probe) appendNeededCounts(counts []*task) []*task {
	isPresent := func(risk *task) bool { return risk.getError() != nil || risk.getMaxCount() > 0 }
	for member, count := range p.counts {
		switch {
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
