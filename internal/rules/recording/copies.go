package recording

import (
	"panedb/internal/query"
)

// ListCopiedSelectors implements query.Copier.
func (v Views) ListCopiedSelectors(read query.CopiedSelector) (copied []query.CopiedSelector) {
	for _, selector := range v.service.GetRuleSet().ListCopies(read)[1:] {
		copied = append(copied, selector.CopiedSelector)
	}
	return copied
}
