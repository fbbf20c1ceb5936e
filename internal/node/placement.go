package node

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/api"
	"panedb/internal/cell"
	"panedb/internal/placement"
	"panedb/internal/query"
	"panedb/internal/summary"
	"panedb/internal/tenant"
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
		GetMemoryShare: func(id tenant.ID) float64 { return n.tenants.GetLimits(id).SummaryMemoryShare },
		Logger:         n.config.Logger, Registerer: n.registry,
	})
	n.placement = service
	n.addCloser(func() error {
		service.Close()
		return nil
	})
	n.server.HandleData(api.Read, "GET "+PlacementPath, func(r *http.Request) (any, error) {
		limit, err := strconv.Atoi(cmp.Or(r.Form.Get("limit"), "100"))
		if err != nil || limit < 0 {
			return nil, api.ErrInvalidParameter.Errorf(`invalid parameter "limit": got %.100q, expected a non-negative integer`, r.Form.Get("limit"))
		}
		return service.GetStatus(r.Context(), placement.StatusRequest{Limit: limit, HasCurve: r.Form.Get("curve") == "true", Tenant: tenant.FromContext(r.Context())})
	})
	n.server.HandleData(api.Admin, "POST "+PlacementModePath, func(r *http.Request) (any, error) {
		return nil, service.SetMode(r.Context(), placement.Mode(r.Form.Get("mode")))
	})
	for _, method := range []string{"GET ", "POST "} {
		n.server.HandleData(api.Read, method+ExplainPath, func(r *http.Request) (any, error) {
			plan, err := n.engine.ForContext(r.Context()).Compile(r.Context(), r.Form.Get("query"))
			if err != nil {
				return nil, err
			}
			explanation, err := service.Explain(r.Context(), plan)
			if err == nil && r.Form.Has("range") && !n.mayPrecedeVersion4() {
				explanation.Steps, err = n.countSteps(r, n.engine.ForContext(r.Context()))
			}
			return explanation, err
		})
	}
}

// countSteps runs the query of r over its range, up to the watermark.
func (n *Node) countSteps(r *http.Request, engine *query.Engine) (_ *summary.StepSources, err error) {
	length, lengthErr := model.ParseDuration(r.Form.Get("range"))
	step, stepErr := model.ParseDuration(cmp.Or(r.Form.Get("step"), "15s"))
	if lengthErr != nil || stepErr != nil || step == 0 {
		return nil, api.ErrInvalidParameter.Errorf(`invalid parameters "range" and "step": got %.100q and %.100q, expected positive durations such as 1h and 15s`, r.Form.Get("range"), r.Form.Get("step"))
	}
	if err := n.server.CheckQuery(r); err != nil {
		return nil, err
	}
	request := query.Request{Query: r.Form.Get("query"), Step: time.Duration(step).Milliseconds()}
	request.End = cell.AlignDown(n.coordinator.GuessEpoch().Watermark, request.Step)
	request.Start = request.End - time.Duration(length).Milliseconds()
	sources := summary.CountSteps(r.Context(), func(ctx context.Context) { _, err = engine.Range(ctx, request) })
	return &sources, err
}
