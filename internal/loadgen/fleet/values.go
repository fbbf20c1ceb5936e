package fleet

import (
	"math"

	"github.com/prometheus/prometheus/model/value"
)

type valueKind uint8

const (
	constantKind  valueKind = iota // The same value on every target.
	perTargetKind                  // A constant that differs between targets.
	steppedKind                    // A gauge that changes every few minutes.
	gaugeKind                      // A gauge that changes at every scrape.
	counterKind
	bucketKind // The previous slot's value plus a counter: a cumulative histogram bucket.
	latencyKind
	timeKind
	podStartKind // The time at which the pod was created.
	pendingKind  // 1 in a pod's first scrape, then 0.
	runningKind  // 0 in a pod's first scrape, then 1.
	restartCountKind
	replicaCountKind
	nativeHistogramKind
)

// fault is the defect of a degraded host. It scales some series past the alert thresholds.
type fault uint8

const (
	noFault fault = iota
	errorFault
	cpuFault
	latencyFault
	memoryFault
	diskFault
	networkFault
	faultCount
)

// model describes the values of one series.
type model struct {
	kind valueKind
	// level is a gauge's mean, or a counter's mean increase per second.
	level float64
	// noise is a gauge's relative amplitude.
	noise float64
	// Values are multiples of multiplier/divisor. A divisor of 0 keeps full float64 precision.
	multiplier, divisor float64
	// followsTraffic scales level by the request rate of the host's service.
	followsTraffic bool
	// faultScale multiplies level on hosts that have this fault.
	fault      fault
	faultScale float64
}

// Scrape is the state that all series of one scrape share.
type Scrape struct {
	Number    int64
	Timestamp int64

	target     *Target
	seconds    float64 // The scrape interval.
	generation int64   // Increases when the pod is replaced.
	podAge     int64   // In scrapes.
	// replacesPod is set in a generation's first scrape, which ends the previous pod's series.
	replacesPod bool
	// hostWork and podWork are the load, in scrape intervals, since the last reboot and restart.
	hostWork, podWork float64
}

// GetScrape returns the scrape of target with the given number.
func (f *Fleet) GetScrape(target *Target, number int64) Scrape {
	podAge := (number + target.podOffset) % target.podLifetime
	rebootPeriod := int64(5+Hash(target.key, 6)%90) * 24 * millisecondsPerHour / target.Interval
	hostAge := (number + int64(Hash(target.key, 7)%uint64(rebootPeriod))) % rebootPeriod
	work := target.accumulateWork(number)
	return Scrape{
		Number:      number,
		Timestamp:   f.NominalTime(target, number) + computeJitter(Hash(target.timestampKey, uint64(number))),
		target:      target,
		seconds:     float64(target.Interval) / 1000,
		generation:  (number + target.podOffset) / target.podLifetime,
		podAge:      podAge,
		replacesPod: podAge == 0 && target.layout.podSeriesCount > 0,
		hostWork:    work - target.accumulateWork(number-hostAge),
		podWork:     work - target.accumulateWork(number-podAge%target.restartPeriod),
	}
}

// ListScrapes returns the scrapes of target numbered first to last.
func (f *Fleet) ListScrapes(target *Target, first, last int64) []Scrape {
	scrapes := make([]Scrape, 0, max(0, last-first+1))
	for number := first; number <= last; number++ {
		scrapes = append(scrapes, f.GetScrape(target, number))
	}
	return scrapes
}

// computeJitter leaves half of the scrapes on time, delays most others by a few milliseconds and
// 1 in 32 by up to MaxJitter.
func computeJitter(hash uint64) int64 {
	switch choice, amount := hash%32, int64(hash>>32); {
	case choice < 16:
		return 0
	case choice < 31:
		return 1 + amount%15
	default:
		return amount % MaxJitter
	}
}

// accumulateWork integrates the target's load up to a scrape. Its slope is within 0.6 and 1.4.
func (t *Target) accumulateWork(number int64) float64 {
	return float64(number) + 0.2*16*interpolateNoise(t.key+1, number, 4) + 0.2*128*interpolateNoise(t.key+2, number, 7)
}

// interpolateNoise returns piecewise linear noise in [0, 1) with a knot every 2^shift scrapes.
func interpolateNoise(key uint64, number int64, shift uint) float64 {
	knot := uint64(number >> shift)
	left, right := ToUnit(Hash(key, knot)), ToUnit(Hash(key, knot+1))
	return left + (right-left)*float64(number&(1<<shift-1))/float64(int64(1)<<shift)
}

var staleMarker = math.Float64frombits(value.StaleNaN)

// computeValue returns the value of the series at slotIndex. knownValue is the value at knownIndex,
// or knownIndex is -1; it saves recomputing the lower buckets of a histogram. Bucket terms are
// integers, so the order of addition is immaterial.
func (s *Scrape) computeValue(slotIndex, knownIndex int, knownValue float64) float64 {
	total := s.computeTerm(slotIndex)
	for s.target.layout.models[slotIndex].kind == bucketKind {
		if slotIndex--; slotIndex == knownIndex {
			return total + knownValue
		}
		total += s.computeTerm(slotIndex)
	}
	return total
}

// computeTerm returns the value of a series, without the lower buckets if it is a histogram bucket.
func (s *Scrape) computeTerm(slotIndex int) float64 {
	m := &s.target.layout.models[slotIndex]
	if m.kind == constantKind || m.level == 0 {
		return m.level
	}
	key := Hash(s.target.key, uint64(slotIndex)+16)
	level := m.level * (0.6 + 0.8*ToUnit(key))
	if m.followsTraffic {
		level *= s.target.traffic
	}
	if m.fault != noFault && m.fault == s.target.fault {
		level *= m.faultScale
	}
	switch m.kind {
	case steppedKind:
		level *= 1 + m.noise*(2*ToUnit(Hash(key, (uint64(s.Number)+key%16)/16))-1)
	case gaugeKind:
		level *= 1 + m.noise*(1.4*interpolateNoise(key+1, s.Number, 4)+0.6*ToUnit(Hash(key, uint64(s.Number)))-1)
	case counterKind, bucketKind:
		work := s.hostWork
		if s.target.layout.inPod[slotIndex] {
			work = s.podWork
		}
		// The noise terms fall by less than 0.55 per scrape and work rises by more, so counters are monotonic.
		level *= s.seconds * (work + 0.3*ToUnit(Hash(key, uint64(s.Number))) + interpolateNoise(key+1, s.Number, 2))
	case latencyKind:
		hash := Hash(key, uint64(s.Number))
		uniformSum := float64(hash&0xffff+hash>>16&0xffff+hash>>32&0xffff+hash>>48) / 0x10000
		level *= math.Exp(1.6 * (uniformSum - 2))
	case podStartKind:
		return float64(s.Number-s.podAge) * s.seconds
	case pendingKind:
		return float64(1 - min(s.podAge, 1))
	case runningKind:
		return float64(min(s.podAge, 1))
	case restartCountKind:
		return float64(s.podAge / s.target.restartPeriod)
	case replicaCountKind:
		return float64(s.target.identity.replicaCount)
	case timeKind:
		return float64(s.Timestamp)/1000 + ToUnit(Hash(key, uint64(s.Number)))/100
	}
	if m.divisor == 0 {
		return level
	}
	return math.Floor(level*m.divisor/m.multiplier) * m.multiplier / m.divisor
}
