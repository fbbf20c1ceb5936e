package ruleset

import (
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
)

// A rule takes ruleBytes on a node besides its syntax tree and its strings, and each of its labels and annotations pairBytes.
const ruleBytes, pairBytes = 3 << 10, 256

// maxKeptPatternBytes bounds the compiled regular expressions that one Set keeps. The others are compiled while they are used.
const maxKeptPatternBytes = 8 << 20

// setMemory is what a Set knows of its own memory.
type setMemory struct {
	estimation                       sync.Once
	estimatedBytes, keptPatternBytes int64
	keptPatterns                     map[string]bool
}

// estimateBytes returns the memory of a rule with this definition, without its revisions. It compiles nothing.
func (d *Definition) estimateBytes() int64 {
	const textCopyCount = 4
	textBytes := len(d.File) + len(d.Group) + len(d.Name) + countPairBytes(d.Labels) + countPairBytes(d.Annotations)
	return int64(ruleBytes+pairBytes*(len(d.Labels)+len(d.Annotations))+textCopyCount*textBytes) + compiler.MeasureText(d.Expression).EstimateBytes()
}

// EstimateBytes returns the memory of the current and the ended rules, and of their revisions.
func (s *Set) EstimateBytes() int64 {
	s.estimation.Do(func() {
		for _, member := range s.AllRules {
			s.estimatedBytes += member.estimateBytes()
			for _, revision := range member.CompiledRevisions {
				s.estimatedBytes += revision.estimateBytes()
			}
		}
	})
	return s.estimatedBytes
}

// EstimateGrowth returns what storing group in namespace adds to EstimateBytes. A rule that it replaces stays as an ended one.
func (s *Set) EstimateGrowth(namespace string, group Group) (bytes int64) {
	storedCounts := map[string]int{}
	if index := s.Namespaces.FindGroup(namespace, group.Name); index >= 0 {
		for _, definition := range (Namespaces{namespace: {s.Namespaces[namespace][index]}}).listDefinitions() {
			storedCounts[computeDigest(definition)]++
		}
	}
	for _, definition := range (Namespaces{namespace: {group}}).listDefinitions() {
		if digest := computeDigest(definition); storedCounts[digest] > 0 {
			storedCounts[digest]--
		} else {
			bytes += definition.estimateBytes()
		}
	}
	return bytes
}

// limitPatterns releases the regular expressions of a new rule, and of its revisions, that exceed maxKeptPatternBytes.
func (s *Set) limitPatterns(added *Rule) {
	if s.keptPatterns == nil {
		s.keptPatterns = map[string]bool{}
	}
	for _, member := range append([]*Rule{added}, added.CompiledRevisions...) {
		for _, matchers := range member.Selectors {
			for _, matcher := range matchers {
				if matcher.Type != labels.MatchRegexp && matcher.Type != labels.MatchNotRegexp || s.keptPatterns[matcher.Value] {
					continue
				}
				if bytes := compiler.EstimatePatternBytes(matcher.Value); s.keptPatternBytes+bytes > maxKeptPatternBytes {
					compiler.ReleasePattern(matcher)
				} else {
					s.keptPatterns[matcher.Value], s.keptPatternBytes = true, s.keptPatternBytes+bytes
				}
			}
		}
	}
}
