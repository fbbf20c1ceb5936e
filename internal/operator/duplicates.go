package operator

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
	"panedb/internal/operator/local"
	"panedb/internal/operator/vector"
	"panedb/internal/store"
)

// Dropping the name of one metric is taken to be one-to-one, but it also drops __type__ and __unit__. Series
// that differ only in those become duplicates, which is an error at the steps at which both have a point.
// They are rare, so a job that reads any fails with ErrNeedsRawSamples, and the final operators decide.
//
// A sum, count or extreme of rows that are each computed from one series takes them as separate inputs. It could
// not find the duplicates of other partitions, or of other panes of a window.

// rejectsDuplicates is false for such an aggregation.
func (x *expression) rejectsDuplicates() bool {
	return x.ShardKey != nil || x.HasSubquery || slices.Contains([]cell.Merge{cell.Rows, cell.TopK, cell.BottomK}, x.Spec.Merge)
}

var typeAndUnitLabels = []string{model.MetricTypeLabel, model.MetricUnitLabel}

// failJobsWithDuplicates reads no labels in partitions that have neither of the two.
func (c *call) failJobsWithDuplicates() error {
	jobs, samples := slices.DeleteFunc(slices.Clone(c.jobs), func(j *job) bool { return !j.DropsSingleName || !j.rejectsDuplicates() }), local.EmptyRange
	for _, j := range jobs {
		samples = samples.Unite(j.getDuplicateRange())
	}
	var typed []*Partition
	for i := 0; len(jobs) > 0 && i < len(c.partitions); i++ {
		if c.partitions[i].Reader.MayHaveLabels(typeAndUnitLabels, samples.MinTime, samples.MaxTime) {
			typed = append(typed, &c.partitions[i])
		}
	}
	return c.task.Run(c.ctx, len(typed), func(index int) { failJobsInPartition(jobs, typed[index]) })
}

func (j *job) getDuplicateRange() local.TimeRange {
	return local.EmptyAges.Include(j.Leaves).GetSampleRange(j.steps)
}

func failJobsInPartition(jobs []*job, partition *Partition) {
	type search struct {
		selector local.Identity
		samples  local.TimeRange
	}
	outcomes := map[search]error{}
	for _, j := range jobs {
		for i := 0; i < len(j.Leaves) && j.request.readsPartition(partition.ID); i++ {
			key := search{j.Leaves[i].Shape.ID, j.getDuplicateRange()}
			err, found := outcomes[key]
			if !found {
				err = checkDuplicates(partition.Reader, j.Leaves[i].Shape, key.samples)
				outcomes[key] = err
			}
			if err != nil {
				j.fail(err)
			}
		}
	}
}

func checkDuplicates(reader *store.Reader, selector *local.Shape, samples local.TimeRange) error {
	if selector.HasMixedNames { // Its name drop has a mapping, which finds them.
		return nil
	}
	ids, isUniform := reader.Select(selector.Matchers, samples.MinTime, samples.MaxTime), true
	for _, name := range typeAndUnitLabels {
		var first uint64
		local.VisitLabelValues(reader, ids, name, xxh3.HashString, func(position int, hash uint64) {
			if position == 0 {
				first = hash
			}
			isUniform = isUniform && hash == first
		})
	}
	if isUniform {
		return nil
	}
	ids, err := reader.SelectExact(selector.Matchers, samples.MinTime, samples.MaxTime)
	hashes := make(map[uint64]bool, len(ids))
	var buffer []labels.Label
	for _, id := range ids {
		buffer = vector.DropName(reader.AppendLabels(buffer[:0], id))
		hash := labels.New(buffer...).Hash()
		if hashes[hash] {
			return ErrNeedsRawSamples.Errorf("series of %s differ only in __type__ or __unit__", selector.Name)
		}
		hashes[hash] = true
	}
	return err
}
