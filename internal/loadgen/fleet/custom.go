package fleet

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// In Config.CustomSeries, these label values stand for a host's instance and service.
const (
	InstancePlaceholder = instanceField
	ServicePlaceholder  = serviceField
)

// addCustomTargets gives every host the custom series that have InstancePlaceholder, and one more
// target the others.
func (f *Fleet) addCustomTargets() {
	var hostSlots, otherSlots []slot
	for _, s := range listCustomSlots(f.CustomSeries) {
		if slices.ContainsFunc(s.labels, func(l label) bool { return l.pattern == InstancePlaceholder }) {
			hostSlots = append(hostSlots, s)
		} else {
			otherSlots = append(otherSlots, s)
		}
	}
	f.addHosts(f.addLayout(hostSlots))
	if len(otherSlots) > 0 {
		target := f.Targets[0]
		target.layout = f.addLayout(otherSlots)
		f.addMoraineTarget(target)
	}
}

// listCustomSlots chooses the values of each series by the suffix of its name. The buckets of a
// histogram must be consecutive and ascending.
func listCustomSlots(series []labels.Labels) []slot {
	var list slotList
	for index, set := range series {
		name, m := set.Get("__name__"), newGauge(100, 0.5).withDivisor(100)
		switch name[strings.LastIndexByte(name, '_')+1:] {
		case "up", "info", "owner", "labels":
			m = newConstant(1)
		case "total", "count", "sum":
			m = newCounter(20)
		case "bucket":
			m = newCounter(2)
			if index > 0 && labels.Equal(labels.NewBuilder(set).Del("le").Labels(), labels.NewBuilder(series[index-1]).Del("le").Labels()) {
				m.kind = bucketKind
			}
		}
		var pairs []string
		set.Range(func(l labels.Label) {
			if l.Name != "__name__" {
				pairs = append(pairs, l.Name, l.Value)
			}
		})
		list.addSeries(name, m, pairs...)
	}
	return list.slots
}
