package backup

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/topology"
)

// maxRestoredLabelBytes bounds the values of one label in a lease, which every node holds.
const maxRestoredLabelBytes = 128 << 10

// listRestoredLabels returns recording.Restore.Labels. A backup of any age needs them, since a rule's window can reach it.
func (r *sampleRun) listRestoredLabels() (ruleeval.RestoredLabels, error) {
	if r.epoch.ClusterVersion < topology.ClusterVersion6 {
		return nil, nil
	}
	values, sizes := map[string]map[string]bool{model.MetricNameLabel: {}, model.JobLabel: {}, model.InstanceLabel: {}}, map[string]int{}
	for _, name := range r.epoch.ReplicaLabels { // The cluster may remove those.
		delete(values, name)
	}
	for _, file := range r.manifest.listSampleFiles() {
		if err := readSeries(r.directory, file, func(series Series) error {
			for name, known := range values {
				if value := series.Labels.Get(name); !known[value] {
					known[strings.Clone(value)] = true
					if sizes[name] += len(value) + 3; sizes[name] > maxRestoredLabelBytes {
						delete(values, name)
					}
				}
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	restored := ruleeval.RestoredLabels{}
	for name, known := range values {
		restored[name] = slices.Sorted(maps.Keys(known))
	}
	return restored, nil
}
