package api

import (
	"context"
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/metadata"
	"golang.org/x/sync/semaphore"

	"panedb/internal/query"
	"panedb/internal/tenant"
)

// HandleMetricMetadata adds /api/v1/metadata. read returns the descriptions of
// one metric family, or of all if family is empty, in a new map.
func (s *Server) HandleMetricMetadata(read func(ctx context.Context, family string) (map[string][]metadata.Metadata, error)) {
	getFamilies := func(r *http.Request) (any, error) {
		p := parameters{form: r.Form}
		// As in Prometheus, only a negative limit is none, but so is a limit_per_metric of 0.
		familyLimit, entryLimit := p.getInteger("limit", -1), p.getInteger("limit_per_metric", -1)
		if p.err != nil {
			return nil, p.err
		}
		families, err := readFamilies(r.Context(), r.Form.Get("metric"), read)
		if err == nil {
			err = s.restrictFamilies(r, families)
		}
		for index, family := range slices.Sorted(maps.Keys(families)) {
			if familyLimit >= 0 && index >= familyLimit {
				delete(families, family)
			} else if entryLimit > 0 && len(families[family]) > entryLimit {
				families[family] = families[family][:entryLimit]
			}
		}
		return families, err
	}
	// The size of the whole table is unknown until several copies of it exist, so one request at a time builds them.
	listing := semaphore.NewWeighted(1)
	s.handleBody(MultiRead, "GET /api/v1/metadata", func(e exchange) ([]byte, error) {
		if e.request.Form.Get("metric") == "" {
			if err := listing.Acquire(e.request.Context(), 1); err != nil {
				return nil, err
			}
			defer listing.Release(1)
		}
		return e.marshalData(getFamilies)
	})
}

// readFamilies returns the distinct descriptions of the tenants of ctx.
func readFamilies(ctx context.Context, family string, read func(context.Context, string) (map[string][]metadata.Metadata, error)) (merged map[string][]metadata.Metadata, _ error) {
	for _, id := range tenant.ListFromContext(ctx) {
		families, err := read(tenant.NewContext(ctx, id), family)
		if err != nil {
			return nil, err
		} else if merged == nil {
			merged = families
			continue
		}
		for name, entries := range families {
			merged[name] = append(merged[name], slices.DeleteFunc(entries, func(entry metadata.Metadata) bool { return slices.Contains(merged[name], entry) })...)
		}
	}
	return merged, nil
}

// familySuffixes are what the name of a series can add to that of its metric family.
var familySuffixes = []string{"", "_total", "_bucket", "_sum", "_count", "_gsum", "_gcount", "_created", "_info"}

// restrictFamilies deletes the families that have no series that the request may read.
func (s *Server) restrictFamilies(r *http.Request, families map[string][]metadata.Metadata) error {
	filter, err := parseRestriction(s.getEngine(r.Context()), r)
	if err != nil || filter == nil {
		return err
	}
	names, err := s.getEngine(r.Context()).LabelValues(r.Context(), model.MetricNameLabel, query.MetadataRequest{Selectors: filter, Start: math.MinInt64, End: math.MaxInt64})
	if err != nil {
		return err
	}
	maps.DeleteFunc(families, func(family string, _ []metadata.Metadata) bool {
		return !slices.ContainsFunc(familySuffixes, func(suffix string) bool {
			_, found := slices.BinarySearch(names.Values, family+suffix)
			return found
		})
	})
	return nil
}
