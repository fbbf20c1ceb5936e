// Package compiler turns PromQL text into summaries and final operators.
//
// Compile parses a query, puts it in normal form, and cuts it into Summary
// values, which partitions evaluate, and a tree of final operators, which the
// querying node evaluates. The cut depends only on the text and the Options,
// never on placement or on the evaluation time, so plans are cached by text.
//
// Candidates and Derive implement sharing: one maintained summary answers many
// needed ones, with exactly the bytes that a rebuild of each would give.
//
// The package is pure: it reads no samples and no clock.
package compiler
