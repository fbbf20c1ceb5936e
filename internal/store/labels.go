package store

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// Labels returns a copy of the labels of a series; empty for an unknown id.
func (r *Reader) Labels(id SeriesID) labels.Labels {
	borrowed := r.AppendLabels(make([]labels.Label, 0, 16), id)
	if labels.ImplementationName != "stringlabels" {
		// Only the default implementation copies the strings.
		for index, label := range borrowed {
			borrowed[index] = labels.Label{Name: strings.Clone(label.Name), Value: strings.Clone(label.Value)}
		}
	}
	return labels.New(borrowed...)
}

// AppendLabels appends the labels of a series, sorted by name. The strings point
// into mapped files: using one after Close crashes the process.
func (r *Reader) AppendLabels(buffer []labels.Label, id SeriesID) []labels.Label {
	defer r.guardFaults().finish(nil)
	if part := r.view.findIndexPart(id); part != nil {
		return part.appendLabels(buffer, id)
	}
	return buffer
}

// LabelValue returns one label of a series, or "". The string is valid until Close.
func (r *Reader) LabelValue(id SeriesID, name string) string {
	defer r.guardFaults().finish(nil)
	if part := r.view.findIndexPart(id); part != nil {
		return part.findLabelValue(id, name)
	}
	return ""
}

// PrefetchLabels loads the labels of ids into the CPU cache, overlapping the misses.
func (r *Reader) PrefetchLabels(ids []SeriesID) {
	defer r.guardFaults().finish(nil)
	if len(ids) == 0 {
		return
	}
	least, greatest := slices.Min(ids), slices.Max(ids)
	for _, segment := range r.view.segments {
		if least < segment.endID && greatest >= segment.firstID {
			segment.prefetchLabels(ids)
		}
	}
}
