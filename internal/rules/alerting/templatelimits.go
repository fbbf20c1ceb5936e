package alerting

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	texttemplate "text/template"
	"text/template/parse"
)

// A template can loop, and build strings, without any output. These limits keep one of a tenant from taking the memory or a core of its node.
const (
	// maxTemplateSteps bounds the iterations and the template calls of one expansion.
	maxTemplateSteps = 1_000_000
	// maxTemplateStringBytes bounds the strings that its functions take and return.
	maxTemplateStringBytes = 64 << 20
	stepFunction           = "panedbCountStep"
)

// templateUsage counts the work of one expansion.
type templateUsage struct{ stepCount, stringBytes int }

func (u *templateUsage) countStep() (string, error) {
	if u.stepCount++; u.stepCount > maxTemplateSteps {
		return "", fmt.Errorf("over %d iterations", maxTemplateSteps)
	}
	return "", nil
}

// addBytes panics beyond the limit. The template turns that into the error of the function.
func (u *templateUsage) addBytes(count int) {
	if u.stringBytes += count; u.stringBytes > maxTemplateStringBytes {
		panic(fmt.Errorf("over %d bytes of strings", maxTemplateStringBytes))
	}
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

// limitFunctions makes each function that returns a string count in u.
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
		compiled := regexp.MustCompile(pattern)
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
	functions[stepFunction] = u.countStep
}

// countSteps makes each loop and each template of parsed begin with a call of stepFunction.
func countSteps(parsed *texttemplate.Template) {
	trees, _ := parse.Parse("step", "{{"+stepFunction+"}}", "", "", map[string]any{stepFunction: true}) // The text is constant.
	step := trees["step"].Root.Nodes[0]
	var visit func(list *parse.ListNode, isRepeated bool)
	visit = func(list *parse.ListNode, isRepeated bool) {
		if list == nil {
			return
		}
		for _, node := range list.Nodes {
			var branch *parse.BranchNode
			switch node := node.(type) {
			case *parse.IfNode:
				branch = &node.BranchNode
			case *parse.WithNode:
				branch = &node.BranchNode
			case *parse.RangeNode:
				branch = &node.BranchNode
			default:
				continue
			}
			visit(branch.List, branch.NodeType == parse.NodeRange)
			visit(branch.ElseList, false)
		}
		if isRepeated {
			list.Nodes = append([]parse.Node{step}, list.Nodes...)
		}
	}
	for _, defined := range parsed.Templates() {
		if defined.Tree != nil {
			visit(defined.Root, true)
		}
	}
}
