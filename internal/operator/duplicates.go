package operator

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/operator/vector"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// Dropping the name of one metric is taken to be one-to-one, but it also drops __type__ and __unit__. Series
// that differ only in those become duplicates, which is an error at the steps at which both have a point.
// They are rare, so a job that reads any fails with ErrNeedsRawSamples, and the final operators decide.
// Without the partition label they can be in different partitions, so each with a type or unit counts as one.

var typeAndUnitLabels = []string{model.MetricTypeLabel, model.MetricUnitLabel}

// failJobsWithDuplicates reads no labels in partitions that have neither of the two.
func (c *call) failJobsWithDuplicates() error {
	jobs, samples := slices.DeleteFunc(slices.Clone(c.jobs), func(j *job) bool { return !j.dropsSingleName }), emptyRange
	for _, j := range jobs {
		samples = samples.unite(j.getDuplicateRange())
	}
	var typed []*Partition
	for i := 0; len(jobs) > 0 && i < len(c.partitions); i++ {
		if c.partitions[i].Reader.MayHaveLabels(typeAndUnitLabels, samples.minTime, samples.maxTime) {
			typed = append(typed, &c.partitions[i])
		}
	}
	return c.task.Run(c.ctx, len(typed), func(index int) { c.failJobsInPartition(jobs, typed[index]) })
}

// getDuplicateRange begins earlier than the samples of j, since readers merge the cells of short windows into longer ones.
func (j *job) getDuplicateRange() timeRange {
	samples := emptyAges.include(j.leaves).getSampleRange(j.steps)
	samples.minTime -= topology.LookbackDelta
	return samples
}

func (c *call) failJobsInPartition(jobs []*job, partition *Partition) {
	type search struct {
		selector identity
		samples  timeRange
	}
	outcomes := map[search]error{}
	for _, j := range jobs {
		for i := 0; i < len(j.leaves) && j.request.readsPartition(partition.ID); i++ {
			key := search{j.leaves[i].shape.id, j.getDuplicateRange()}
			err, found := outcomes[key]
			if !found {
				err = c.checkDuplicates(partition.Reader, j.leaves[i].shape, key.samples)
				outcomes[key] = err
			}
			if err != nil {
				j.fail(err)
			}
		}
	}
}

func (c *call) checkDuplicates(reader *store.Reader, selector *shape, samples timeRange) error {
	if selector.hasMixedNames { // Its name drop has a mapping, which finds them.
		return nil
	}
	if !c.mayHaveDuplicates(reader, reader.Select(selector.matchers, samples.minTime, samples.maxTime)) {
		return nil
	}
	ids, err := reader.SelectExact(selector.matchers, samples.minTime, samples.maxTime)
	hashes := make(map[uint64]bool, len(ids))
	var buffer []labels.Label
	for _, id := range ids {
		buffer = reader.AppendLabels(buffer[:0], id)
		isUnpinned := vector.GetLabel(buffer, c.config.PartitionLabel) == "" &&
			slices.ContainsFunc(typeAndUnitLabels, func(name string) bool { return vector.GetLabel(buffer, name) != "" })
		hash := labels.New(vector.DropName(buffer)...).Hash()
		if hashes[hash] || isUnpinned {
			return ErrNeedsRawSamples.Errorf("series of %s may differ only in __type__ or __unit__", selector.name)
		}
		hashes[hash] = true
	}
	return err
}

// mayHaveDuplicates reads three labels. It is false if all series have one type, one unit and the partition label, or neither a type nor a unit.
func (c *call) mayHaveDuplicates(reader *store.Reader, ids []store.SeriesID) bool {
	listValues := func(name string) map[string]bool {
		values := map[string]bool{}
		visitLabelValues(reader, ids, name, func(value string) bool { values[value] = true; return true }, func(int, bool) {})
		return values
	}
	types, units := listValues(model.MetricTypeLabel), listValues(model.MetricUnitLabel)
	return len(types) > 1 || len(units) > 1 || (!types[""] || !units[""]) && listValues(c.config.PartitionLabel)[""]
}
