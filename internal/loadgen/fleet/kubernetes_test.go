package fleet

import (
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

const testTime = 1_800_000_000_000

// selectSeries returns the series of the metrics that namePattern matches, from testTime on.
func selectSeries(f *Fleet, namePattern string, duration int64) (series []Series) {
	selector := f.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", namePattern)})
	for i := range f.Targets {
		if target := &f.Targets[i]; selector.CountSeries(target) > 0 {
			series = selector.AppendSeries(series, listScrapes(f, target, testTime/target.Interval, duration/target.Interval))
		}
	}
	return series
}

func TestFullSizeKubernetes(t *testing.T) {
	f := newKubernetes(Config{Seed: 1, Hosts: 60_000, PodChurn: 0.3})
	require.InEpsilon(t, 30_000_000, f.SeriesCount(), 0.005)
	exporterSizes, namespaceSizes := map[uint64]int{}, map[string]int{}
	widths := map[*layout][storedFieldCount]int{}
	for i := range f.Targets {
		target := &f.Targets[i]
		if target.IsExporterPart {
			exporterSizes[target.timestampKey] += target.SeriesCount()
		}
		var own [storedFieldCount]int
		for field, text := range target.identity.fields {
			own[field] = len(text)
		}
		if known, isKnown := widths[target.layout]; isKnown && known != own {
			t.Fatalf("target %d has field widths %v, expected %v", i, own, known)
		}
		widths[target.layout] = own
	}
	require.InEpsilon(t, 4_000_000, slices.Max(slices.Collect(maps.Values(exporterSizes))), 0.01)
	for index := range f.PodCount() {
		namespaceSizes[f.DescribePod(index, testTime).Namespace]++
	}
	require.Len(t, namespaceSizes, 600)
	require.InEpsilon(t, 10*namespaceSizes[f.Services[9]], namespaceSizes[f.Services[0]], 0.01)
}

func TestKubernetesSeriesAreDistinct(t *testing.T) {
	series := selectSeries(newKubernetes(Config{Seed: 2, Hosts: 60, PodChurn: 2.5}), ".+", millisecondsPerHour/2)
	distinct := map[string]bool{}
	for _, s := range series {
		_, hasDuplicate := s.Labels.HasDuplicateLabelNames()
		require.False(t, hasDuplicate, s.Labels)
		distinct[string(s.Labels.Bytes(nil))] = true
	}
	require.Equal(t, len(series), len(distinct))
}

func TestPodsAreReplacedInEveryExporter(t *testing.T) {
	const hours = 2
	for _, churn := range []float64{0, 0.3, 2.5} {
		f := newKubernetes(Config{Seed: 3, Hosts: 600, PodChurn: churn})
		var expected map[string]bool
		for _, name := range []string{"kube_pod_info", "container_network_receive_bytes_total", "queue_depth"} {
			hasEnded, endedCount := map[string]bool{}, 0
			for _, s := range selectSeries(f, name, hours*millisecondsPerHour) {
				_, values := s.AppendSamples(nil, nil)
				isStale := value.IsStaleNaN(values[len(values)-1])
				hasEnded[s.Labels.Get("pod")] = isStale
				if isStale {
					endedCount++
				}
			}
			require.Equal(t, f.PodCount(), len(hasEnded)-endedCount)
			require.InDelta(t, churn, float64(endedCount)/hours/float64(f.PodCount()), 0.1*churn+0.001)
			if expected == nil {
				expected = hasEnded
			}
			require.Equal(t, expected, hasEnded, name)
		}
		require.Contains(t, expected, f.DescribePod(5, testTime).Name)
	}
}
