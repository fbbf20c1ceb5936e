package otlp

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/topology"
)

// resourceHashAttribute becomes the label that keeps resources apart whatever attribute
// they differ in. Stored series depend on its value.
const (
	resourceHashAttribute = "otel.resource.hash"
	resourceHashLabel     = "otel_resource_hash"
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
	resourceHashAttribute, "deployment.environment", "deployment.environment.name", "host.name",
	"k8s.cluster.name", "k8s.container.name", "k8s.namespace.name", "k8s.node.name", "k8s.pod.name",
}

// targetInfoInterval keeps target_info within the lookback of every data point.
const targetInfoInterval = topology.LookbackDelta / 2

// resourceBytes is the memory charged for a resource and the input of the translator.
const resourceBytes = 1536

// resource is one ResourceMetrics message.
type resource struct {
	request    *Request
	attributes pcommon.Map
	// identity has the values of job, instance and the resource's hash, by attribute name.
	identity      map[string]string
	replicaLabels []labels.Label
	hash, jobHash uint64
	// sourceHash is hash with the replica labels.
	sourceHash uint64
	// labelBytes estimates the labels that each series gets from the resource.
	labelBytes int

	// input, the argument of the translator, has the attributes that become such labels.
	input pmetric.Metrics
	// targetInfo is empty if the resource has none, and nil before its translation.
	targetInfo *labels.Labels
}

func (r *Request) newResource(source pcommon.Resource) *resource {
	attributes := source.Attributes()
	result := &resource{request: r, attributes: attributes}
	result.addResourceHash()
	var kept pcommon.Map
	result.input, kept = newTranslatorInput()
	for name, value := range attributes.All() {
		if slices.Contains(serviceAttributes, name) || slices.Contains(promotedAttributes, name) {
			// Of a repeated name the translator reads the first service attribute, and the last promoted one.
			if _, isRepeated := kept.Get(name); !isRepeated || slices.Contains(promotedAttributes, name) {
				value.CopyTo(kept.PutEmpty(name))
			}
		}
	}
	result.labelBytes = measureAttributes(kept)
	job, _ := getJob(kept)
	instance, _ := getText(kept, serviceInstance)
	resourceHash, _ := getText(kept, resourceHashAttribute)
	result.identity = map[string]string{model.JobLabel: job, model.InstanceLabel: instance, resourceHashLabel: resourceHash, resourceHashAttribute: resourceHash}
	result.hash, result.jobHash = hashTexts(0, job, instance, resourceHash), hashTexts(0, job)
	result.sourceHash = result.hash
	for _, label := range result.replicaLabels {
		result.sourceHash += hashTexts(0, label.Name, label.Value)
	}
	return result
}

func getText(attributes pcommon.Map, name string) (text string, isSet bool) {
	value, isSet := attributes.Get(name)
	if !isSet {
		return "", false
	}
	return value.AsString(), true
}

// getJob returns the label job, which is namespace/name, or absent if there is no name. Unless other
// services can have the same job, ownership is zero.
func getJob(attributes pcommon.Map) (job string, ownership Ownership) {
	name, hasName := getText(attributes, serviceName)
	namespace, hasNamespace := getText(attributes, serviceNamespace)
	if job = name; hasName && hasNamespace {
		job = namespace + "/" + name
	}
	if job == "" || strings.Contains(job, "/") {
		ownership = Ownership{Job: hashTexts(0, job), Key: hashTexts(0, job), Owner: hashTexts(0, namespace, name)}
	}
	return job, ownership
}

// registerJobs sets r.deniedJobs.
func (r *Request) registerJobs(ctx context.Context, registry Registry, resources pmetric.ResourceMetricsSlice) (err error) {
	requests := registrationSet{}
	for _, source := range resources.All() {
		if _, ownership := getJob(source.Resource().Attributes()); ownership != (Ownership{}) {
			requests.addRegistration(ownership, 0)
		}
	}
	r.deniedJobs, err = requests.findDenied(ctx, registry.RegisterSeries)
	return err
}

// addResourceHash sets resourceHashAttribute if there is any attribute that job and instance do
// not determine, apart from replica labels. The hash does not depend on the order of attributes.
func (r *resource) addResourceHash() {
	var sum uint64
	if _, ownership := getJob(r.attributes); r.request.deniedJobs[ownership] {
		sum = ownership.Owner
	}
	for key, value := range r.attributes.All() {
		if label := getLabelName(key); r.request.output.IsReplicaLabel([]byte(label)) {
			r.replicaLabels = append(r.replicaLabels, labels.Label{Name: label, Value: value.AsString()})
		} else if !slices.Contains(serviceAttributes, key) {
			sum += hashAttribute(key, value)
		}
	}
	if sum != 0 {
		r.attributes.PutStr(resourceHashAttribute, strconv.FormatUint(sum, 16))
	}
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
		if !points[index].data.Flags().NoRecordedValue() {
			ordered = append(ordered, &points[index])
		}
		if len(ordered) == 0 || index+1 < len(points) && points[index+1].resource == points[index].resource {
			continue
		}
		slices.SortFunc(ordered, func(left, right *point) int { return cmp.Compare(left.getTimestamp(), right.getTimestamp()) })
		selected, last := ordered[0], ordered[len(ordered)-1]
		selected.hasTargetInfo = true
		for _, p := range ordered {
			if gap := p.getTimestamp() - selected.getTimestamp(); gap >= targetInfoInterval || p == last && gap > 0 {
				selected, p.hasTargetInfo = p, true
			}
		}
		ordered = ordered[:0]
	}
}
