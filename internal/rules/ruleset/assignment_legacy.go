package ruleset

import (
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/topology"
)

// getPartKey returns the text whose hash selects the part of an alert rule. The nodes of topology.ClusterVersion2 print
// their SharingKey with Prometheus's printer. If two nodes hashed different texts, each could leave the rule to the other.
func (r *Rule) getPartKey(version topology.ClusterVersion) string {
	if version >= topology.ClusterVersion3 || r.IsSequential {
		return r.SharingKey
	}
	key, _ := compiler.SplitBoundWithFormat(r.Tree, parser.Expr.String)
	return key
}
