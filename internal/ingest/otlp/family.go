package otlp

import (
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/metadata"
)

// family is what the translator makes of an instrument.
type family struct {
	name string
	metadata.Metadata
}

type familyKey struct {
	otlptranslator.Metric
	isDelta bool
}

const maxCachedFamilies, maxCachedFamilyBytes = 1 << 14, 256

// cachedFamilies holds results of a pure function, without their help texts.
var cachedFamilies, _ = lru.New[familyKey, family](maxCachedFamilies) // The size is valid.

// setFamily also adds the metadata of source to the batch.
func (t *translation) setFamily(source *instrument, named family) {
	source.familyName = named.name
	t.output.AddMetadata(named.name, named.Metadata)
}

func cacheFamily(key familyKey, named family) {
	if len(key.Name)+len(key.Unit) <= maxCachedFamilyBytes {
		key.Name, key.Unit = strings.Clone(key.Name), strings.Clone(key.Unit)
		named.name, named.Unit, named.Help = strings.Clone(named.name), strings.Clone(named.Unit), ""
		cachedFamilies.ContainsOrAdd(key, named)
	}
}
