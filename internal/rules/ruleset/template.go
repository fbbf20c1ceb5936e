package ruleset

import (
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

// QuoteTemplate returns a template whose output is text.
func QuoteTemplate(text string) string {
	if !strings.Contains(text, "{{") {
		return text
	}
	return "{{" + strconv.Quote(text) + "}}"
}
