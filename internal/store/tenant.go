package store

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/index"
	"panedb/internal/store/runs"
	"panedb/internal/tenant"
)

// A Reader returns only the IDs of its tenant's series, and treats tenant.Label as a label that none has.

// GetTenant returns the tenant of the Reader.
func (r *Reader) GetTenant() tenant.ID { return r.tenant }

func hasTenantLabels(part index.Part) bool {
	pairCount, _ := part.ListPairs(tenant.Label)
	return pairCount > 0
}

func isTenantMatcher(matcher *labels.Matcher) bool { return matcher.Name == tenant.Label }

// matchTenantSeries is index.Match for the series of tenantID.
func matchTenantSeries(candidates partSeries, tenantID tenant.ID, matchers []*labels.Matcher, interrupt <-chan struct{}) runs.List {
	if tenantID != tenant.Anonymous || hasTenantLabels(candidates.part) {
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return isTenantMatcher(m) && !m.Matches("") }) {
			return nil
		}
		restriction := &labels.Matcher{Type: labels.MatchEqual, Name: tenant.Label, Value: tenantID.GetLabelValue()}
		matchers = append(slices.DeleteFunc(slices.Clone(matchers), isTenantMatcher), restriction)
	}
	return index.Match(candidates.part, matchers, candidates.ids, interrupt)
}

// hideTenantLabel removes tenant.Label from the series in buffer[start:], or the whole series if it is another tenant's.
func (r *Reader) hideTenantLabel(buffer []labels.Label, start int) []labels.Label {
	value := ""
	if last := len(buffer) - 1; last >= start && buffer[last].Name == tenant.Label {
		value, buffer = buffer[last].Value, buffer[:last]
	}
	if value != r.tenant.GetLabelValue() {
		return buffer[:start]
	}
	return buffer
}

// listVisibleNames is part.ListNames without tenant.Label.
func listVisibleNames(part index.Part) []string {
	names := part.ListNames()
	if position := slices.Index(names, tenant.Label); position >= 0 {
		return slices.Concat(names[:position], names[position+1:])
	}
	return names
}

// keepTenantChanges removes, in place, the changes of other tenants.
func (r *Reader) keepTenantChanges(changes []LateChange) []LateChange {
	var part index.Part
	var hasLabels bool
	return slices.DeleteFunc(changes, func(change LateChange) bool {
		if part == nil || !part.Contains(change.ID) {
			part = r.view.findIndexPart(change.ID)
			hasLabels = part != nil && hasTenantLabels(part)
		}
		if !hasLabels {
			return r.tenant != tenant.Anonymous
		}
		return part.FindLabelValue(change.ID, tenant.Label) != r.tenant.GetLabelValue()
	})
}

// CountSeriesByTenant counts ids, whatever the tenant of the Reader. It skips those that are in no index part.
func (r *Reader) CountSeriesByTenant(ids []SeriesID) map[tenant.ID]int {
	defer r.guardFaults().finish(nil)
	byValue, counts := map[string]int{}, map[tenant.ID]int{}
	for _, id := range ids {
		if part := r.view.findIndexPart(id); part != nil {
			byValue[part.FindLabelValue(id, tenant.Label)]++
		}
	}
	for value, count := range byValue {
		counts[tenant.FromLabelValue(value)] = count
	}
	return counts
}

// FindTenant returns the tenant of a series, whatever the tenant of the Reader. found is false if it is in no index part.
func (r *Reader) FindTenant(id SeriesID) (owner tenant.ID, found bool) {
	defer r.guardFaults().finish(nil)
	if part := r.view.findIndexPart(id); part != nil {
		return tenant.FromLabelValue(part.FindLabelValue(id, tenant.Label)), true
	}
	return owner, false
}
