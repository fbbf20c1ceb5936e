package recording

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Catalog is a query.Summaries whose series and label lists include the recorded
// series that are not stored yet.
type Catalog struct {
	query.Summaries
	service *Service
}

// GetCatalog returns Config.Summaries, extended by the recording rules.
func (s *Service) GetCatalog() Catalog { return Catalog{s.Config.Summaries, s} }

// ListSeries implements query.Summaries.
func (c Catalog) ListSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]labels.Labels, error) {
	stored, err := c.Summaries.ListSeries(ctx, epoch, selection)
	if err != nil {
		return nil, err
	}
	unstored, err := c.listUnstoredSeries(ctx, epoch, selection, func(string) bool { return true }, nil)
	if len(unstored) == 0 {
		return stored, err
	}
	return slices.CompactFunc(slices.SortedFunc(slices.Values(slices.Concat(stored, unstored)), labels.Compare), labels.Equal), nil
}

// ListLabelNames implements query.Summaries.
func (c Catalog) ListLabelNames(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]string, error) {
	stored, err := c.Summaries.ListLabelNames(ctx, epoch, selection)
	if err != nil {
		return nil, err
	}
	missing, err := c.listOlderTexts(selection, "", stored, func(older summary.Selection) ([]string, error) {
		return c.Summaries.ListLabelNames(ctx, epoch, older)
	})
	if err != nil {
		return nil, err
	}
	var selectors [][]*labels.Matcher
	for _, name := range missing {
		selectors = append(selectors, []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, name, "")})
	}
	unstored, err := c.listUnstoredSeries(ctx, epoch, selection, func(name string) bool { return !slices.Contains(stored, name) }, selectors)
	return addTexts(stored, unstored, func(label labels.Label) string { return label.Name }), err
}

// ListLabelValues implements query.Summaries.
func (c Catalog) ListLabelValues(ctx context.Context, epoch topology.Epoch, name string, selection summary.Selection) ([]string, error) {
	stored, err := c.Summaries.ListLabelValues(ctx, epoch, name, selection)
	if err != nil {
		return nil, err
	}
	missing, err := c.listOlderTexts(selection, name, stored, func(older summary.Selection) ([]string, error) {
		return c.Summaries.ListLabelValues(ctx, epoch, name, older)
	})
	if err != nil {
		return nil, err
	}
	var selectors [][]*labels.Matcher
	if len(missing) > 0 {
		selectors = append(selectors, []*labels.Matcher{rewrite.NewSetMatcher(labels.MatchRegexp, name, missing)})
	}
	unstored, err := c.listUnstoredSeries(ctx, epoch, selection, func(written string) bool { return written == name }, selectors)
	return addTexts(stored, unstored, func(label labels.Label) string {
		if label.Name == name {
			return label.Value
		}
		return ""
	}), err
}

// addTexts adds to stored the non-empty results of getText for the labels of unstored series.
func addTexts(stored []string, unstored []labels.Labels, getText func(labels.Label) string) []string {
	if len(unstored) == 0 {
		return stored
	}
	texts := map[string]bool{}
	for _, set := range unstored {
		set.Range(func(label labels.Label) { texts[getText(label)] = true })
	}
	delete(texts, "")
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(stored), maps.Keys(texts)))))
}

// listOlderTexts returns the results of list that stored lacks, for the samples before a selection without a selector
// from which a rule's points in it can take the label name. An empty name stands for any label.
func (c Catalog) listOlderTexts(selection summary.Selection, name string, stored []string, list func(summary.Selection) ([]string, error)) ([]string, error) {
	if len(selection.MatcherSets) > 0 || name == model.MetricNameLabel || selection.MinTime <= ruleset.MinTime || selection.Limit > 0 && len(stored) >= selection.Limit {
		return nil, nil
	}
	maxAge, ages := int64(0), map[*ruleset.Rule]int64{}
	for _, member := range c.service.GetRuleSet().AllRules {
		if member.IsRecording && (member.Until == 0 || member.Until >= selection.MinTime) && (name == "" || rewrite.CanHaveLabel(member.Tree, name)) {
			maxAge = max(maxAge, measureSourceAge(member, ages))
		}
	}
	if maxAge == 0 {
		return nil, nil
	}
	selection.MinTime, selection.MaxTime, selection.Limit = max(selection.MinTime-maxAge, ruleset.MinTime), selection.MinTime-1, 0
	older, err := list(selection)
	return slices.DeleteFunc(slices.Clone(older), func(text string) bool {
		_, isStored := slices.BinarySearch(stored, text)
		return isStored
	}), err
}

// measureSourceAge returns the age of the oldest sample that a step of member reads, also through other rules. ages memoizes it.
func measureSourceAge(member *ruleset.Rule, ages map[*ruleset.Rule]int64) int64 {
	if age, isKnown := ages[member]; isKnown || !member.IsRecording {
		return age
	}
	var ownAge, inputAge int64
	for _, input := range compiler.ListInputs(member.Tree, compiler.Input{}) {
		if ownAge = max(ownAge, input.MaxAge); input.HasTime {
			ownAge = compiler.UnboundedAge
		}
	}
	ages[member] = ownAge // A cycle ends here.
	for _, input := range member.Inputs {
		inputAge = max(inputAge, measureSourceAge(input, ages))
	}
	ages[member] = min(ownAge+inputAge, compiler.UnboundedAge)
	return ages[member]
}

// widenSelection gives a selection without a selector those of the rules whose expressions write a
// label that isListed accepts. Their other labels are those of stored series, or static ones.
func (c Catalog) widenSelection(selection summary.Selection, isListed func(name string) bool) (widened summary.Selection, static []labels.Labels) {
	if len(selection.MatcherSets) > 0 {
		return selection, nil
	}
	set := c.service.GetRuleSet()
	for _, name := range set.RecordedNames {
		writesLabel := false
		for _, member := range set.Recordings[name].Rules {
			writesLabel = writesLabel || slices.ContainsFunc(member.WrittenLabels, isListed)
			if member.Since < selection.MaxTime && (member.Until == 0 || member.Until >= selection.MinTime) {
				static = append(static, labels.NewBuilder(member.Recorded.Labels).Set(model.MetricNameLabel, name).Labels())
			}
		}
		if writesLabel {
			selection.MatcherSets = append(selection.MatcherSets, []*labels.Matcher{ruleset.NewNameMatcher(name)})
		}
	}
	return selection, static
}

// listUnstoredSeries evaluates the rules that the selection can match. With no selector it
// returns the name and labels of each rule, and evaluates those that widenSelection adds, and addedSelectors.
func (c Catalog) listUnstoredSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection, isListed func(name string) bool,
	addedSelectors [][]*labels.Matcher,
) ([]labels.Labels, error) {
	selection, sets := c.widenSelection(selection, isListed)
	selection.MatcherSets = slices.Concat(selection.MatcherSets, addedSelectors)
	published := topology.Published{Epoch: epoch, Lateness: c.service.Config.Cluster.GuessEpoch().Lateness}
	series, err := c.service.readUnstoredPoints(ctx, published, c.service.GetRuleSet(), selection)
	if err != nil {
		return nil, err
	}
	for _, member := range series {
		sets = append(sets, member.Labels)
	}
	return sets, nil
}
