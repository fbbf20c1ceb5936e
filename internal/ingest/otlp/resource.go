package otlp

import (
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
)

// resourceHashAttribute becomes the label that keeps resources apart whatever attribute
// they differ in. Stored series depend on its value.
const resourceHashAttribute = "otel.resource.hash"

// serviceAttributes become job and instance.
var serviceAttributes = []string{"service.name", "service.namespace", "service.instance.id"}

// promotedAttributes are the resource attributes that become labels of every series.
var promotedAttributes = []string{
	resourceHashAttribute, "deployment.environment", "deployment.environment.name", "host.name",
	"k8s.cluster.name", "k8s.container.name", "k8s.namespace.name", "k8s.node.name", "k8s.pod.name",
}

// addResourceHash sets resourceHashAttribute if there is any attribute besides
// serviceAttributes. The hash does not depend on their order.
func addResourceHash(attributes pcommon.Map) {
	var sum uint64
	for name, value := range attributes.All() {
		if !slices.Contains(serviceAttributes, name) {
			sum += xxh3.HashStringSeed(value.AsString(), xxh3.HashString(name))
		}
	}
	if sum != 0 {
		attributes.PutStr(resourceHashAttribute, strconv.FormatUint(sum, 16))
	}
}
