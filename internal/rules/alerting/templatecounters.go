package alerting

import (
	"strconv"
	texttemplate "text/template"
	"text/template/parse"
)

// These name templateUsage.addOperations and templateUsage.addDepth in a template.
const (
	operationsFunction = "panedbAddOperations"
	depthFunction      = "panedbAddDepth"
)

// insertCounters makes each template and each iteration of parsed count its nodes before it runs them, and each template call its depth.
func insertCounters(parsed *texttemplate.Template) {
	for _, defined := range parsed.Templates() {
		if defined.Tree != nil {
			insertOperationCounter(defined.Root, 1)
		}
	}
}

func insertOperationCounter(list *parse.ListNode, depth int) {
	const callOperations = 4
	count := callOperations + instrumentList(list, depth)
	list.Nodes = append([]parse.Node{newCounterCall(operationsFunction, count)}, list.Nodes...)
}

// instrumentList returns the number of nodes in list, without the bodies of its loops. list may be nil.
func instrumentList(list *parse.ListNode, depth int) (count int) {
	if list == nil {
		return 0
	}
	instrumentBranch := func(branch *parse.BranchNode) {
		if count += countNodes(branch.Pipe) + instrumentList(branch.ElseList, depth+1); branch.NodeType == parse.NodeRange {
			insertOperationCounter(branch.List, depth+1)
		} else {
			count += instrumentList(branch.List, depth+1)
		}
	}
	var nodes []parse.Node
	for _, node := range list.Nodes {
		switch node := node.(type) {
		case *parse.IfNode:
			instrumentBranch(&node.BranchNode)
		case *parse.WithNode:
			instrumentBranch(&node.BranchNode)
		case *parse.RangeNode:
			instrumentBranch(&node.BranchNode)
		case *parse.ActionNode:
			count += countNodes(node.Pipe)
		case *parse.TemplateNode:
			nodes, count = append(nodes, newCounterCall(depthFunction, depth), node, newCounterCall(depthFunction, -depth)), count+1+countNodes(node.Pipe)
			continue
		}
		nodes, count = append(nodes, node), count+1
	}
	list.Nodes = nodes
	return count
}

// countNodes returns the size of a pipeline or of one argument.
func countNodes(node parse.Node) (count int) {
	switch node := node.(type) {
	case *parse.PipeNode:
		for index := 0; node != nil && index < len(node.Cmds); index++ {
			for _, argument := range node.Cmds[index].Args {
				count += countNodes(argument)
			}
		}
		return count
	case *parse.ChainNode:
		return len(node.Field) + countNodes(node.Node)
	case *parse.FieldNode:
		return len(node.Ident)
	case *parse.VariableNode:
		return len(node.Ident)
	}
	return 1
}

func newCounterCall(function string, argument int) parse.Node {
	trees, _ := parse.Parse("limit", "{{"+function+" "+strconv.Itoa(argument)+"}}", "", "", map[string]any{function: true}) // The text is valid.
	return trees["limit"].Root.Nodes[0]
}
