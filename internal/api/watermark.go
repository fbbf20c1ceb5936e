package api

import (
	"context"
	"math"
	"net/http"
)

// HandleWatermark adds the admin call that ends the watermark's wait for senders. Without a time, advance gets math.MaxInt64.
func (s *Server) HandleWatermark(advance func(ctx context.Context, target int64) error) {
	s.HandleData(Admin, "POST /api/v1/admin/watermark", func(r *http.Request) (any, error) {
		p := parameters{form: r.Form}
		target := p.getTimeOr("time", math.MaxInt64)
		if p.err != nil {
			return nil, p.err
		}
		return nil, advance(r.Context(), target)
	})
}
