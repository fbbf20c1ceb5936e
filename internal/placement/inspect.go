package placement

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/coordinator"
	"panedb/internal/wire"
)

// Both methods run on the coordinator.
//
//	request = version:byte JSON
//	reply   = JSON
const (
	statusMethod      = "placement.status"
	explainMethod     = "placement.explain"
	inspectionVersion = 1
)

// GetStatus returns the coordinator's newest plan.
func (s *Service) GetStatus(ctx context.Context, request StatusRequest) (status Status, err error) {
	err = s.callCoordinator(ctx, statusMethod, request, &status)
	return status, err
}

// Explain compiles a query and returns the coordinator's decisions about its summaries.
func (s *Service) Explain(ctx context.Context, query string) (Explanation, error) {
	plan, err := compiler.Compile(query, compiler.Options{PartitionLabel: s.config.Cluster.Map().PartitionLabel})
	if err != nil {
		return Explanation{}, err
	}
	explanation := Explanation{Graph: plan.Explain()}
	err = s.callCoordinator(ctx, explainMethod, plan.ListSummaries(), &explanation.Decisions)
	return explanation, err
}

func (s *Service) callCoordinator(ctx context.Context, method string, request, reply any) error {
	address := s.config.Cluster.CoordinatorAddress()
	if address == "" {
		return coordinator.ErrNoCoordinator.Errorf("node %d knows no coordinator, which holds the planner", s.config.Cluster.LocalNode())
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+callTimeout)
	defer cancel()
	data, err := json.Marshal(request)
	if err == nil {
		data, err = s.config.Transport.Call(ctx, address, method, append([]byte{inspectionVersion}, data...))
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(data, reply)
}

// handleInspection serves method, one call at a time, so that inspections take at most one core.
func handleInspection[Request, Reply any](s *Service, method string, serve func(context.Context, Request) (Reply, error)) {
	s.config.Transport.Handle(method, func(ctx context.Context, data []byte) ([]byte, error) {
		var request Request
		decoder := wire.NewDecoder(data)
		decoder.Version(method, inspectionVersion)
		if err := cmp.Or(decoder.Err(), json.Unmarshal(decoder.Rest(), &request)); err != nil {
			return nil, err
		}
		if err := s.inspections.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.inspections.Release(1)
		reply, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	})
}

func (s *Service) serveStatus(_ context.Context, request StatusRequest) (status Status, err error) {
	var last *round
	if err := s.usePlanner(func(p *planner) { last = p.last }); err != nil {
		return status, err
	}
	others := last.compare(request.HasCurve)
	err = s.usePlanner(func(*planner) { status = last.getStatus(others, request.Limit) })
	return status, err
}

func (s *Service) serveExplain(ctx context.Context, needs []compiler.Summary) (decisions []Decision, err error) {
	var unknown []compiler.Summary
	if err := s.usePlanner(func(p *planner) { unknown = p.listUnknown(needs, time.Now()) }); err != nil {
		return nil, err
	}
	if len(unknown) > 0 {
		if _, err := s.probeSummaries(ctx, unknown[:min(len(unknown), maxProbeBatch)], false); err != nil {
			return nil, err
		}
	}
	err = s.usePlanner(func(p *planner) { decisions = p.explain(needs, time.Now()) })
	return decisions, err
}
