package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
)

// DeletionPath is Prometheus's delete_series.
const DeletionPath = "/api/v1/admin/tsdb/delete_series"

// HandleDeletion adds Prometheus's delete_series and clean_tombstones. The second does
// nothing, because compaction removes deleted samples by itself. An error of deleteSeries is replaced by the result of fallback.
// deleteSeries must call tenant.ConfirmAccess before it has any effect.
func (s *Server) HandleDeletion(deleteSeries func(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64, isImmediate bool) error,
	fallback func(*http.Request, error) error,
) {
	for _, method := range []string{http.MethodPost, http.MethodPut} {
		s.handleForm(tenantDeletion, method+" "+DeletionPath, func(e exchange) error {
			p := parameters{form: e.request.Form}
			matcherSets, start, end := p.requireSelectors(s.getEngine(e.request.Context())), p.getTimeOr("start", math.MinInt64), p.getTimeOr("end", math.MaxInt64)
			if end < start {
				p.fail("end", `a time that is not before "start"`)
			}
			isImmediate, err := strconv.ParseBool(cmp.Or(p.getText("immediate"), "false"))
			if err != nil {
				p.fail("immediate", "true or false")
			}
			if p.err != nil {
				return p.err
			}
			if err := deleteSeries(e.request.Context(), matcherSets, start, end, isImmediate); err != nil {
				if err := fallback(e.request, err); err != nil {
					return err
				}
			}
			e.response.WriteHeader(http.StatusNoContent)
			return nil
		})
		s.handleForm(TenantAdmin, method+" /api/v1/admin/tsdb/clean_tombstones", func(e exchange) error {
			e.response.WriteHeader(http.StatusNoContent)
			return nil
		})
	}
}
