package backup

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"

	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// findLegacyBoundaries returns how far a backup without pageSet.Rules has the points of some recorded names, and of all others.
// That is its watermark, except with pages of version 1 and no recordedFileName: release 0.1.0 copied only the stored points.
func findLegacyBoundaries(directory string, manifest pageSet) (historyEnd int64, names map[string]ruleset.RestoredName, err error) {
	names = map[string]ruleset.RestoredName{}
	if index := slices.IndexFunc(manifest.Files, func(file File) bool { return file.Name == recordedFileName }); index >= 0 {
		err = readSeries(directory, manifest.Files[index], func(series Series) error {
			names[series.Labels.Get(model.MetricNameLabel)] = ruleset.RestoredName{Boundary: manifest.Watermark}
			return nil
		})
	}
	// An older boundary may be that of a removed rule, and no rule may run over the history since then.
	minBoundary, hasUnstoredPoints := manifest.Watermark-topology.MaxLateness-recordedMargin, len(names) > 0
	newestTimes := map[string]int64{}
	for _, file := range manifest.Files {
		if err != nil || file.NewestTime < minBoundary || file.Name == recordedFileName {
			continue
		}
		err = readPages(directory, file, func(page []byte) error {
			endsAtBoundaries := !hasUnstoredPoints && len(page) > 0 && page[0] == 1
			if endsAtBoundaries {
				historyEnd = minBoundary
			}
			return decodePage(page, func(series Series) error {
				name, newestTime := series.Labels.Get(model.MetricNameLabel), slices.Max(series.Timestamps)
				if newestTimes[name] = max(newestTimes[name], newestTime); endsAtBoundaries && name == recording.BoundaryMetric {
					recorded := series.Labels.Get(ruleeval.RuleLabel)
					names[recorded] = ruleset.RestoredName{Boundary: max(names[recorded].Boundary, newestTime, minBoundary)}
				}
				return nil
			})
		})
	}
	for name, restored := range names { // A stored sample does not say who wrote it.
		names[name] = ruleset.RestoredName{Boundary: restored.Boundary, IrregularTime: min(newestTimes[name], restored.Boundary)}
	}
	return cmp.Or(historyEnd, manifest.Watermark), names, err
}
