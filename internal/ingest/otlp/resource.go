package otlp

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"panedb/internal/ingest/batch"
	"panedb/internal/topology"
)

// resourceHashAttribute becomes the label that keeps resources apart whatever attribute
// they differ in. Stored series depend on its value.
const (
	resourceHashAttribute = "otel.resource.hash"
	resourceHashLabel     = batch.ResourceHashLabel
)

const (
	serviceName      = "service.name"
	serviceNamespace = "service.namespace"
	serviceInstance  = "service.instance.id"
)

// serviceAttributes become job and instance.
var serviceAttributes = []string{serviceName, serviceNamespace, serviceInstance}

// promotedAttributes are the resource attributes that become labels of every series.
var promotedAttributes = []string{
	"deployment.environment", "deployment.environment.name", "host.name",
	"k8s.cluster.name", "k8s.container.name", "k8s.namespace.name", "k8s.node.name", "k8s.pod.name",
}

var promotedLabels = func() (names []string) {
	for _, attribute := range promotedAttributes {
		names = append(names, getLabelName(attribute))
	}
	return names
}()

// targetInfoInterval keeps target_info within the lookback of every data point.
const targetInfoInterval = topology.LookbackDelta / 2

// resourceBytes is the memory charged for a resource and its labels.
const resourceBytes = 1024

// resource is one ResourceMetrics message.
type resource struct {
	attributes pcommon.Map
	// job, instance and hash are the values of three of labels, or empty.
	job, instance, hash string
	// labels are those that each series gets from the resource, and labelBytes estimates their size.
	labels     []labels.Label
	labelBytes int
	// typeHash is hashAmbiguousTypes of the attributes.
	typeHash uint64
	// isScraped is the result of isScrapeTarget.
	isScraped bool
	// targetInfo is empty if the resource has none, and nil before its translation.
	targetInfo *labels.Labels
}

// newResource sets hash if there is any attribute that job and instance do not determine,
// apart from replica labels. The hash does not depend on the order of attributes.
func (r *Request) newResource(attributes pcommon.Map, hashesService bool) *resource {
	result := &resource{attributes: attributes, job: getJob(attributes)}
	result.instance, _ = getText(attributes, serviceInstance)
	result.typeHash = hashAmbiguousTypes(attributes, func(attribute string) bool { return r.translateName(attribute).isReplica })
	var sum uint64
	if hashesService {
		sum = hashService(attributes)
	}
	for attribute, value := range attributes.All() {
		name := r.translateName(attribute)
		if name.isReplica || slices.Contains(promotedAttributes, attribute) {
			result.addLabel(name.label, value.AsString())
		}
		if !name.isReplica && !slices.Contains(serviceAttributes, attribute) {
			sum += hashAttribute(attribute, value)
		}
	}
	if sum != 0 {
		result.hash = strconv.FormatUint(sum, 16)
	}
	result.isScraped = isScrapeTarget(attributes)
	result.addLabel(model.JobLabel, result.job)
	result.addLabel(model.InstanceLabel, result.instance)
	result.addLabel(resourceHashLabel, result.hash)
	return result
}

// isScrapeTarget recognizes the attributes that the Collector's prometheus receiver gives every target, now or in earlier releases.
func isScrapeTarget(attributes pcommon.Map) bool {
	hasAttribute := func(name string) bool {
		_, isSet := attributes.Get(name)
		return isSet
	}
	return (hasAttribute("url.scheme") && hasAttribute("server.port") || hasAttribute("http.scheme") && hasAttribute("net.host.port")) && hasAttribute(serviceInstance)
}

func (r *resource) addLabel(name, value string) {
	r.labels = append(r.labels, labels.Label{Name: name, Value: value})
	r.labelBytes += labelBytes + len(name) + len(value)
}

func getText(attributes pcommon.Map, name string) (text string, isSet bool) {
	value, isSet := attributes.Get(name)
	if !isSet {
		return "", false
	}
	return value.AsString(), true
}

// getJob returns the label job, which is namespace/name, or absent if there is no name.
func getJob(attributes pcommon.Map) string {
	name, hasName := getText(attributes, serviceName)
	if namespace, hasNamespace := getText(attributes, serviceNamespace); hasName && hasNamespace {
		return namespace + "/" + name
	}
	return name
}

// hasAmbiguousJob is false if splitting the job at its last slash gives the namespace and the name.
func hasAmbiguousJob(attributes pcommon.Map) bool {
	name, hasName := getText(attributes, serviceName)
	namespace, _ := getText(attributes, serviceNamespace)
	return strings.Contains(name, "/") || !hasName && namespace != ""
}

func hashService(attributes pcommon.Map) uint64 {
	name, _ := getText(attributes, serviceName)
	namespace, _ := getText(attributes, serviceNamespace)
	return hashTexts(0, namespace, name)
}

// selectTargetInfoPoints marks the points at whose times their resource gets a sample of
// target_info: its first, its last, and enough others to precede each by under targetInfoInterval.
// The points of a resource are consecutive.
//
// It skips stale markers, since a value beside them would keep their producer from signing off. Nor do they
// end target_info: another request can hold live points of the resource with the same timestamp.
func selectTargetInfoPoints(points []point) {
	var ordered []*point
	for index := range points {
		if !points[index].isStale {
			ordered = append(ordered, &points[index])
		}
		if len(ordered) == 0 || index+1 < len(points) && points[index+1].resource == points[index].resource {
			continue
		}
		slices.SortFunc(ordered, func(left, right *point) int { return cmp.Compare(left.timestamp, right.timestamp) })
		selected, last := ordered[0], ordered[len(ordered)-1]
		selected.hasTargetInfo = true
		for _, p := range ordered {
			if gap := p.timestamp - selected.timestamp; gap >= targetInfoInterval || p == last && gap > 0 {
				selected, p.hasTargetInfo = p, true
			}
		}
		ordered = ordered[:0]
	}
}
