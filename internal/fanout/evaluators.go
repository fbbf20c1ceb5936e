package fanout

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/operator"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// One replica evaluates each partition for all callers, so that only it holds bindings and lookaheads.

// warmMethod, from topology.ClusterVersion4 on, evaluates requests and discards the results.
//
//	request = header assignment epoch uvarint(n) n*item
//	reply   = failures
const warmMethod = "copy.warm"

const (
	// laggingTime is how long the leader replaces an evaluator that could not read its partition.
	laggingTime = 10 * time.Second
	// recurrenceTime is how long, in milliseconds of the watermark, a recurring request is expected again.
	recurrenceTime = 4 * topology.PaneWidth
	// maxRecurringCount bounds the memory of recurringRequests.
	maxRecurringCount = 1 << 15
)

// findEvaluator returns the first replica, in a fixed order, that responds and takes the partition. If none
// takes it, that is the first that responds. It returns the leader if the partition has no Evaluator.
func (p *peers) findEvaluator(id topology.PartitionID, stage topology.Stage) topology.NodeID {
	cluster := p.view.Map()
	partition := cluster.Partitions[id]
	if partition.Evaluator == 0 {
		return p.view.Leader(id)
	} else if cluster.Nodes[partition.Evaluator].TakesWork(uint64(id), stage) && p.isResponsive(partition.Evaluator) {
		return partition.Evaluator
	}
	others := slices.DeleteFunc(slices.Clone(partition.Replicas), func(node topology.NodeID) bool { return node == partition.Evaluator })
	// The rotation spreads the partitions of one node and one slot over the others.
	rotation := int(id) / topology.SlotCount % max(len(others), 1)
	ranked := cluster.DeferWithholdingNodes(slices.Concat([]topology.NodeID{partition.Evaluator}, others[rotation:], others[:rotation]), uint64(id), stage)
	return ranked[max(slices.IndexFunc(ranked, p.isResponsive), 0)]
}

// replicaKey identifies one replica of a partition.
type replicaKey struct {
	partition topology.PartitionID
	node      topology.NodeID
}

func (p *peers) markLagging(replica replicaKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.laggedAt == nil {
		p.laggedAt = map[replicaKey]time.Time{}
	}
	p.laggedAt[replica] = time.Now()
}

func (p *peers) isLagging(replica replicaKey) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	laggedAt, found := p.laggedAt[replica]
	return found && time.Since(laggedAt) < laggingTime
}

// recurringRequests holds the last step of each recurring request that this node has evaluated lately.
type recurringRequests struct {
	mutex     sync.Mutex
	watermark int64
	requests  map[recurringKey]recurringRequest
}

type recurringKey struct {
	fingerprint compiler.Fingerprint
	interval    int64
}

type recurringRequest struct {
	request   operator.Request
	watermark int64
}

func (r *recurringRequests) addBatch(batch Evaluation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if batch.Epoch.Watermark > r.watermark {
		r.watermark = batch.Epoch.Watermark
		maps.DeleteFunc(r.requests, func(_ recurringKey, known recurringRequest) bool {
			return known.watermark <= r.watermark-recurrenceTime
		})
	}
	for _, request := range batch.Requests {
		if steps := request.Steps; request.Recurring && steps.Count > 0 && request.Keys == nil && request.Groups == nil && len(r.requests) < maxRecurringCount {
			last := operator.Request{Summary: request.Summary, Steps: steps.Slice(steps.Count-1, steps.Count), Partitions: request.Partitions, Recurring: true, MaxBytes: request.MaxBytes}
			r.requests[recurringKey{request.Summary.Fingerprint(), steps.Interval}] = recurringRequest{last, r.watermark}
		}
	}
}

// listByMetric returns the requests in lists that share a scan.
func (r *recurringRequests) listByMetric() map[string][]operator.Request {
	r.mutex.Lock()
	all := slices.Collect(maps.Values(r.requests))
	r.mutex.Unlock()
	byMetric := map[string][]operator.Request{}
	for _, known := range all {
		key := strings.Join(known.request.Summary.MetricNames(), " ")
		byMetric[key] = append(byMetric[key], known.request)
	}
	return byMetric
}

// WarmEvaluators repeats this node's recurring requests on the replicas that evaluate its partitions
// at topology.TargetStage. It sends one metric at a time, which leaves those nodes most of their cores.
func (s *Service) WarmEvaluators(ctx context.Context, epoch topology.Epoch) {
	moving := map[topology.NodeID][]topology.PartitionID{}
	for index := range s.config.View.Map().Partitions {
		id := topology.PartitionID(index)
		if successor := s.peers.findEvaluator(id, topology.TargetStage); !s.IsLocal(successor) && s.IsLocal(s.peers.findEvaluator(id, topology.CurrentStage)) {
			moving[successor] = append(moving[successor], id)
		}
	}
	successors := slices.Collect(maps.Keys(moving))
	syncutil.RunParallel(len(successors), MaxConcurrentMerges, func(i int) {
		for _, requests := range s.recurring.listByMetric() {
			encodeRequests := func(encoder *wire.Encoder) {
				topology.EncodeEpoch(encoder, epoch)
				wire.EncodeList(encoder, requests, encodeRequest)
			}
			assigned := assignment{partitions: moving[successors[i]], barrierTimeout: firstBarrierTimeout}
			if _, _, err := sendAssignment(ctx, s, successors[i], warmMethod, assigned, encodeRequests, func(*wire.Decoder) any { return nil }); err != nil {
				s.config.Logger.Debug("Warming a replica failed", "node", successors[i], "err", err)
				return
			}
		}
	})
}

func decodeWarmRequest(decoder *wire.Decoder) Evaluation {
	batch := Evaluation{Epoch: topology.DecodeEpoch(decoder), Requests: wire.DecodeList(decoder, decodeRequest)}
	batch.Previous = make([]topology.Epoch, len(batch.Requests))
	return batch
}
