package tenant

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// A deletion names its tenant in a last matcher of Label, so that of Anonymous is as in a release without tenants.

// QualifyMatchers returns the matcher sets that delete, of the series of id, those that matcherSets select.
// A set that requires Label is left out, since no client's series has it.
func (id ID) QualifyMatchers(matcherSets [][]*labels.Matcher) (qualified [][]*labels.Matcher) {
	for _, matchers := range matcherSets {
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == Label && !m.Matches("") }) {
			continue
		} else if id != Anonymous {
			matchers = append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, Label, id.GetLabelValue()))
		}
		qualified = append(qualified, matchers)
	}
	return qualified
}

// SplitMatchers is the inverse of QualifyMatchers, for one set.
func SplitMatchers(qualified []*labels.Matcher) (ID, []*labels.Matcher) {
	if last := len(qualified) - 1; last >= 0 && qualified[last].Name == Label && qualified[last].Type == labels.MatchEqual {
		return FromLabelValue(qualified[last].Value), qualified[:last]
	}
	return Anonymous, qualified
}
