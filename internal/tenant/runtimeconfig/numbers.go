package runtimeconfig

import (
	"fmt"
	"reflect"
	"regexp"

	"go.yaml.in/yaml/v3"
)

var (
	// YAML reads an integer with a leading zero as octal, and truncates a fraction.
	misreadIntegerPattern = regexp.MustCompile(`^\+?0\d|\.[\d_]*$|[eE]-`)
	// thousandsPattern matches a point that may separate thousands.
	thousandsPattern = regexp.MustCompile(`^\+?0\d|^[1-9]\d{0,2}\.\d{3}$`)
)

// checkNumbers refuses a limit that YAML may read as another number than the one meant. content must decode as a file.
func checkNumbers(content []byte) error {
	var parsed struct {
		Overrides map[string]map[string]yaml.Node
	}
	if err := yaml.Unmarshal(content, &parsed); err != nil {
		return redactYAMLError(err, content)
	}
	for field := range reflect.TypeFor[Limits]().Fields() {
		key, pattern := field.Tag.Get("yaml"), misreadIntegerPattern
		if field.Name == "IngestionRate" {
			pattern = thousandsPattern
		} else if field.Type.Kind() != reflect.Int {
			continue
		}
		for _, entries := range parsed.Overrides {
			var text string
			if entry, isSet := entries[key]; isSet && entry.Decode(&text) == nil && pattern.MatchString(text) {
				return fmt.Errorf("line %d: %s is %s; write a whole number, without leading zeros or a separator of thousands", entry.Line, key, text)
			}
		}
	}
	return nil
}
