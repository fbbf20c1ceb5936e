package operator

import (
	"errors"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/store"
)

// maxInstanceLookups is the number of instances above which one selection of the
// whole metric costs less than one selection per instance.
const maxInstanceLookups = 32

// changeList is late changes, ascending by series, and the range of their samples.
type changeList struct {
	changes []store.LateChange
	samples timeRange
}

// lateChanges maps a metric name to its changes in one partition. The empty name
// maps to the changes of all series.
type lateChanges map[string]*changeList

func (l lateChanges) affects(bases baseSet) bool {
	return slices.ContainsFunc(bases.bases, func(base []*labels.Matcher) bool { return l[compiler.FindMetricName(base)] != nil })
}

func (c *call) readLateChanges(requests []Request) error {
	if !slices.ContainsFunc(requests, func(request Request) bool { return request.CorrectionSteps.Count > 0 }) {
		return nil
	}
	c.changes = make([]lateChanges, len(c.partitions))
	errs := make([]error, len(c.partitions))
	err := c.task.Run(c.ctx, len(c.partitions), func(index int) {
		c.changes[index], errs[index] = c.indexLateChanges(&c.partitions[index])
	})
	return errors.Join(append(errs, err)...)
}

func (c *call) indexLateChanges(partition *Partition) (lateChanges, error) {
	if partition.Previous == nil {
		return nil, nil
	}
	changes, err := c.lateChanges.listChanges(partition.Reader, partition.Previous.Epoch())
	if err != nil || len(changes) == 0 {
		return nil, err
	}
	index := lateChanges{"": {changes: changes}}
	getList := func(name string) *changeList {
		if name == "" {
			return nil
		} else if index[name] == nil {
			index[strings.Clone(name)] = &changeList{}
		}
		return index[name]
	}
	visitLabelValues(partition.Reader, listChangedSeries(changes), model.MetricNameLabel, getList, func(position int, list *changeList) {
		if list != nil {
			list.changes = append(list.changes, changes[position])
		}
	})
	for _, list := range index {
		list.samples = getChangedRange(list.changes)
	}
	return index, nil
}

// visitLabelValues calls visit with convert of one label of each of the ascending ids.
// It converts a value that neighboring series repeat only once.
func visitLabelValues[T any](reader *store.Reader, ids []store.SeriesID, name string, convert func(value string) T, visit func(position int, converted T)) {
	var table store.LabelTable
	var column store.LabelColumn
	var converted []T
	for start := 0; start < len(ids); start += maxShardSeries {
		batch := ids[start:min(start+maxShardSeries, len(ids))]
		table.Load(reader, batch)
		table.ReadColumn(&column, name)
		converted = converted[:0]
		for _, value := range column.Values {
			converted = append(converted, convert(value))
		}
		for offset, index := range column.Indexes {
			visit(start+offset, converted[index])
		}
	}
}

func listChangedSeries(changes []store.LateChange) []store.SeriesID {
	ids := make([]store.SeriesID, len(changes))
	for i, change := range changes {
		ids[i] = change.ID
	}
	return ids
}

func getChangedRange(changes []store.LateChange) timeRange {
	samples := emptyRange
	for _, change := range changes {
		samples = samples.unite(timeRange{change.MinTime, change.MaxTime})
	}
	return samples
}

// findCorrectionSteps returns the steps of a request that late samples of its
// metrics can change.
func (c *call) findCorrectionSteps(x *expression, request *Request) matrix.Steps {
	if request.CorrectionSteps.Count == 0 {
		return matrix.Steps{}
	}
	samples := emptyRange
	for i, changes := range c.changes {
		if len(changes) == 0 || !request.readsPartition(c.partitions[i].ID) {
			continue
		}
		for _, leaf := range x.leaves {
			if list := changes[leaf.shape.name]; list != nil {
				samples = samples.unite(list.samples)
			}
		}
	}
	if samples.isEmpty() {
		return matrix.Steps{}
	}
	return emptyAges.include(x.leaves).selectAffected(request.CorrectionSteps, samples)
}

// listChanges returns the changes of the series of bases. Those of one base are ascending.
func (l lateChanges) listChanges(reader *store.Reader, bases baseSet) (result []store.LateChange) {
	for _, base := range bases.bases {
		name := compiler.FindMetricName(base)
		if l[name] == nil {
			continue
		}
		for _, change := range l[name].changes {
			if name != "" && len(base) == 1 || matchSeries(reader, change.ID, base) {
				result = append(result, change)
			}
		}
	}
	return result
}

// planCorrections returns units for the series, or the instances, with late samples.
func (c *call) planCorrections(f *family, partitionIndex int) (units []unit) {
	partition := &c.partitions[partitionIndex]
	changes := c.changes[partitionIndex].listChanges(partition.Reader, f.program.bases)
	if len(changes) == 0 {
		return nil
	}
	steps := f.ages.selectAffected(f.allSteps, getChangedRange(changes))
	if steps.Count == 0 {
		return nil
	}
	if !f.needsInstances { // then there is one base
		for _, class := range f.splitByStepCount(changes, steps) {
			classSteps := f.ages.selectAffected(steps, getChangedRange(class))
			for chunk := range slices.Chunk(class, c.newSharder(f, max(classSteps.Count, 1)).targetSize) {
				affected := f.ages.selectAffected(steps, getChangedRange(chunk))
				units = append(units, unit{family: f, partition: partition, shard: &shard{ids: listChangedSeries(chunk)}, steps: affected, changes: chunk})
			}
		}
		return units
	}
	s := c.newSharder(f, steps.Count)
	s.addSeries(partition.Reader, c.selectInstances(partition.Reader, f.program.bases, changes, f.ages.getSampleRange(steps)))
	for _, shard := range s.shards {
		units = append(units, unit{family: f, partition: partition, shard: shard, steps: steps})
	}
	return units
}

// splitByStepCount groups changes by the binary logarithm of the number of steps from
// the first that they affect, so that one old sample does not lengthen a shard of recent ones.
func (f *family) splitByStepCount(changes []store.LateChange, steps matrix.Steps) [][]store.LateChange {
	classes := make([][]store.LateChange, bits.Len(uint(steps.Count))+1)
	class := 0
	for i, change := range changes {
		if i == 0 || change.MinTime != changes[i-1].MinTime {
			class = bits.Len(uint(steps.Count - steps.CountThrough(change.MinTime+f.ages.minAge-1)))
		}
		classes[class] = append(classes[class], change)
	}
	// The changes of class 0 affect no step.
	return slices.DeleteFunc(classes[1:], func(class []store.LateChange) bool { return len(class) == 0 })
}

// selectInstances returns the series of bases that share an instance with a change.
func (c *call) selectInstances(reader *store.Reader, bases baseSet, changes []store.LateChange, samples timeRange) (ids []store.SeriesID) {
	label, instances := c.config.PartitionLabel, map[string]bool{}
	for _, change := range changes {
		instances[reader.LabelValue(change.ID, label)] = true
	}
	if len(instances) > maxInstanceLookups {
		selected := bases.selectSeries(reader, samples)
		visitLabelValues(reader, selected, label, func(instance string) bool { return instances[instance] }, func(position int, isChanged bool) {
			if isChanged {
				ids = append(ids, selected[position])
			}
		})
		return ids
	}
	for instance := range instances {
		ids = uniteSorted(ids, bases.selectSeries(reader, samples, labels.MustNewMatcher(labels.MatchEqual, label, strings.Clone(instance))))
	}
	return ids
}

// dropExpensiveCorrections marks as stale the families whose steps cost less to compute
// again than to correct, and returns the plans of the others. A correction evaluates
// its series at two epochs, so that is from about half of the series on.
func (c *call) dropExpensiveCorrections(plans []partitionPlan) []partitionPlan {
	// A cheaper correction is not worth counting the series of its family.
	const minCost = time.Millisecond
	costs := map[*family]time.Duration{}
	for _, plan := range plans {
		for i := 0; i < len(plan.units) && plan.family.mayReportStale; i++ {
			costs[plan.family] += 2 * plan.family.predictCost(plan.units[i].steps, len(plan.units[i].shard.ids), unboundedRange)
		}
	}
	for f, cost := range costs {
		if cost < minCost {
			continue
		}
		seriesCount := 0
		for _, partition := range c.partitions {
			if f.readsPartition(partition.ID) {
				seriesCount += len(f.program.bases.selectSeries(partition.Reader, f.ages.getSampleRange(f.allSteps)))
			}
		}
		f.isStale = cost > f.predictCost(f.allSteps, seriesCount, unboundedRange)
	}
	return slices.DeleteFunc(plans, func(plan partitionPlan) bool { return plan.family.isStale })
}
