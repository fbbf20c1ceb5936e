package history

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// The fleet is the second set of series of a run. Unlike the witnessed series, it is sent as real
// programs send it, so none of its samples may be refused, and its alerts have one right outcome.

// Sender is the kind of program that sends one job of the fleet.
type Sender int

// The senders.
const (
	// Sharded is Prometheus: a few queues split the series, and each sends in order.
	Sharded Sender = iota
	// Parallel is vmagent: workers take blocks from one queue, and each backs off for up to 60 s.
	Parallel
	// Returning sends in order, but stays silent for up to 75 s after an outage.
	Returning
	// Delayed sends in order, and falls minutes behind while it keeps sending.
	Delayed
	// Pair is two senders that differ in a replica label. They stop in turns.
	Pair
	// Stopped has a metric of its own, and stops for good with no stale marker.
	Stopped
)

var senderNames = [...]string{"sharded", "parallel", "returning", "delayed", "pair", "stopped"}

func (s Sender) String() string { return senderNames[s] }

// ParseSenders returns the named senders, or all if there is no name.
func ParseSenders(names []string) (senders []Sender, err error) {
	if len(names) == 0 {
		names = senderNames[:]
	}
	for _, name := range names {
		index := slices.Index(senderNames[:], name)
		if index < 0 {
			return nil, fmt.Errorf("unknown sender %q, expected one of %v", name, senderNames)
		}
		senders = append(senders, Sender(index))
	}
	slices.Sort(senders)
	return slices.Compact(senders), nil
}

// CountReplicas returns the number of programs that send the job.
func (s Sender) CountReplicas() int {
	if s == Pair {
		return 2
	}
	return 1
}

const (
	// hostsPerSender and MaxBlockLength are multiplied by Fleet.Scale.
	hostsPerSender = 6
	// replicaOffset is how much later the second of a pair scrapes, in milliseconds.
	replicaOffset = 1_700
	// replicaTurnSlots is the length of each of four turns: both of a pair run, the first is
	// stopped, both run, the second is stopped.
	replicaTurnSlots = 12
	// stopSlot is the first slot that the Stopped sender does not scrape.
	stopSlot = 12
	// MaxBlockLength is the most samples in one request, and maxBlockSpan bounds the milliseconds
	// by which one request advances a sender with one queue.
	MaxBlockLength = 50
	maxBlockSpan   = int64(MaxBlockLength/(hostsPerSender*(len(fleetMetricNames)-1))+1) * SlotWidth
)

// Indexes into fleetMetricNames.
const (
	upMetric = iota
	levelMetric
	_
	heartbeatMetric
)

var fleetMetricNames = [...]string{"fleet_up", "fleet_level", "fleet_requests_total", "fleet_heartbeat"}

// FleetSample names one sample of the fleet. Slot 0 starts at Fleet.Origin.
type FleetSample struct {
	Sender                      Sender
	Replica, Host, Metric, Slot int
}

// Fleet defines every sample of the fleet.
type Fleet struct {
	// Run is the `run` label, and a prefix of each job.
	Run string
	// Origin is in Unix milliseconds, a multiple of SlotWidth.
	Origin  int64
	Senders []Sender
	// Scale is at least 1.
	Scale int
	// HasReceiver reports that the cluster sends its notifications to the workload.
	HasReceiver bool
	// Tenant changes the values of fleet_level, and so the alerts.
	Tenant Tenant `json:",omitempty"`
}

// ListSamples returns what one replica of a sender scrapes in a slot, in time order.
func (f Fleet) ListSamples(sender Sender, replica, slot int) (samples []FleetSample) {
	if (sender == Pair && slot/replicaTurnSlots%4 == 1+2*replica) || (sender == Stopped && slot >= stopSlot) {
		return nil
	}
	for host := range hostsPerSender * f.Scale {
		for metric := range fleetMetricNames {
			if (metric == heartbeatMetric) == (sender == Stopped) {
				samples = append(samples, FleetSample{sender, replica, host, metric, slot})
			}
		}
	}
	return samples
}

// listSamplesThrough returns the samples of all senders with a timestamp of at most end.
func (f Fleet) listSamplesThrough(end int64) (samples []FleetSample) {
	for slot := 0; f.Origin+int64(slot)*SlotWidth <= end; slot++ {
		for _, sender := range f.Senders {
			for replica := range sender.CountReplicas() {
				for _, sample := range f.ListSamples(sender, replica, slot) {
					if f.GetTimestamp(sample) <= end {
						samples = append(samples, sample)
					}
				}
			}
		}
	}
	return samples
}

// GetTimestamp returns the timestamp of a sample in Unix milliseconds.
func (f Fleet) GetTimestamp(sample FleetSample) int64 {
	hostOffset := sample.Host * (SlotWidth - replicaOffset) / (hostsPerSender * f.Scale) // All scrapes stay within their slot.
	return f.Origin + int64(sample.Slot*SlotWidth+hostOffset+sample.Replica*replicaOffset)
}

// GetValue returns 1 for fleet_up, a digit that changes every 20 to 45 s for fleet_level, and the
// milliseconds since Origin for the others.
func (f Fleet) GetValue(sample FleetSample) float64 {
	switch sample.Metric {
	case upMetric:
		return 1
	case levelMetric:
		return float64(mixBits((sample.Slot+sample.Host)/(4+sample.Host%hostsPerSender)<<32|int(sample.Sender)<<24|sample.Host^f.Tenant.getSalt()) % 10)
	}
	return float64(f.GetTimestamp(sample) - f.Origin)
}

// GetLabels returns the series of a sample, which has no replica label.
func (f Fleet) GetLabels(sample FleetSample) labels.Labels {
	return labels.FromStrings(
		model.MetricNameLabel, fleetMetricNames[sample.Metric],
		"instance", sample.Sender.String()+"-"+strconv.Itoa(sample.Host),
		"job", f.Run+"-"+sample.Sender.String(),
		"run", f.Run,
		"sender", sample.Sender.String(),
	)
}
