package fleet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

const (
	maxServices = 300
	maxClusters = 40
	// replacedPerHour is the fraction of Moraine's series that end per hour.
	replacedPerHour = 0.05
	// exporterSendDuration is the time, in milliseconds, over which the exporter's parts are sent.
	exporterSendDuration = 4000
)

// TargetLabels lists the labels that have one value in all series of a Moraine target, finest first.
var TargetLabels = []string{"instance", "service", "cluster", "zone", "region"}

// targetFields is parallel to TargetLabels.
var targetFields = []string{instanceField, serviceField, clusterField, zoneField, regionField}

// Label returns a Moraine target's value of the label name, or "" unless it is one of TargetLabels.
func (t *Target) Label(name string) string {
	if index := slices.Index(TargetLabels, name); index >= 0 {
		return t.identity.expandPattern(targetFields[index], 0)
	}
	return ""
}

func newMoraine(config Config) *Fleet {
	f := &Fleet{Config: config, MachineCount: config.Hosts, GroupLabels: TargetLabels}
	for i := range min(maxServices, max(config.Hosts/10, min(config.Hosts, 3))) {
		f.addService(formatServiceName(i))
	}
	for i := range min(maxClusters, config.Hosts/5+1) {
		f.Clusters = append(f.Clusters, fmt.Sprintf("prod-%02d", i))
	}
	f.Regions = regions[:min(len(regions), len(f.Clusters))]
	if config.CustomSeries != nil {
		f.addCustomTargets()
		return f
	}
	f.addHosts(f.addLayout(listHostSlots(config.SeriesPerHost)))
	f.addExporter(f.addLayout(listExporterSlots()))
	return f
}

// addMoraineTarget sets the pod's lifetime so that replacedPerHour of the series end per hour.
func (f *Fleet) addMoraineTarget(t Target) {
	hours := float64(max(t.layout.podSeriesCount, 1)) / float64(len(t.layout.slots)) / replacedPerHour
	t.restartPeriod = max(1, int64(hours*millisecondsPerHour)/f.Interval/restartsPerPod)
	t.podLifetime = t.restartPeriod * restartsPerPod
	t.podOffset = int64(Hash(t.key, 5) % uint64(t.podLifetime))
	t.Index, t.Sender, t.Interval = len(f.Targets), len(f.Targets), f.Interval
	f.Targets = append(f.Targets, t)
}

// getDomain keeps the instances of different members distinct.
func (f *Fleet) getDomain() string { return cmp.Or(f.memberName, "moraine") + ".internal" }

func (f *Fleet) addHosts(l *layout) {
	for index := range f.Hosts {
		key := Hash(Hash(f.Seed, 1), uint64(index))
		cluster := int(Hash(key, 1) % uint64(len(f.Clusters)))
		region := regions[cluster%len(regions)]
		service := f.PickService((float64(index) + 0.5) / float64(f.Hosts))
		f.addMoraineTarget(Target{
			Phase: int64(Hash(key, 2) % uint64(f.Interval)), layout: l, key: key, timestampKey: Hash(key, 3), fault: pickFault(index),
			traffic: math.Exp2(4*ToUnit(Hash(f.Seed, uint64(service)+100)) - 2),
			identity: identity{key: key}.withFields(
				instanceField, fmt.Sprintf("host-%06d.%s:9100", index, f.getDomain()), serviceField, f.Services[service],
				clusterField, f.Clusters[cluster], zoneField, region+string(rune('a'+Hash(key, 4)%3)), regionField, region),
		})
	}
}

func (f *Fleet) addExporter(l *layout) {
	exporterKey := Hash(f.Seed, 2)
	partCount := (f.ExporterSeries + exporterPartSeries - 1) / exporterPartSeries
	for part := range partCount {
		key := Hash(exporterKey, uint64(part))
		f.addMoraineTarget(Target{
			Phase: int64(exporterKey % uint64(f.Interval)), SendDelay: int64(part * exporterSendDuration / partCount), IsExporterPart: true,
			layout: l, key: key, timestampKey: exporterKey, traffic: 1,
			identity: identity{key: key}.withFields(
				instanceField, "kube-state-metrics."+f.getDomain()+":8080", serviceField, "kube-state", clusterField, f.Clusters[0],
				zoneField, regions[0]+"a", regionField, regions[0], namespaceField, fmt.Sprintf("team-%05d", part)),
		})
	}
}

func newMoraineSlotList(job string) *slotList {
	list := &slotList{common: []string{"env", "production", "job", job}}
	for i, name := range TargetLabels {
		list.common = append(list.common, name, targetFields[i])
	}
	return list
}
