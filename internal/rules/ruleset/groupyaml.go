package ruleset

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"panedb/internal/budget"
)

const (
	// The YAML library takes about bytesPerIndicator for the nodes of each character of structure, and bytesPerCharacter for any character.
	bytesPerIndicator, bytesPerCharacter = 512, 16
	// maxGroupIndicators is twice what ordinary rules of MaxGroupBytes have.
	maxGroupIndicators = MaxGroupBytes / 4
	// otherLineBreaks end a line of YAML, besides "\n".
	otherLineBreaks = "\r\u0085\u2028\u2029"
	yamlIndent      = "    "
)

// countIndicators returns an upper bound on the collections and entries of YAML text.
func countIndicators(content []byte) (count int) {
	for index, character := range content {
		isEntry := character == '-' && (index+1 == len(content) || content[index+1] <= ' ' || content[index+1] > '~')
		if isEntry || strings.IndexByte(",:?[{", character) >= 0 {
			count++
		}
	}
	return count
}

// EstimateParseBytes returns the memory that ParseGroup takes for the YAML of content.
func EstimateParseBytes(content []byte) int64 {
	count := countIndicators(content)
	if count > maxGroupIndicators {
		return 0 // It is refused first.
	}
	return int64(bytesPerCharacter*len(content) + bytesPerIndicator*count)
}

// Encode returns the YAML of n. memory grows by the result.
func (n Namespaces) Encode(memory *budget.Reservation) ([]byte, error) {
	if len(n) == 0 {
		return marshalYAML(Namespaces{}), nil
	}
	encoder := groupEncoder{memory: memory}
	for _, namespace := range slices.Sorted(maps.Keys(n)) {
		encoder.appendListKey(Namespaces{namespace: {}}, 1, len(namespace), "")
		for _, group := range n[namespace] {
			encoder.appendGroup(group, func(head Group) any { return []Group{head} }, yamlIndent)
		}
	}
	return encoder.output, encoder.err
}

// Encode returns the YAML of g. memory grows by the result.
func (g Group) Encode(memory *budget.Reservation) ([]byte, error) {
	encoder := groupEncoder{memory: memory}
	encoder.appendGroup(g, func(head Group) any { return head }, "")
	return encoder.output, encoder.err
}

// groupEncoder marshals one rule at a time, since the library holds 70 times its output until it ends.
type groupEncoder struct {
	memory *budget.Reservation
	output []byte
	err    error
}

// appendGroup marshals the result of wrapHead, which gets the group without its rules. Each line begins with prefix.
func (e *groupEncoder) appendGroup(group Group, wrapHead func(Group) any, prefix string) {
	rules := group.Rules
	group.Rules = []GroupRule{}
	e.appendListKey(wrapHead(group), len(group.Labels), len(group.Name)+countPairBytes(group.Labels), prefix)
	for _, rule := range rules {
		e.appendValue([]GroupRule{rule}, len(rule.Labels)+len(rule.Annotations), rule.countBytes(), prefix+yamlIndent)
	}
}

// appendListKey is appendValue for a mapping that ends in an empty list. The caller appends the items.
func (e *groupEncoder) appendListKey(value any, pairCount, textBytes int, prefix string) {
	e.appendValue(value, pairCount, textBytes, prefix)
	e.output = append(bytes.TrimSuffix(e.output, []byte(" []\n")), '\n')
}

// appendValue takes the number of labels and annotations in value, and the length of its strings.
func (e *groupEncoder) appendValue(value any, pairCount, textBytes int, prefix string) {
	libraryBytes := int64(4*bytesPerIndicator*pairCount + bytesPerCharacter*textBytes)
	if e.err != nil {
		return
	} else if e.err = e.memory.Grow(libraryBytes); e.err != nil {
		return
	}
	previousLength := len(e.output)
	for line := range bytes.Lines(marshalYAML(value)) {
		if len(line) > 1 {
			e.output = append(e.output, prefix...)
		}
		e.output = append(e.output, line...)
	}
	e.memory.Shrink(libraryBytes)
	e.err = e.memory.Grow(2 * int64(len(e.output)-previousLength))
}

// marshalYAML quotes the strings that begin with whitespace, whose block scalars yaml.Marshal cannot always read again.
// It takes its nodes from JSON, since yaml.Node.Encode parses such scalars.
func marshalYAML(value any) []byte {
	encoded, _ := json.Marshal(value) // Strings, integers and their containers always marshal.
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	encoded, _ = yaml.Marshal(readNode(decoder)) // So do the nodes of readNode.
	return encoded
}

// yaml11Scalar matches the strings that a client with YAML 1.1, such as PyYAML, reads as a boolean, a number in base 60 or a default value.
var yaml11Scalar = regexp.MustCompile(`^(?i:y|n|yes|no|on|off|=|[-+]?\d[\d_]*(:[0-5]?\d)+(\.[\d_]*)?)$`)

// readNode converts the next value of valid JSON, and keeps the order of its keys.
func readNode(decoder *json.Decoder) *yaml.Node {
	token, _ := decoder.Token()
	node := &yaml.Node{Kind: yaml.ScalarNode, Value: fmt.Sprint(cmp.Or[any](token, "null"))}
	switch value := token.(type) {
	case json.Delim:
		if node = (&yaml.Node{Kind: yaml.MappingNode}); value == '[' {
			node.Kind = yaml.SequenceNode
		}
		for decoder.More() {
			node.Content = append(node.Content, readNode(decoder))
		}
		_, _ = decoder.Token() // It is the closing delimiter.
	case string:
		if node.Tag = "!!str"; strings.TrimSpace(value) != strings.TrimSuffix(value, "\n") || value == "\n" || value == "<<" || strings.ContainsAny(value, otherLineBreaks) || yaml11Scalar.MatchString(value) {
			node.Style = yaml.DoubleQuotedStyle
		}
	}
	return node
}
