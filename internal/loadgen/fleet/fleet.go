// Package fleet models the synthetic fleet of the Moraine workload.
//
// Every label, timestamp and value is a pure function of (seed, target, series, scrape number),
// and scrape numbers count from the Unix epoch. Senders and the answer checker therefore agree
// without a sample store, across processes and across runs. A Fleet is immutable and safe for
// concurrent use; it holds about 200 bytes per target and nothing per series.
package fleet

import (
	"fmt"
	"math"
)

const (
	// MaxHosts is the largest fleet that the fixed-width instance label can number.
	MaxHosts = 1_000_000
	// MaxSeriesPerHost bounds the size of one scrape.
	MaxSeriesPerHost = 20_000
	// MaxJitter bounds, in milliseconds, the distance from a scrape's nominal time to its timestamp.
	MaxJitter = 200

	maxServices          = 300
	maxClusters          = 40
	hostsPerDegradedHost = 83
	replacedPerHour      = 0.05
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
	// Interval is the scrape interval in milliseconds.
	Interval int64
}

// Fleet is the set of scrape targets: the hosts, followed by the parts of the large exporter.
type Fleet struct {
	Config
	Targets []Target
	// Services is ordered by decreasing host count.
	Services []string
	Clusters []string
	Regions  []string

	hostLayout, exporterLayout *layout
}

// Target is a host, or a part of the large exporter. All parts share one instance and timestamp.
type Target struct {
	Index int
	// Phase is the offset of the target's scrapes within the interval, in milliseconds.
	Phase int64

	layout       *layout
	key          uint64
	timestampKey uint64
	traffic      float64
	fault        fault
	fields       [podField]string
}

// field names a label value that differs between targets. Each field has a fixed width, so that
// one pre-compressed request serves every target.
type field uint8

const (
	instanceField field = iota
	serviceField
	clusterField
	zoneField
	regionField
	namespaceField
	podField // Depends on the generation, so it is not stored in Target.fields.
	noField
)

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
	case config.SeriesPerHost < 1 || config.SeriesPerHost > MaxSeriesPerHost:
		return nil, fmt.Errorf("series per host %d is outside 1 to %d", config.SeriesPerHost, MaxSeriesPerHost)
	case config.ExporterSeries < 0 || config.ExporterSeries > 100_000*exporterPartSeries:
		return nil, fmt.Errorf("exporter series count %d is outside 0 to %d", config.ExporterSeries, 100_000*exporterPartSeries)
	case config.Interval < 1000 || config.Interval > 60_000:
		return nil, fmt.Errorf("scrape interval %d ms is outside 1 s to 1 min", config.Interval)
	}
	f := &Fleet{
		Config:         config,
		hostLayout:     newLayout(listHostSlots(config.SeriesPerHost), config.Interval),
		exporterLayout: newLayout(listExporterSlots(), config.Interval),
	}
	for i := range min(maxServices, max(config.Hosts/10, min(config.Hosts, 3))) {
		f.Services = append(f.Services, serviceNouns[i%len(serviceNouns)]+"-"+serviceRoles[i/len(serviceNouns)])
	}
	for i := range min(maxClusters, config.Hosts/5+1) {
		f.Clusters = append(f.Clusters, fmt.Sprintf("prod-%02d", i))
	}
	f.Regions = regions[:min(len(regions), len(f.Clusters))]
	f.addHosts()
	f.addExporter()
	return f, nil
}

func (f *Fleet) addHosts() {
	for index := range f.Hosts {
		key := Hash(Hash(f.Seed, 1), uint64(index))
		cluster := int(Hash(key, 1) % uint64(len(f.Clusters)))
		region := regions[cluster%len(regions)]
		service := f.PickService((float64(index) + 0.5) / float64(f.Hosts))
		target := Target{
			Index: index, Phase: int64(Hash(key, 2) % uint64(f.Interval)),
			layout: f.hostLayout, key: key, timestampKey: Hash(key, 3),
			traffic: math.Exp2(4*ToUnit(Hash(f.Seed, uint64(service)+100)) - 2),
		}
		if index%hostsPerDegradedHost == 1 {
			target.fault = fault(1 + index/hostsPerDegradedHost%int(faultCount-1))
		}
		target.fields = [podField]string{
			instanceField: fmt.Sprintf("host-%06d.moraine.internal:9100", index),
			serviceField:  f.Services[service],
			clusterField:  f.Clusters[cluster],
			zoneField:     region + string(rune('a'+Hash(key, 4)%3)),
			regionField:   region,
		}
		f.Targets = append(f.Targets, target)
	}
}

func (f *Fleet) addExporter() {
	exporterKey := Hash(f.Seed, 2)
	for part := 0; part*exporterPartSeries < f.ExporterSeries; part++ {
		f.Targets = append(f.Targets, Target{
			Index: len(f.Targets), Phase: int64(exporterKey % uint64(f.Interval)),
			layout: f.exporterLayout, key: Hash(exporterKey, uint64(part)), timestampKey: exporterKey, traffic: 1,
			fields: [podField]string{
				instanceField: "kube-state-metrics.moraine.internal:8080", serviceField: "kube-state",
				clusterField: f.Clusters[0], zoneField: regions[0] + "a", regionField: regions[0],
				namespaceField: fmt.Sprintf("team-%05d", part),
			},
		})
	}
}

// PickService maps quantile, in [0, 1), to an index of Services under a Zipf distribution.
func (f *Fleet) PickService(quantile float64) int {
	total := 0.0
	for rank := range f.Services {
		total += 1 / float64(rank+1)
	}
	remaining := quantile * total
	for rank := range f.Services {
		if remaining -= 1 / float64(rank+1); remaining < 0 {
			return rank
		}
	}
	return len(f.Services) - 1
}

// SeriesCount returns the number of active series.
func (f *Fleet) SeriesCount() int {
	return f.Hosts*f.SeriesPerHost + (len(f.Targets)-f.Hosts)*exporterPartSeries
}

// NominalTime returns the time of a scrape before jitter.
func (f *Fleet) NominalTime(target *Target, number int64) int64 {
	return number*f.Interval + target.Phase
}

// ScrapeRange returns the first and last scrape number whose timestamp can lie in [minTime, maxTime].
func (f *Fleet) ScrapeRange(target *Target, minTime, maxTime int64) (first, last int64) {
	return (minTime - MaxJitter - target.Phase + f.Interval - 1) / f.Interval, (maxTime - target.Phase) / f.Interval
}

// TargetLabels lists the labels that have one value in all series of a target, finest first.
var TargetLabels = []string{"instance", "service", "cluster", "zone", "region"}

// Label returns the target's value of the label name, which must be one of TargetLabels.
func (t *Target) Label(name string) string {
	for i, candidate := range TargetLabels {
		if candidate == name {
			return t.fields[i]
		}
	}
	return ""
}

// SeriesCount returns the number of series in one scrape of the target.
func (t *Target) SeriesCount() int { return len(t.layout.slots) }

// appendField appends the value of a field. The generation determines the pod name.
func (t *Target) appendField(destination []byte, name field, generation int64) []byte {
	if name != podField {
		return append(destination, t.fields[name]...)
	}
	const alphabet = "bcdfghjklmnpqrstvwxz0123456789ae"
	destination = append(append(destination, t.fields[serviceField]...), '-')
	bits := Hash(t.key, uint64(generation))
	for range 10 {
		destination = append(destination, alphabet[bits%32])
		bits /= 32
	}
	return destination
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
