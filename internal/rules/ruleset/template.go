package ruleset

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// volatilePattern matches the templates whose output can change while the labels do not.
// A bare "." or "$" is the whole template data, which includes the value.
var volatilePattern = regexp.MustCompile(`(?is)\{\{.*(value|query|now|externalLabels|[.$][\s|)}])`)

func IsVolatile(templates map[string]string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(templates)), volatilePattern.MatchString)
}

// maxTemplateLength bounds the stack and the memory that parsing a template takes.
const maxTemplateLength = 128 << 10

// CheckTemplateLength must precede the parsing of a label or annotation.
func CheckTemplateLength(text string) error {
	if len(text) > maxTemplateLength && strings.Contains(text, "{{") {
		return fmt.Errorf("a template has %d bytes, over the limit of %d", len(text), maxTemplateLength)
	}
	return nil
}

// QuoteTemplate returns a template whose output is text.
func QuoteTemplate(text string) string {
	if !strings.Contains(text, "{{") {
		return text
	}
	return "{{" + strconv.Quote(text) + "}}"
}
