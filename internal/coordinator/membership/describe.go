package membership

import (
	"fmt"
	"strings"

	"panedb/internal/topology"
)

// DescribeWait says that subject waits for nodes, and what the operator can do.
func DescribeWait(subject string, nodes []topology.NodeID) string {
	return fmt.Sprintf("%s cannot proceed without node %s; restart it, or free space if its disk is full; only if its disk is lost, run `panedb node remove --force %s`, which can lose acknowledged samples",
		subject, FormatNodes(nodes, " and node "), FormatNodes(nodes, " "))
}

// FormatNodes joins node IDs.
func FormatNodes(nodes []topology.NodeID, separator string) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = fmt.Sprint(node)
	}
	return strings.Join(names, separator)
}

// DescribePartitions names a few partitions and counts the rest.
func DescribePartitions(indexes []int) string {
	const maxNamed = 8
	switch {
	case len(indexes) == 1:
		return fmt.Sprintf("partition %d", indexes[0])
	case len(indexes) <= maxNamed:
		return fmt.Sprintf("partitions %v", indexes)
	default:
		return fmt.Sprintf("partitions %v and %d more", indexes[:maxNamed], len(indexes)-maxNamed)
	}
}
