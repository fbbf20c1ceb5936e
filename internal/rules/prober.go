package rules

import (
	"context"
	"slices"

	"panedb/internal/cell"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// probe finds the health of one recording rule at its newest step. Its points are stored much later.
type probe struct {
	owner assignedRecording
	rule  *rule
	risks []*task
	// count is the number of the rule's series.
	count task
}

func (s *Service) runProber(ctx context.Context) {
	s.visitQuietEpochs(ctx, s.throttleDuringHistory(func(published topology.Published) { s.probeRecordings(ctx, published) }))
}

// probeRecordings updates the health and the series counts of this node's recording rules, once per pane.
func (s *Service) probeRecordings(ctx context.Context, published topology.Published) {
	if published.Watermark == 0 || len(s.getRuleSet().recordings) == 0 {
		return
	}
	start, probes := s.getClock(), s.listProbes(published)
	if len(probes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(work.WithMeter(ctx, &s.metrics.probeWork), evaluationTimeout)
	defer cancel()
	_, _ = s.getHistory(ctx, published) // The sooner a change is seen, the fewer points it is presumed to affect.
	markers, err := s.getMarkers(ctx, published)
	var risks, counts []*task
	for _, pending := range probes {
		if err == nil { // Otherwise the rule is counted.
			pending.owner.restoreSize(markers.sizes[pending.owner.name])
		}
		risks = append(risks, pending.risks...)
	}
	runTasks(ctx, s.engine, published, risks...)
	for _, pending := range probes {
		if pending.getTransientError() == nil && pending.needsCount() {
			counts = append(counts, &pending.count)
		}
	}
	runTasks(ctx, s.engine, published, counts...)
	seriesCounts := map[string]int{}
	for _, finished := range probes {
		owner := finished.owner
		seriesCounts[owner.name] += finished.count.getMaxCount()
		owner.mutex.Lock()
		current := owner.ruleHealth[finished.rule.pointsKey]
		s.updateHealth(finished.rule, &current, start, finished.getError())
		owner.ruleHealth[finished.rule.pointsKey], owner.seriesCount = current, max(owner.seriesCount, seriesCounts[owner.name])
		owner.mutex.Unlock()
	}
}

// listProbes returns a probe for each current rule that has a new step, or no outcome yet.
func (s *Service) listProbes(published topology.Published) (probes []*probe) {
	for _, owned := range s.assignRecordings() {
		for _, member := range owned.rules {
			last := cell.AlignDown(member.getLastVisibleTime(published), member.interval)
			if member.Until != 0 || last+member.pointDelay <= owned.probedAt && owned.isProbed(member) {
				continue
			}
			added := &probe{owner: owned, rule: member, count: member.newTask(member.recorded.FormatCount(), listSteps(last-1, last, member.interval))}
			added.count.isOneOff = !owned.isProbed(member) || len(member.getRisks()) == 0 && member.Limit == 0
			for _, risk := range member.getRisks() {
				added.risks = append(added.risks, new(member.newTask(risk.Text, added.count.steps)))
			}
			probes = append(probes, added)
		}
		owned.probedAt = published.Watermark
	}
	return probes
}

func (o *ownedRecording) isProbed(member *rule) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, found := o.ruleHealth[member.pointsKey]
	return found
}

// needsCount reports that the evaluated risks do not exclude a failure, or that the size of the rule is unknown.
func (p *probe) needsCount() bool {
	isPresent := func(risk *task) bool { return risk.getError() != nil || risk.getMaxCount() > 0 }
	return p.rule.Limit > 0 || slices.ContainsFunc(p.risks, isPresent) ||
		p.owner.needsSeriesCount() || isRuleFailure(p.owner.getHealth(p.rule).err)
}

func (p *probe) getTransientError() error {
	for _, risk := range p.risks {
		if err := risk.getError(); isTransient(err) {
			return err
		}
	}
	return nil
}

func (p *probe) getError() error {
	if err := p.getTransientError(); err != nil {
		return err
	} else if count := p.count.getMaxCount(); p.rule.Limit > 0 && count > p.rule.Limit {
		return newSeriesLimitError(p.rule.Limit, count)
	}
	return p.count.getError()
}
