// Package ruleset is the cluster's rules: their files, their replicated documents, their compiled form and their assignment to nodes.
//
// A rule set is one replicated document. A Store compiles each version of it into an immutable Set, and a
// Loader replaces it with one node's files. A reload changes no step through its watermark. Each rule is
// assigned to one live node, by the metric that it reads; all nodes compute the same Assignment without a message.
package ruleset
