package placement

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/compiler"
	"panedb/internal/placement/solver"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// These methods describe the plan of one node.
//
//	request = version(1 byte) JSON
//	reply   = JSON
const (
	statusMethod      = "placement.status"
	explainMethod     = "placement.explain"
	loadMethod        = "placement.load"
	inspectionVersion = 2
)

// GetStatus returns the sum of the newest plans of all nodes that answer.
func (s *Service) GetStatus(ctx context.Context, request StatusRequest) (Status, error) {
	const maxConcurrentCalls = 32
	cluster := s.config.Cluster.Map()
	nodes := slices.Sorted(maps.Keys(cluster.Nodes))
	parts, hasAnswered := make([]Status, len(nodes)), make([]bool, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for i, node := range nodes {
		if cluster.Nodes[node].Alive || node == s.config.Cluster.LocalNode() {
			calls.Go(func() error {
				err := s.callNode(ctx, node, statusMethod, request, &parts[i])
				hasAnswered[i] = err == nil
				return err
			})
		}
	}
	err, total := calls.Wait(), Status{Mode: s.last.Load().mode}
	for i, part := range parts {
		total.add(part)
		if !hasAnswered[i] {
			total.MissingNodes = append(total.MissingNodes, nodes[i])
		}
	}
	if len(total.Nodes) == 0 {
		return total, err
	}
	total.keepLargest(request.Limit)
	return total, nil
}

// Explain returns the decisions of the owners of the summaries of a plan.
func (s *Service) Explain(ctx context.Context, plan *compiler.Plan) (Explanation, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*callTimeout)
	defer cancel()
	explanation := Explanation{Graph: plan.Explain()}
	for _, read := range plan.ListSummaries() {
		var decisions []Decision
		if err := s.callNode(ctx, cmp.Or(s.config.Summaries.FindOwner(read), s.config.Cluster.LocalNode()), explainMethod, explainRequest{read, read.Tenant.String()}, &decisions); err != nil {
			return Explanation{}, err
		}
		explanation.Decisions = append(explanation.Decisions, decisions...)
	}
	return explanation, nil
}

func (s *Service) callNode(ctx context.Context, node topology.NodeID, method string, request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data, err := json.Marshal(request)
	if err == nil {
		data, err = s.config.Transport.Call(ctx, s.config.Cluster.Map().Nodes[node].PeerAddress, method, append([]byte{inspectionVersion}, data...))
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(data, reply)
}

func handleInspection[Request, Reply any](s *Service, method string, serve func(context.Context, Request) Reply) {
	s.config.Transport.Handle(method, func(ctx context.Context, data []byte) ([]byte, error) {
		var request Request
		decoder := wire.NewDecoder(data)
		decoder.Version(method, inspectionVersion)
		if err := cmp.Or(decoder.Err(), json.Unmarshal(decoder.Rest(), &request)); err != nil {
			return nil, err
		}
		s.inspectionMutex.Lock()
		defer s.inspectionMutex.Unlock()
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return json.Marshal(serve(ctx, request))
	})
}

func (s *Service) serveStatus(_ context.Context, request StatusRequest) Status {
	return s.last.Load().getTenantStatus(s.config.Cluster.LocalNode(), request, cmp.Or(request.Tenant, tenant.Anonymous))
}

// explainRequest has the name of the summary's tenant, whose ID has no JSON form. Earlier releases send none.
type explainRequest struct {
	compiler.Summary
	TenantName string
}

// serveExplain prices the present plan with the demands of a summary, and assumes one if there is none.
func (s *Service) serveExplain(ctx context.Context, request explainRequest) []Decision {
	tenantID, err := tenant.Parse(cmp.Or(request.TenantName, tenant.Anonymous.String()))
	if err != nil {
		return nil
	}
	read := request.Summary
	read.Tenant = tenantID
	demands := s.demands.listActive(time.Now())
	if !slices.ContainsFunc(demands, func(d demand) bool { return d.last.Summary.Equal(read) }) {
		demands = append(demands, assumeDemand(read))
		s.renewStatistics(ctx, demands[len(demands)-1:])
	}
	r := &round{problem: s.estimator.newPlanProblem(demands, s.config.Summaries.ListStatuses(), s.config.Summaries.GetTileBudget()), mode: s.getMode()}
	isChosen := make([]bool, len(r.candidates))
	for i, priced := range r.prices.Candidates {
		isChosen[i] = priced.IsCurrent
	}
	r.solution = solver.Evaluate(r.prices, isChosen)
	r.solution.BytePrice = s.last.Load().solution.BytePrice
	return r.explainSummary(s.config.Cluster.LocalNode(), read)
}
