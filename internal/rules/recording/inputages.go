package recording

import (
	"context"
	"maps"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/rules/ruleeval"
)

// publishInputAge tells the coordinator, from one node, which samples retention must keep until their steps are stored.
// The next epoch repeats it after an error.
func (s *Service) publishInputAge(ctx context.Context) {
	if !s.hasVersion6() || s.CountPrecedingNodes() > 0 {
		return
	}
	var maxAge int64
	for _, member := range s.GetRuleSet().AllRules {
		if member.IsRecording {
			maxAge = max(maxAge, member.GetMaxInputAge())
		}
	}
	name := s.Config.Tenant.String()
	if (*s.inputAges.getValue())[name] == maxAge {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	_ = s.inputAges.updateValue(ctx, func(ages *metadata.RuleInputAges) error {
		next := metadata.RuleInputAges{}
		maps.Copy(next, *ages)
		if next[name], *ages = maxAge, next; maxAge == 0 {
			delete(next, name)
		}
		return nil
	})
}
