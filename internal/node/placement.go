package node

import (
	"cmp"
	"net/http"
	"strconv"

	"panedb/internal/api"
	"panedb/internal/placement"
)

// The paths of the placement endpoints.
const (
	PlacementPath     = "/api/v1/status/placement"
	PlacementModePath = "/api/v1/admin/placement"
	ExplainPath       = "/api/v1/explain"
)

func (n *Node) startPlacement() {
	service := placement.Start(placement.Config{
		Cluster: n.coordinator, Summaries: n.summaries, Evaluator: n.summaries.GetEvaluator(), Transport: n.transport,
		Mode: placement.Mode(n.config.Placement), Budget: n.memory,
		Logger: n.config.Logger, Registerer: n.registry,
	})
	n.addCloser(func() error {
		service.Close()
		return nil
	})
	n.server.HandleData(api.Read, "GET "+PlacementPath, func(r *http.Request) (any, error) {
		limit, err := strconv.Atoi(cmp.Or(r.Form.Get("limit"), "100"))
		if err != nil || limit < 0 {
			return nil, api.ErrInvalidParameter.Errorf(`invalid parameter "limit": got %.100q, expected a non-negative integer`, r.Form.Get("limit"))
		}
		return service.GetStatus(r.Context(), placement.StatusRequest{Limit: limit, HasCurve: r.Form.Get("curve") == "true"})
	})
	n.server.HandleData(api.Admin, "POST "+PlacementModePath, func(r *http.Request) (any, error) {
		return nil, service.SetMode(r.Context(), placement.Mode(r.Form.Get("mode")))
	})
	for _, method := range []string{"GET ", "POST "} {
		n.server.HandleData(api.Read, method+ExplainPath, func(r *http.Request) (any, error) {
			plan, err := n.engine.Compile(r.Context(), r.Form.Get("query"))
			if err != nil {
				return nil, err
			}
			return service.Explain(r.Context(), plan)
		})
	}
}
