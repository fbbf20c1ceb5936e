// Package fleet models the synthetic fleets: Moraine's hosts, and Kubernetes clusters.
//
// Every label, timestamp and value is a pure function of (seed, target, series, scrape number),
// and scrape numbers count from the Unix epoch. Senders and the answer checker therefore agree
// without a sample store, across processes and across runs. A Fleet is immutable and safe for
// concurrent use; it holds 200 to 300 bytes per target and nothing per series.
package fleet

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// MaxHosts is the largest fleet that the fixed-width instance label can number.
	MaxHosts = 1_000_000
	// MaxSeriesPerHost bounds the size of one scrape.
	MaxSeriesPerHost = 20_000
	// MaxJitter bounds, in milliseconds, the distance from a scrape's nominal time to its timestamp.
	MaxJitter = 200

	maxPodChurn          = 10
	hostsPerDegradedHost = 83
	restartsPerPod       = 3
	millisecondsPerHour  = 3_600_000
)

// Config sizes a fleet.
type Config struct {
	Seed          uint64
	Hosts         int
	SeriesPerHost int
	// ExporterSeries is the size of the one large exporter. It is rounded up to whole targets.
	ExporterSeries int
	// Interval is the scrape interval in milliseconds. In a Fleet it is a multiple of every target's.
	Interval int64
	// IsKubernetes selects clusters with 500 series per unit of Hosts. They ignore SeriesPerHost,
	// ExporterSeries and Interval.
	IsKubernetes bool
	// IsLongRange selects hosts of LongRangeSeriesPerHost series, scraped every minute, of which two
	// thirds are replaced daily. It ignores the same fields.
	IsLongRange bool
	// PodChurn is the fraction of the Kubernetes pods that is replaced per hour.
	PodChurn float64
	// CustomSeries, if not nil, replaces the series of each Moraine host; see addCustomTargets.
	CustomSeries []labels.Labels
	// HasNativeHistograms adds a series of NativeHistogramMetric beside each classic request histogram.
	HasNativeHistograms bool
	// MemberCount, if not 0, makes the fleet the union of that many, each with its own seed and MemberLabel.
	MemberCount int

	memberIndex int
	memberName  string
}

// Fleet is the set of scrape targets.
type Fleet struct {
	Config
	// Targets of Moraine are its hosts, followed by the parts of the large exporter.
	Targets []Target
	// MachineCount is the number of Moraine's hosts, or of Kubernetes nodes.
	MachineCount int
	// Services is ordered by decreasing size. In Kubernetes these are the namespaces.
	Services []string
	Clusters []string
	Regions  []string
	// GroupLabels lists the labels by which targets may be divided; see Selector.HasGroupKey.
	GroupLabels []string
	// Members share Targets with their union, which has no Services, Clusters, Regions or pods of its own.
	Members []*Fleet

	layouts []*layout
	// pods holds the index of one target of each Kubernetes pod.
	pods []int
	// cumulativeWeights is parallel to Services.
	cumulativeWeights []float64
}

// Target is a list of series that are scraped together and belong to at most one pod. An endpoint
// that describes many pods consists of many targets, which share an instance and a timestamp.
type Target struct {
	Index int
	// Sender numbers the sets of targets that stall, pause and are delayed together: a machine's
	// targets, or one part of Moraine's exporter.
	Sender int
	// MemberIndex is the index of its fleet in Members.
	MemberIndex int
	// Interval, Phase (the offset of the scrapes within it) and SendDelay are in milliseconds.
	Interval, Phase, SendDelay int64
	// IsExporterPart is set for the targets of a cluster state exporter.
	IsExporterPart bool

	fault        fault
	layout       *layout
	identity     *identity
	key          uint64
	timestampKey uint64
	traffic      float64
	// A pod is replaced whenever the scrape number plus podOffset is a multiple of podLifetime, and
	// restarts at every multiple of restartPeriod in between.
	podLifetime, podOffset, restartPeriod int64
}

var (
	regions      = []string{"us-east-1", "us-west-2", "eu-west-1", "ap-east-1"}
	serviceRoles = []string{"api", "web", "job", "rpc", "etl", "cdn", "sql", "bff", "hub", "svc"}
	serviceNouns = []string{
		"billing", "catalog", "gateway", "account", "payment", "profile", "session", "pricing", "booking", "ranking",
		"invoice", "storage", "message", "routing", "support", "content", "reviews", "coupons", "uploads", "exports",
		"reports", "devices", "loyalty", "returns", "indexer", "geocode", "consent", "webhook", "tenants", "tickets",
	}
)

// New builds the fleet that config describes.
func New(config Config) (*Fleet, error) {
	switch {
	case config.Hosts < 1 || config.Hosts > MaxHosts:
		return nil, fmt.Errorf("host count %d is outside 1 to %d", config.Hosts, MaxHosts)
	case !(config.PodChurn >= 0 && config.PodChurn <= maxPodChurn):
		return nil, fmt.Errorf("pod churn %g is outside 0 to %d", config.PodChurn, maxPodChurn)
	case config.MemberCount < 0 || config.MemberCount > MaxMembers:
		return nil, fmt.Errorf("fleet count %d is outside 0 to %d", config.MemberCount, MaxMembers)
	case config.MemberCount > 0:
		return newUnion(config)
	case config.IsKubernetes:
		return newKubernetes(config), nil
	case config.IsLongRange:
		return newLongRange(config), nil
	case config.SeriesPerHost < 1 || config.SeriesPerHost > MaxSeriesPerHost:
		return nil, fmt.Errorf("series per host %d is outside 1 to %d", config.SeriesPerHost, MaxSeriesPerHost)
	case config.ExporterSeries < 0 || config.ExporterSeries > 100_000*exporterPartSeries:
		return nil, fmt.Errorf("exporter series count %d is outside 0 to %d", config.ExporterSeries, 100_000*exporterPartSeries)
	case config.Interval < 1000 || config.Interval > 60_000:
		return nil, fmt.Errorf("scrape interval %d ms is outside 1 s to 1 min", config.Interval)
	}
	return newMoraine(config), nil
}

func (f *Fleet) addService(name string) {
	weight := 1 / float64(len(f.Services)+1)
	if len(f.Services) > 0 {
		weight += f.cumulativeWeights[len(f.Services)-1]
	}
	f.Services, f.cumulativeWeights = append(f.Services, name), append(f.cumulativeWeights, weight)
}

// PickService maps quantile, in [0, 1), to an index of Services under a Zipf distribution.
func (f *Fleet) PickService(quantile float64) int {
	index, _ := slices.BinarySearch(f.cumulativeWeights, quantile*f.cumulativeWeights[len(f.Services)-1])
	return index
}

// formatServiceName returns one of maxServices names of equal width.
func formatServiceName(index int) string {
	return serviceNouns[index%len(serviceNouns)] + "-" + serviceRoles[index/len(serviceNouns)]
}

// pickFault degrades one index in hostsPerDegradedHost.
func pickFault(index int) fault {
	if index%hostsPerDegradedHost != 1 {
		return noFault
	}
	return fault(1 + index/hostsPerDegradedHost%int(faultCount-1))
}

// SeriesCount returns the number of active series.
func (f *Fleet) SeriesCount() (count int) {
	for i := range f.Targets {
		count += f.Targets[i].SeriesCount()
	}
	return count
}

// SeriesCount returns the number of series in one scrape of the target.
func (t *Target) SeriesCount() int { return len(t.layout.slots) }

// NominalTime returns the time of a scrape before jitter.
func (f *Fleet) NominalTime(target *Target, number int64) int64 {
	return number*target.Interval + target.Phase
}

// ScrapeRange returns the first and last scrape number whose timestamp can lie in [minTime, maxTime].
func (f *Fleet) ScrapeRange(target *Target, minTime, maxTime int64) (first, last int64) {
	return (minTime - MaxJitter - target.Phase + target.Interval - 1) / target.Interval, (maxTime - target.Phase) / target.Interval
}

// Hash mixes value into key. It is the only source of randomness in the fleet.
func Hash(key, value uint64) uint64 {
	x := key + (value+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// ToUnit maps a hash to [0, 1).
func ToUnit(hash uint64) float64 { return float64(int64(hash>>11)) / (1 << 53) }
