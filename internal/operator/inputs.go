package operator

import (
	"cmp"
	"context"
	"slices"

	"panedb/internal/operator/inputs"
	"panedb/internal/store"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// ListChanges answers each of requests for all partitions together. It calls work.Record.
func (e *Evaluator) ListChanges(ctx context.Context, partitions []Partition, requests []inputs.ChangeRequest) ([]inputs.MetricChanges, error) {
	changes := slices.Repeat([]inputs.MetricChanges{inputs.NewMetricChanges()}, len(requests))
	return changes, e.visitPartitions(ctx, partitions, len(requests), func(index int, reader inputs.Reader) (work.Counts, error) {
		return changes[index].AddPartition(reader, requests[index]), reader.Err()
	})
}

// ListGaps answers each of requests for all partitions together, whose readers are unused so far. It calls work.Record.
func (e *Evaluator) ListGaps(ctx context.Context, partitions []Partition, requests []inputs.GapRequest) ([][]inputs.Report, error) {
	for _, partition := range partitions {
		partition.Reader.IncludeOpenPanes()
	}
	reports := make([][]inputs.Report, len(requests))
	for i, request := range requests {
		reports[i] = make([]inputs.Report, len(request.Reports))
	}
	err := e.visitPartitions(ctx, partitions, len(requests), func(index int, reader inputs.Reader) (work.Counts, error) {
		return e.gapTracker.AddPartition(reports[index], reader, &requests[index], ctx.Err)
	})
	if len(partitions) > 0 && partitions[0].Cluster != nil && partitions[0].Cluster.ClusterVersion < topology.ClusterVersion7 {
		for _, report := range slices.Concat(reports...) {
			report.RemoveNewerFields(partitions[0].Cluster.ClusterVersion)
		}
	}
	return reports, err
}

func (e *Evaluator) newInputReader(reader *store.Reader) inputs.Reader {
	return inputs.Reader{Reader: reader, ListLateChanges: func(metricName string, from, to topology.Epoch) ([]store.LateChange, error) {
		return e.loadLateChanges(reader, lateChangeKey{reader.GetInstanceID(), metricName, from, to}, new(sharedCounter))
	}}
}

// visitPartitions calls visit for each request and partition, as reserved work. Requests run in parallel.
func (e *Evaluator) visitPartitions(ctx context.Context, partitions []Partition, requestCount int, visit func(index int, reader inputs.Reader) (work.Counts, error)) error {
	errs := make([]error, requestCount)
	err := e.newTask(true).Run(ctx, requestCount, func(index int) {
		var turn syncutil.Turn
		for i := 0; i < len(partitions) && errs[index] == nil; i++ {
			turn.YieldIfDue()
			var counts work.Counts
			counts, errs[index] = visit(index, e.newInputReader(partitions[i].Reader))
			work.Record(ctx, counts)
		}
	})
	return cmp.Or(err, cmp.Or(errs...), ctx.Err())
}
