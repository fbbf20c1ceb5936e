package alerting

import (
	"context"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	texttemplate "text/template"

	"panedb/internal/compiler"
)

// A template can loop, recurse and build strings without any output. These limits keep one of a tenant from taking
// the memory or a core of its node. An operation is one executed node of the syntax tree, one row of a query, or bytesPerOperation of strings.
const (
	// maxTemplateOperations bounds one expansion.
	maxTemplateOperations = 1 << 22
	bytesPerOperation     = 16
	// maxRuleOperations bounds all expansions of one rule by one expander, in one step, without the first freeOperations of each.
	maxRuleOperations = 1 << 26
	freeOperations    = 1 << 13
	// maxTemplateDepth bounds the blocks and template calls around a template call, and so the stack.
	maxTemplateDepth = 1000
)

var errRuleOperations = fmt.Errorf("the templates of the rule need over %d operations for all its alerts", maxRuleOperations)

// templateUsage counts the work of one expansion.
type templateUsage struct {
	ctx                   context.Context
	operationCount, depth int
	// ruleOperationCount is that of the earlier expansions of the rule.
	ruleOperationCount int
	// abortErr is set if the expansion has ended for a cause outside its template and data.
	abortErr error
}

// countRuleOperations includes this expansion.
func (u *templateUsage) countRuleOperations() int {
	return u.ruleOperationCount + max(0, min(u.operationCount, maxTemplateOperations)-freeOperations)
}

// addOperations panics beyond a limit. The template turns that into the error of the function.
func (u *templateUsage) addOperations(count int) string {
	switch u.operationCount += count; {
	case u.operationCount <= freeOperations:
	case u.operationCount > maxTemplateOperations:
		panic(fmt.Errorf("over %d operations", maxTemplateOperations))
	case u.countRuleOperations() > maxRuleOperations:
		u.abortErr = errRuleOperations
	default:
		u.abortErr = u.ctx.Err()
	}
	if u.abortErr != nil {
		panic(u.abortErr)
	}
	return ""
}

func (u *templateUsage) addBytes(count int) { u.addOperations(1 + count/bytesPerOperation) }

// addDepth panics as addOperations does. count is negative after a template call.
func (u *templateUsage) addDepth(count int) string {
	if u.depth += count; u.depth > maxTemplateDepth {
		panic(fmt.Errorf("over %d nested blocks and template calls", maxTemplateDepth))
	}
	return ""
}

// compilePattern counts the compilation of pattern, and a search in text.
func (u *templateUsage) compilePattern(pattern, text string) *regexp.Regexp {
	const searchedBytesPerCompilation = 1024
	u.addBytes(len(pattern))
	u.addBytes(int(compiler.EstimatePatternBytes(pattern)) * (1 + len(text)/searchedBytesPerCompilation))
	compiled, err := regexp.Compile(pattern)
	if err != nil {
		panic(err)
	}
	return compiled
}

// addArguments precedes a function whose result is at most a small multiple of its printed arguments.
func (u *templateUsage) addArguments(arguments []any) (count int) {
	for _, argument := range arguments {
		text, isString := argument.(string)
		if !isString {
			text = fmt.Sprint(argument)
		}
		u.addBytes(len(text))
		count += len(text)
	}
	return count
}

var formatWidthPattern = regexp.MustCompile(`%[-+# \d.*\[\]]*`)

// maxFormatWidth is the greatest width or precision that package fmt takes.
const maxFormatWidth = 1_000_000

// estimateFormatBytes bounds the result of fmt.Sprintf, up to a small factor.
func estimateFormatBytes(format string, argumentBytes int) int {
	count := len(format)
	for _, verb := range formatWidthPattern.FindAllString(format, -1) {
		count += argumentBytes + strings.Count(verb, "*")*maxFormatWidth
		for digits := range strings.FieldsFuncSeq(verb, func(r rune) bool { return r < '0' || r > '9' }) {
			width, _ := strconv.Atoi(digits) // It is the greatest integer after an error.
			count += min(width, 10*maxFormatWidth)
		}
	}
	return count
}

// limitFunctions makes each function whose work grows with its arguments count in u.
func (u *templateUsage) limitFunctions(functions texttemplate.FuncMap) {
	for name, function := range functions {
		if convert, isConversion := function.(func(string) string); isConversion {
			functions[name] = func(text string) string {
				u.addBytes(len(text))
				return convert(text)
			}
		}
	}
	for name, format := range map[string]func(...any) string{
		"print": fmt.Sprint, "println": fmt.Sprintln, "html": texttemplate.HTMLEscaper, "js": texttemplate.JSEscaper, "urlquery": texttemplate.URLQueryEscaper,
	} {
		functions[name] = func(arguments ...any) string {
			u.addArguments(arguments)
			return format(arguments...)
		}
	}
	functions["printf"] = func(format string, arguments ...any) string {
		u.addBytes(estimateFormatBytes(format, u.addArguments(arguments)))
		return fmt.Sprintf(format, arguments...)
	}
	functions["reReplaceAll"] = func(pattern, replacement, text string) string {
		compiled := u.compilePattern(pattern, text)
		u.addBytes(len(text) * (1 + strings.Count(replacement, "$")))
		compiled.ReplaceAllStringFunc(text, func(string) string {
			u.addBytes(len(replacement))
			return ""
		})
		return compiled.ReplaceAllString(text, replacement)
	}
	// The result can have its arguments many times, and so be exponentially larger when it is printed.
	buildMap := functions["args"].(func(...any) map[string]any)
	functions["args"] = func(arguments ...any) map[string]any {
		u.addArguments(arguments)
		return buildMap(arguments...)
	}
	functions["match"] = func(pattern, text string) bool { return u.compilePattern(pattern, text).MatchString(text) }
	sortRows := reflect.ValueOf(functions["sortByLabel"]) // Prometheus does not export the type of the rows.
	functions["sortByLabel"] = reflect.MakeFunc(sortRows.Type(), func(arguments []reflect.Value) []reflect.Value {
		u.addOperations(arguments[1].Len())
		return sortRows.Call(arguments)
	}).Interface()
	functions[operationsFunction], functions[depthFunction] = u.addOperations, u.addDepth
}
