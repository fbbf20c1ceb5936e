package querylog

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"panedb/internal/errid"
	"panedb/internal/rpc"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// A request is: version:byte id:u32 [text(tenants)]. Only the tenants of topology.ClusterVersion5 have the last field.
const (
	peerVersion  = 1
	reportMethod = "admin.report-queries"
	cancelMethod = "admin.cancel-query"
	peerTimeout  = 2 * time.Second

	// maxListLength bounds each list of a Report.
	maxListLength = 200
)

var errUnknownQuery = errid.Define("invalid-parameter", errid.Invalid)

// Report lists the queries of the cluster.
type Report struct {
	// Active has the oldest query first, and Top the most expensive one of the last
	// 5 to 10 minutes.
	Active []ActiveQuery `json:"active"`
	Top    []Total       `json:"top"`
	// Slow has the newest query first.
	Slow []TracedQuery `json:"slow"`
	// MissingNodes did not answer, so their queries are not listed.
	MissingNodes []topology.NodeID `json:"missingNodes,omitempty"`
}

func mergeReports(reports []Report) Report {
	merged := Report{Active: []ActiveQuery{}, Top: []Total{}, Slow: []TracedQuery{}}
	indexByText := map[string]int{}
	for _, report := range reports {
		merged.Active = append(merged.Active, report.Active...)
		merged.Slow = append(merged.Slow, report.Slow...)
		merged.MissingNodes = append(merged.MissingNodes, report.MissingNodes...)
		for _, part := range report.Top {
			if index, found := indexByText[part.Query]; found {
				merged.Top[index].add(part)
			} else {
				indexByText[part.Query] = len(merged.Top)
				merged.Top = append(merged.Top, part)
			}
		}
	}
	slices.SortFunc(merged.Active, func(a, b ActiveQuery) int { return cmp.Compare(b.Seconds, a.Seconds) })
	slices.SortFunc(merged.Top, func(a, b Total) int {
		return cmp.Or(cmp.Compare(b.CostSeconds, a.CostSeconds), cmp.Compare(a.Query, b.Query))
	})
	merged.Active, merged.Top = merged.Active[:min(len(merged.Active), maxListLength)], merged.Top[:min(len(merged.Top), maxListLength)]
	slices.SortFunc(merged.Slow, func(a, b TracedQuery) int { return b.End.Compare(a.End) })
	merged.Slow = merged.Slow[:min(len(merged.Slow), maxListLength)]
	return merged
}

func (t *Total) add(other Total) {
	t.RequestCount += other.RequestCount
	t.FailureCount += other.FailureCount
	t.MaxSeconds = max(t.MaxSeconds, other.MaxSeconds)
	t.CostSeconds += other.CostSeconds
	for kind, count := range other.Work {
		t.Work[kind] += count
	}
}

// Service joins the Logs of all nodes.
type Service struct {
	view      topology.View
	transport *rpc.Transport
}

// NewService returns a Service, and serves log to the other nodes.
func NewService(log *Log, view topology.View, transport *rpc.Transport) *Service {
	handle := func(method string, serve func(id uint32, tenants string) ([]byte, error)) {
		transport.Handle(method, func(_ context.Context, request []byte) ([]byte, error) {
			decoder := wire.NewDecoder(request)
			decoder.Version(method, peerVersion)
			id, tenants := decoder.Uint32(), ""
			if len(decoder.Rest()) > 0 {
				tenants = decoder.Text()
			}
			if err := decoder.Finish(); err != nil {
				return nil, err
			}
			return serve(id, tenants)
		})
	}
	handle(reportMethod, func(_ uint32, tenants string) ([]byte, error) {
		return json.Marshal(log.buildReport(view.LocalNode(), tenants))
	})
	handle(cancelMethod, func(id uint32, _ string) ([]byte, error) {
		if !log.cancelQuery(id) {
			return nil, errUnknownQuery.Errorf("no query with id %d runs on node %d", id, view.LocalNode())
		}
		return nil, nil
	})
	return &Service{view, transport}
}

func (s *Service) callPeer(ctx context.Context, node topology.Node, method string, id uint32) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	encoder := wire.Encoder{Bytes: []byte{peerVersion}}
	encoder.Uint32(id)
	if tenants := formatTenants(ctx); tenants != "" {
		encoder.Text(tenants)
	}
	return s.transport.Call(ctx, node.PeerAddress, method, encoder.Bytes)
}

// GetReport asks every node for the queries of the tenants of ctx.
func (s *Service) GetReport(ctx context.Context) Report {
	nodes := s.view.Map().Nodes
	reports := make([]Report, len(nodes))
	var calls sync.WaitGroup
	for index, id := range slices.Sorted(maps.Keys(nodes)) {
		calls.Go(func() {
			reply, err := s.callPeer(ctx, nodes[id], reportMethod, 0)
			if err != nil || json.Unmarshal(reply, &reports[index]) != nil {
				reports[index] = Report{MissingNodes: []topology.NodeID{id}}
			}
		})
	}
	calls.Wait()
	return mergeReports(reports)
}

// Cancel ends an ActiveQuery with ErrCanceled.
func (s *Service) Cancel(ctx context.Context, nodeID topology.NodeID, id uint32) error {
	node, found := s.view.Map().Nodes[nodeID]
	if !found {
		return errUnknownQuery.Errorf("the cluster has no node %d", nodeID)
	}
	_, err := s.callPeer(ctx, node, cancelMethod, id)
	return err
}
