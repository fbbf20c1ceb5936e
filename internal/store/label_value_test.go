package store

import "strings"

// LabelValue returns one label of a series, or "". It is the reference for LabelTable.
func (r *Reader) LabelValue(id SeriesID, name string) string {
	defer r.guardFaults().finish(nil)
	if part := r.view.findIndexPart(id); part != nil {
		return strings.Clone(part.FindLabelValue(id, name))
	}
	return ""
}
