package recording

import (
	"cmp"
	"context"
	"slices"

	"panedb/internal/cell"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// probe finds the health of one recording rule at its newest step, or at one that late samples have changed. Its points are stored much later.
type probe struct {
	owner assignedRecording
	rule  *ruleset.Rule
	risks []*ruleeval.Task
	// count is the number of the rule's series.
	count ruleeval.Task
	// late, unless it is nil, is the probe of an earlier step.
	late *probe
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
	_, _ = s.getHistory(ctx, published) // The sooner a change is seen, the fewer points it is presumed to affect.
	markers, err := s.getMarkers(ctx, published)
	var risks, counts []*ruleeval.Task
	allProbes := slices.Concat(probes, s.addLateProbes(ctx, published, probes))
	for _, pending := range allProbes {
		if err == nil { // Otherwise the rule is counted.
			pending.owner.restoreSize(markers.sizes[pending.owner.Name])
		}
		risks = append(risks, pending.risks...)
	}
	ruleeval.RunTasks(ctx, s.Engine, published, risks...)
	for _, pending := range allProbes {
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
		s.UpdateHealth(finished.rule, &current, start, cmp.Or(finished.getError(), owner.observeProbe(finished, published)))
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
			added := newProbe(owned, member, last)
			added.count.IsOneOff = !owned.isProbed(member) || !canFail(member)
			probes = append(probes, added)
		}
		owned.probedAt = published.Watermark
	}
	return probes
}

func canFail(rule *ruleset.Rule) bool { return len(rule.GetRisks()) > 0 || rule.Limit > 0 }

func newProbe(owner assignedRecording, rule *ruleset.Rule, stepTime int64) *probe {
	created := &probe{owner: owner, rule: rule, count: ruleeval.NewTask(rule, rule.Recorded.FormatCount(), ruleset.ListSteps(stepTime-1, stepTime, rule.StepInterval))}
	for _, risk := range rule.GetRisks() {
		created.risks = append(created.risks, new(ruleeval.NewTask(rule, risk.Text, created.count.Steps)))
	}
	return created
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
