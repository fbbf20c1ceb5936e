package operator

import (
	"math"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/operator/local"
	"panedb/internal/store/runs"
	"panedb/internal/topology"
)

// keyedSeriesKey identifies the series of a compiler.KeySet in one partition.
type keyedSeriesKey struct {
	keys      local.Identity
	partition topology.PartitionID
}

// selectKeyedSeries returns those of ids that the Request.Keys of f select.
func (c *call) selectKeyedSeries(f *family, partition *Partition, ids runs.List) runs.List {
	keys := f.jobs[0].request.Keys
	if keys == nil || len(ids) == 0 {
		return ids
	}
	if keys.Name == c.config.PartitionLabel && partition.Cluster != nil && !keys.HasValue("") {
		// The families of all metrics share the searches of the index.
		search, _ := c.keyedSeries.LoadOrStore(keyedSeriesKey{keys.ID, partition.ID}, sync.OnceValue(func() runs.List { return c.searchInstances(keys, partition) }))
		return runs.Intersect(ids, search.(func() runs.List)())
	}
	f.sharedWork.addSelection(1, min(ids.Count(), len(keys.Values)), labelValueWeight)
	return partition.Reader.MatchLabelValues(keys.Name, keys.Values, ids)
}

// searchInstances returns the series, of any metric, with one of some values of the partition label.
func (c *call) searchInstances(keys *compiler.KeySet, partition *Partition) runs.List {
	samples := local.EmptyRange
	for _, f := range c.families {
		if f.keys == keys.ID {
			samples = samples.Unite(f.ages.GetSampleRange(f.allSteps))
		}
	}
	var lists []runs.List
	for _, value := range keys.Values {
		if partition.Cluster.PartitionOfInstance([]byte(value)) == partition.ID {
			matcher := labels.MustNewMatcher(labels.MatchEqual, keys.Name, value)
			lists = append(lists, partition.Reader.SelectRuns([]*labels.Matcher{matcher}, samples.MinTime, math.MaxInt64))
		}
	}
	c.sharedWork.addSelection(float64(len(lists)), 0, runWeight)
	return runs.Unite(lists)
}
