package backup

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"

	"panedb/internal/rules"
	"panedb/internal/topology"
)

// findHistoryEnd returns the time through which a backup has the points of recording rules. That is its watermark,
// except with pages of version 1 and no recordedFileName: release 0.1.0 copied only the stored points, which end at the newest boundary.
func findHistoryEnd(directory string, manifest Manifest) (int64, error) {
	if slices.ContainsFunc(manifest.Files, func(file File) bool { return file.Name == recordedFileName }) {
		return manifest.Watermark, nil
	}
	// An older boundary may be that of a removed rule, and no rule may run over the history since then.
	minBoundary := manifest.Watermark - topology.MaxLateness - recordedMargin
	var historyEnd int64
	for _, file := range manifest.Files {
		if file.NewestTime < minBoundary {
			continue
		}
		err := readPages(directory, file, func(page []byte) error {
			if len(page) == 0 || page[0] != 1 {
				return nil
			}
			historyEnd = max(historyEnd, minBoundary)
			return decodePage(page, func(series Series) error {
				if series.Labels.Get(model.MetricNameLabel) == rules.BoundaryMetric && len(series.Timestamps) > 0 {
					historyEnd = max(historyEnd, slices.Max(series.Timestamps))
				}
				return nil
			})
		})
		if err != nil {
			return 0, err
		}
	}
	return cmp.Or(historyEnd, manifest.Watermark), nil
}
