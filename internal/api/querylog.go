package api

import (
	"net/http"

	"panedb/internal/querylog"
	"panedb/internal/topology"
)

// HandleQueryLog adds the endpoints that list and cancel queries.
func (s *Server) HandleQueryLog(service *querylog.Service) {
	s.HandleData(MultiRead, "GET /api/v1/status/queries", func(r *http.Request) (any, error) {
		return service.GetReport(r.Context()), nil
	})
	s.HandleData(Admin, "POST /api/v1/admin/queries/cancel", func(r *http.Request) (any, error) {
		p := parameters{form: r.Form}
		node, id := p.requireID("node"), p.requireID("id")
		if p.err != nil {
			return nil, p.err
		}
		return nil, service.Cancel(r.Context(), topology.NodeID(node), id)
	})
}
