package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	seriesPerNode    = 6000
	podsPerNode      = 24
	podsPerNamespace = 200
	maxReplicas      = 40
	// deploymentsPerNode is podsPerNode over the mean replica count, rounded.
	deploymentsPerNode    = 2
	maxKubernetesClusters = 8
	// largestExporterShare is the fraction of all series in the largest cluster's kube-state-metrics.
	largestExporterShare = 4.0 / 30
	// The remaining constants are in milliseconds.
	largestExporterSendDuration = 8000
	shortInterval, longInterval = 15_000, 30_000
	maxPodLifetime              = 10 * 365 * 24 * millisecondsPerHour
)

// kubernetesBuilder adds clusters to a fleet.
type kubernetesBuilder struct {
	*Fleet
	// The layouts of a pod, of a node, of a deployment and of a cluster.
	containers, probes, podState, application                *layout
	nodeExporter, kubelet, machine, probeEndpoint, nodeState *layout
	deploymentState, stateEndpoint                           *layout
	largestNodeCount                                         int
}

// deployment holds what its pods share.
type deployment struct {
	identity *identity
	interval int64
	traffic  float64
}

type replica struct {
	*deployment
	number int
}

func newKubernetes(config Config) *Fleet {
	config.Interval = longInterval
	f := &Fleet{
		Config: config, MachineCount: max(1, (config.Hosts*referenceSeriesPerHost+seriesPerNode/2)/seriesPerNode),
		GroupLabels: []string{"cluster", "namespace", "pod", "node", "instance", "service", "deployment"},
	}
	b := &kubernetesBuilder{Fleet: f}
	b.addLayouts()
	for i := range max(3, f.MachineCount*podsPerNode/podsPerNamespace) {
		f.addService(fmt.Sprintf("%s-%03d", serviceNouns[i%len(serviceNouns)], i/len(serviceNouns)))
	}
	stateSeries := podsPerNode*len(b.podState.slots) + deploymentsPerNode*len(b.deploymentState.slots) + len(b.nodeState.slots)
	b.largestNodeCount = int(math.Ceil(float64(f.MachineCount) * largestExporterShare * seriesPerNode / float64(stateSeries)))
	// Each further cluster takes a third of the remaining nodes, and the last one all of them.
	for first, nodeCount := 0, b.largestNodeCount; first < f.MachineCount; nodeCount = (f.MachineCount - first + 2) / 3 {
		if len(f.Clusters) == maxKubernetesClusters-1 {
			nodeCount = f.MachineCount - first
		}
		b.addCluster(first, nodeCount)
		first += nodeCount
	}
	return f
}

func (b *kubernetesBuilder) addLayouts() {
	remaining := seriesPerNode
	addLayout := func(countPerNode int, slots []slot) *layout {
		remaining -= countPerNode * len(slots)
		return b.addLayout(slots)
	}
	b.containers, b.probes = addLayout(podsPerNode, listContainerSlots()), addLayout(podsPerNode, listProbeSlots())
	b.podState, b.application = addLayout(podsPerNode, listPodStateSlots()), addLayout(podsPerNode, listApplicationSlots())
	b.kubelet, b.machine, b.nodeState = addLayout(1, listKubeletSlots()), addLayout(1, listMachineSlots()), addLayout(1, listNodeStateSlots())
	b.probeEndpoint = addLayout(1, newKubeletSlotList(probesPath).addScrapeMetrics().slots)
	b.deploymentState = addLayout(deploymentsPerNode, listDeploymentStateSlots())
	b.stateEndpoint = addLayout(0, newStateSlotList().addScrapeMetrics().slots)
	b.nodeExporter = b.addLayout(listNodeExporterSlots(remaining))
}

// newEndpoint returns the fields that the targets of one scraped URL share.
func newEndpoint(key uint64, interval int64) Target {
	return Target{Interval: interval, Phase: int64(key % uint64(interval)), timestampKey: key}
}

// subject is what a target describes. Its periods are in units of longInterval, so that all
// targets of a pod replace it at the same time.
type subject struct {
	identity                *identity
	sender                  int
	traffic                 float64
	fault                   fault
	lifetime, restartPeriod int64
}

func newPermanentSubject(i *identity, sender int) subject {
	return subject{i, sender, 1, noFault, maxPodLifetime / longInterval, maxPodLifetime / longInterval}
}

func (b *kubernetesBuilder) addTarget(endpoint Target, l *layout, s subject) {
	t, scale := endpoint, longInterval/endpoint.Interval
	t.Index, t.Sender, t.layout, t.identity, t.traffic, t.fault = len(b.Targets), s.sender, l, s.identity, s.traffic, s.fault
	t.key = Hash(^s.identity.key, uint64(l.index))
	t.podLifetime, t.restartPeriod = scale*s.lifetime, scale*s.restartPeriod
	t.podOffset = scale * int64(Hash(s.identity.key, 5)%uint64(s.lifetime))
	b.Targets = append(b.Targets, t)
}

func (b *kubernetesBuilder) addCluster(firstNode, nodeCount int) {
	name, firstTarget := fmt.Sprintf("prod-%02d", len(b.Clusters)), len(b.Targets)
	key := Hash(Hash(b.Seed, 3), uint64(len(b.Clusters)))
	cluster := identity{key: key}.withFields(clusterField, name, exporterAddressField, string(appendAddress([]byte("172"), key)))
	b.Clusters = append(b.Clusters, name)
	state := newEndpoint(key, longInterval)
	state.IsExporterPart = true

	replicas := b.listReplicas(cluster, nodeCount*podsPerNode)
	for index, r := range replicas {
		if r.number == 0 {
			b.addTarget(state, b.deploymentState, newPermanentSubject(r.identity, firstNode+index/podsPerNode))
		}
	}
	rand.New(rand.NewPCG(key, 1)).Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	for index, scheduled := range slices.Collect(slices.Chunk(replicas, podsPerNode)) {
		b.addNode(cluster, firstNode+index, scheduled, state)
	}
	b.addTarget(state, b.stateEndpoint, newPermanentSubject(cluster, firstNode))

	targets, sendDuration := b.Targets[firstTarget:], largestExporterSendDuration*nodeCount/b.largestNodeCount
	for index := range targets {
		if targets[index].IsExporterPart {
			targets[index].SendDelay = int64(index * sendDuration / len(targets))
		}
	}
}

// listReplicas divides podCount pods among the namespaces, and those of a namespace among
// deployments whose replica counts are log-uniform.
func (b *kubernetesBuilder) listReplicas(cluster *identity, podCount int) []replica {
	podCounts := make([]int, len(b.Services))
	for index := range podCount {
		podCounts[b.PickService((float64(index)+0.5)/float64(podCount))]++
	}
	var replicas []replica
	for namespace, remaining := range podCounts {
		for index := 0; remaining > 0; index++ {
			key := Hash(Hash(cluster.key, uint64(namespace)+16), uint64(index))
			name := formatServiceName((index+7*namespace)%maxServices) + "-" + string(appendBase32(nil, uint64(namespace+index/maxServices), 2))
			d := &deployment{
				identity: cluster.withFields(namespaceField, b.Services[namespace], serviceField, name, replicaSetField, name+"-"+string(appendBase32(nil, key, 10))),
				interval: shortInterval << (Hash(key, 1) % 2), traffic: math.Exp2(4*ToUnit(Hash(key, 2)) - 2),
			}
			d.identity.key, d.identity.replicaCount = key, min(remaining, int(math.Pow(maxReplicas, ToUnit(Hash(key, 3)))))
			for number := range d.identity.replicaCount {
				replicas = append(replicas, replica{d, number})
				remaining--
			}
		}
	}
	return replicas
}

func (b *kubernetesBuilder) addNode(cluster *identity, index int, replicas []replica, state Target) {
	key := Hash(Hash(b.Seed, 4), uint64(index))
	address := string(appendAddress([]byte("10"), uint64(b.memberIndex*b.MachineCount+index)))
	fields := []string{nodeAddressField, address, nodeField, "ip-" + strings.ReplaceAll(address, ".", "-") + ".compute.internal"}
	node := newPermanentSubject(cluster.withFields(fields...).withFields(serviceField, "node-exporter-"+string(appendBase32(nil, key, 5))), index)
	node.identity.key, node.fault = key, pickFault(index)
	cadvisor, probes := newEndpoint(Hash(key, 1), longInterval), newEndpoint(Hash(key, 2), longInterval)
	b.addTarget(newEndpoint(Hash(key, 3), shortInterval), b.nodeExporter, node)
	b.addTarget(newEndpoint(Hash(key, 4), longInterval), b.kubelet, node)
	b.addTarget(cadvisor, b.machine, node)
	b.addTarget(probes, b.probeEndpoint, node)
	b.addTarget(state, b.nodeState, node)
	for _, r := range replicas {
		pod := b.addPod(r, index, fields)
		b.addTarget(cadvisor, b.containers, pod)
		b.addTarget(probes, b.probes, pod)
		b.addTarget(state, b.podState, pod)
		b.addTarget(newEndpoint(Hash(pod.identity.key, 1), r.interval), b.application, pod)
	}
}

// addPod gives the pod and its successors a replacement rate of 0.2 to 2.6 times PodChurn, with a
// mean of PodChurn. One pod in 20 also restarts.
func (b *kubernetesBuilder) addPod(r replica, nodeIndex int, nodeFields []string) subject {
	i := r.identity.withFields(nodeFields...)
	i.key, i.replica, i.podIndex = Hash(i.key, uint64(r.number)+16), uint64(r.number), uint64(b.memberIndex*b.MachineCount*podsPerNode+len(b.pods))
	ratePerHour := b.PodChurn * (0.2 + float64(2.4*math.Pow(ToUnit(Hash(i.key, 2)), 2)))
	pod := subject{identity: i, sender: nodeIndex, traffic: r.traffic, fault: pickFault(len(b.pods))}
	pod.lifetime = int64(math.Round(min(maxPodLifetime, millisecondsPerHour/ratePerHour) / longInterval))
	pod.restartPeriod = pod.lifetime
	if Hash(i.key, 3)%20 == 0 {
		pod.restartPeriod = pod.lifetime/restartsPerPod + 1
	}
	b.pods = append(b.pods, len(b.Targets))
	return pod
}

// Pod holds the label values by which dashboards select a Kubernetes pod and its surroundings.
type Pod struct{ Cluster, Namespace, Deployment, Name, Node string }

// PodCount returns the number of Kubernetes pods that exist at one time.
func (f *Fleet) PodCount() int { return len(f.pods) }

// DescribePod returns the pod that has index, which is below PodCount, at a Unix time in milliseconds.
func (f *Fleet) DescribePod(index int, timestamp int64) Pod {
	target := &f.Targets[f.pods[index]]
	generation := (timestamp/target.Interval + target.podOffset) / target.podLifetime
	expand := func(pattern string) string { return target.identity.expandPattern(pattern, generation) }
	return Pod{expand(clusterField), expand(namespaceField), expand(serviceField), expand(podPattern), expand(nodeField)}
}
