package recording

import (
	"context"
	"slices"

	"panedb/internal/cell"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// probe finds the health of one recording rule at its newest step. Its points are stored much later.
type probe struct {
	owner assignedRecording
	rule  *ruleset.Rule
	risks []*ruleeval.Task
	// count is the number of the rule's series.
	count ruleeval.Task
}

func (s *Service) runProber(ctx context.Context) {
	s.VisitQuietEpochs(ctx, s.ThrottleDuringHistory(func(published topology.Published) { s.probeRecordings(ctx, published) }))
}

// probeRecordings updates the health and the series counts of this node's recording rules, once per pane.
func (s *Service) probeRecordings(ctx context.Context, published topology.Published) {
	if published.Watermark == 0 || len(s.GetRuleSet().Recordings) == 0 {
		return
	}
	start, probes := s.GetClock(), s.listProbes(published)
	if len(probes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(work.WithMeter(ctx, &s.metrics.probeWork), ruleeval.EvaluationTimeout)
	defer cancel()
	s.shareHistory(ctx, published) // The sooner a change is seen, the fewer points it is presumed to affect.
	markers, err := s.getMarkers(ctx, published)
	var risks, counts []*ruleeval.Task
	for _, pending := range probes {
		if err == nil { // Otherwise the rule is counted.
			pending.owner.restoreSize(markers.sizes[pending.owner.Name])
		}
		risks = append(risks, pending.risks...)
	}
	ruleeval.RunTasks(ctx, s.Engine, published, risks...)
	for _, pending := range probes {
		if pending.getTransientError() == nil && pending.needsCount() {
			counts = append(counts, &pending.count)
		}
	}
	ruleeval.RunTasks(ctx, s.Engine, published, counts...)
	seriesCounts := map[string]int{}
	for _, finished := range probes {
		owner := finished.owner
		seriesCounts[owner.Name] += finished.count.GetMaxCount()
		owner.mutex.Lock()
		current := owner.ruleHealth[finished.rule.PointsKey]
		s.UpdateHealth(finished.rule, &current, start, finished.getError())
		owner.ruleHealth[finished.rule.PointsKey], owner.seriesCount = current, max(owner.seriesCount, seriesCounts[owner.Name])
		owner.mutex.Unlock()
	}
}

// listProbes returns a probe for each current rule that has a new step, or no outcome yet.
func (s *Service) listProbes(published topology.Published) (probes []*probe) {
	for _, owned := range s.assignRecordings() {
		for _, member := range owned.Rules {
			last := cell.AlignDown(member.GetLastVisibleTime(published), member.StepInterval)
			if member.Until != 0 || last+member.PointDelay <= owned.probedAt && owned.isProbed(member) {
				continue
			}
			added := &probe{owner: owned, rule: member, count: ruleeval.NewTask(member, member.Recorded.FormatCount(), ruleset.ListSteps(last-1, last, member.StepInterval))}
			added.count.IsOneOff = !owned.isProbed(member) || len(member.GetRisks()) == 0 && member.Limit == 0
			for _, risk := range member.GetRisks() {
				added.risks = append(added.risks, new(ruleeval.NewTask(member, risk.Text, added.count.Steps)))
			}
			probes = append(probes, added)
		}
		owned.probedAt = published.Watermark
	}
	return probes
}

func (o *ownedRecording) isProbed(member *ruleset.Rule) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, found := o.ruleHealth[member.PointsKey]
	return found
}

// needsCount reports that the evaluated risks do not exclude a failure, or that the size of the rule is unknown.
func (p *probe) needsCount() bool {
	isPresent := func(risk *ruleeval.Task) bool { return risk.GetError() != nil || risk.GetMaxCount() > 0 }
	return p.rule.Limit > 0 || slices.ContainsFunc(p.risks, isPresent) ||
		p.owner.needsSeriesCount() || ruleeval.IsRuleFailure(p.owner.getHealth(p.rule).Err)
}

func (p *probe) getTransientError() error {
	for _, risk := range p.risks {
		if err := risk.GetError(); ruleeval.IsTransient(err) {
			return err
		}
	}
	return nil
}

func (p *probe) getError() error {
	if err := p.getTransientError(); err != nil {
		return err
	} else if count := p.count.GetMaxCount(); p.rule.Limit > 0 && count > p.rule.Limit {
		return newSeriesLimitError(p.rule.Limit, count)
	}
	return p.count.GetError()
}
