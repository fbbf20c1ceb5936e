package fanout

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"panedb/internal/operator"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// replicaReaders are the open readers of one assignment.
type replicaReaders struct {
	partitions []operator.Partition
	failures   failures
}

// openReaders opens the assigned partitions of a tenant at epoch.
func (s *Service) openReaders(ctx context.Context, assigned assignment, epoch topology.Epoch, tenantID tenant.ID) *replicaReaders {
	readers := &replicaReaders{failures: failures{}}
	barrierContext, cancel := context.WithTimeout(ctx, assigned.barrierTimeout)
	defer cancel()
	for _, id := range assigned.partitions {
		if reader, err := s.config.Partitions.OpenReader(barrierContext, id, epoch, tenantID); err != nil {
			readers.failures[id] = err
		} else {
			reader.SetInterrupt(ctx.Done()) // Every caller fails once ctx has ended.
			readers.partitions = append(readers.partitions, operator.Partition{ID: id, Reader: reader, Cluster: s.config.View.Map()})
		}
	}
	return readers
}

func (r *replicaReaders) close() {
	for _, partition := range r.partitions {
		partition.Reader.Close()
	}
}

// openPrevious returns a copy of partitions with readers at an earlier epoch, which the caller passes to closePrevious.
// isListed is false if that epoch is no longer readable.
func (s *Service) openPrevious(ctx context.Context, partitions []operator.Partition, previous topology.Epoch) (opened []operator.Partition, isListed bool) {
	opened = slices.Clone(partitions)
	for i := 0; i < len(opened) && previous.Number != 0; i++ {
		reader, err := s.config.Partitions.OpenReader(ctx, opened[i].ID, previous, opened[i].Reader.GetTenant())
		if err != nil {
			return opened, false
		}
		opened[i].Previous = reader
	}
	return opened, true
}

func closePrevious(partitions []operator.Partition) {
	for _, partition := range partitions {
		if partition.Previous != nil {
			partition.Previous.Close()
		}
	}
}

// evaluateLocally evaluates a batch on this node's replicas, one tenant at a time.
func (s *Service) evaluateLocally(ctx context.Context, batch Evaluation, assigned assignment) (Outcome, failures, error) {
	s.recurring.addBatch(batch)
	first := tenant.Anonymous // listLegacyChanges sends no requests.
	if len(batch.Requests) > 0 {
		first = batch.Requests[0].Summary.Tenant
	}
	if !slices.ContainsFunc(batch.Requests, func(request operator.Request) bool { return request.Summary.Tenant != first }) {
		return s.evaluateTenant(ctx, batch, assigned, first)
	}
	indexesByTenant := map[tenant.ID][]int{}
	for i, request := range batch.Requests {
		indexesByTenant[request.Summary.Tenant] = append(indexesByTenant[request.Summary.Tenant], i)
	}
	total := Outcome{Results: make([]operator.Result, len(batch.Requests)), Bounds: readEpochBounds(nil, nil)}
	var totalFailures failures
	for tenantID, indexes := range indexesByTenant {
		part := Evaluation{Epoch: batch.Epoch, MetricNames: batch.MetricNames}
		for _, i := range indexes {
			part.Requests, part.Previous = append(part.Requests, batch.Requests[i]), append(part.Previous, batch.Previous[i])
		}
		local, failed, err := s.evaluateTenant(ctx, part, assigned, tenantID)
		if err != nil {
			return Outcome{}, nil, err
		}
		// All results of a reply cover the same partitions.
		if totalFailures == nil {
			totalFailures = failed
			assigned.partitions = slices.DeleteFunc(slices.Clone(assigned.partitions), func(id topology.PartitionID) bool { return failed[id] != nil })
		} else if len(failed) > 0 {
			return Outcome{}, nil, errors.Join(slices.Collect(maps.Values(failed))...)
		}
		total.merge(local.Bounds)
		for position, i := range indexes {
			total.Results[i] = local.Results[position]
		}
	}
	return total, totalFailures, nil
}

// evaluateTenant evaluates a batch whose requests have one tenant. Corrections need one call of the
// Evaluator for each previous epoch. The first call also computes all steps, so that they share their scans.
func (s *Service) evaluateTenant(ctx context.Context, batch Evaluation, assigned assignment, tenantID tenant.ID) (Outcome, failures, error) {
	readers := s.openReaders(ctx, assigned, batch.Epoch, tenantID)
	defer readers.close()
	local := Outcome{Results: make([]operator.Result, len(batch.Requests)), Bounds: readEpochBounds(readers.partitions, batch.MetricNames)}
	newestFirst := slices.SortedFunc(slices.Values(batch.Previous), func(a, b topology.Epoch) int { return cmp.Compare(b.Number, a.Number) })
	for i, previous := range slices.Compact(newestFirst) {
		partitions, isListed := s.openPrevious(ctx, readers.partitions, previous)
		local.addPrevious(partitions, previous.Number, isListed)
		if previous.Number >= local.MinListedEpoch {
			s.evaluateSince(ctx, partitions, batch, previous, i == 0, local)
		}
		closePrevious(partitions)
	}
	for _, result := range local.Results {
		// A fault of this replica is not the summary's result.
		if result.Err != nil && IsRetryable(result.Err) {
			return Outcome{}, nil, result.Err
		}
	}
	return local, readers.failures, nil
}

// evaluateSince adds to local the corrections of the requests that start from previous and, with includesSteps, the steps of all.
func (s *Service) evaluateSince(ctx context.Context, partitions []operator.Partition, batch Evaluation, previous topology.Epoch, includesSteps bool, local Outcome) {
	var requests []operator.Request
	var indexes []int
	for i, request := range batch.Requests {
		if batch.Previous[i] != previous || request.CorrectionSteps.Count > 0 && local.HasRewrite(request.Summary, previous) {
			request.CorrectionSteps.Count = 0
		}
		if !includesSteps {
			request.Steps.Count = 0
		}
		if request.Steps.Count > 0 || request.CorrectionSteps.Count > 0 {
			requests, indexes = append(requests, request), append(indexes, i)
		}
	}
	for position, result := range s.config.Evaluator.EvaluateRequests(ctx, partitions, requests) {
		mergeResult(&local.Results[indexes[position]], result, requests[position].MaxBytes)
	}
}
