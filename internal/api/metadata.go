package api

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/prometheus/prometheus/model/metadata"
)

// HandleMetricMetadata adds /api/v1/metadata. read returns the descriptions of
// one metric family, or of all if family is empty, in a new map.
func (s *Server) HandleMetricMetadata(read func(ctx context.Context, family string) (map[string][]metadata.Metadata, error)) {
	s.HandleData(Read, "GET /api/v1/metadata", func(r *http.Request) (any, error) {
		p := parameters{form: r.Form}
		familyLimit, entryLimit := p.getLimit("limit"), p.getLimit("limit_per_metric")
		if p.err != nil {
			return nil, p.err
		}
		families, err := read(r.Context(), r.Form.Get("metric"))
		for index, family := range slices.Sorted(maps.Keys(families)) {
			if familyLimit > 0 && index >= familyLimit {
				delete(families, family)
			} else if entryLimit > 0 && len(families[family]) > entryLimit {
				families[family] = families[family][:entryLimit]
			}
		}
		return families, err
	})
}
