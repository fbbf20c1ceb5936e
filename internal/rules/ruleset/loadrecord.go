package ruleset

import (
	"context"
	"encoding/json"
	"strconv"

	"panedb/internal/topology"
)

// A restart replaces the rule set only if the node's files or flags have changed since its last load. The record of a load that
// changes the rule set is in that document, so both are committed or neither is. Any other is in a small document
// of the node, because every node would receive and compile the whole rule set again for each node's reload.

const loadRecordKeyPrefix = "rules-loaded/"

// loadRecord describes what one node has loaded last.
type loadRecord struct {
	// Digest is Document.Digest, and FilesDigest that of the rule files alone.
	Digest      string `json:"digest"`
	FilesDigest string `json:"filesDigest"`
	// Sequence orders the records of the node.
	Sequence uint64 `json:"sequence"`
	// RunningDigest is that of the rule set which the node's first load has left in place, if that differs. It needs topology.ClusterVersion7.
	RunningDigest string `json:"runningDigest,omitempty"`
}

func (l *Loader) hasReplicatedRecords() bool {
	return l.store.documents.Map().ClusterVersion >= topology.ClusterVersion3
}

func getRecordKey(node topology.NodeID) string { return loadRecordKeyPrefix + strconv.Itoa(int(node)) }

// readLoadRecord returns the zero record if the cluster has none of a node. encoded is the document of the node.
func (l *Loader) readLoadRecord(node topology.NodeID, current *Set) (last loadRecord, encoded []byte) {
	encoded, _ = l.store.documents.GetDocument(getRecordKey(node))
	_ = json.Unmarshal(encoded, &last) // It stays zero if there is no document.
	if committed := current.Loads[node]; committed.Sequence > last.Sequence {
		last = committed
	}
	return last, encoded
}

// findLastLoad returns false if this node has never loaded rules. encoded is the document of the node.
func (l *Loader) findLastLoad(current *Set) (last loadRecord, encoded []byte, found bool) {
	if last, encoded = l.readLoadRecord(l.store.documents.LocalNode(), current); last.Sequence > 0 {
		return last, encoded, true
	}
	last, found = l.readDigestFiles()
	return last, encoded, found
}

// newLoadRecord returns the record that follows this node's last one.
func (l *Loader) newLoadRecord(loaded *Document, current *Set) loadRecord {
	last, _, _ := l.findLastLoad(current)
	return loadRecord{Digest: loaded.Digest, FilesDigest: loaded.getFilesDigest(), Sequence: last.Sequence + 1}
}

// listLoads returns the Loads of the rule set that replaces current. It omits the nodes that have left the cluster.
func (l *Loader) listLoads(loaded *Document, current *Set) map[topology.NodeID]loadRecord {
	if !l.hasReplicatedRecords() {
		return nil
	}
	loads := map[topology.NodeID]loadRecord{}
	for id := range l.store.documents.Map().Nodes {
		if record, found := current.Loads[id]; found {
			loads[id] = record
		}
	}
	loads[l.store.documents.LocalNode()] = l.newLoadRecord(loaded, current)
	return loads
}

// recordLoad follows every load. It does nothing if the rule set has the record already.
func (l *Loader) recordLoad(ctx context.Context, loaded *Document) error {
	if !l.hasReplicatedRecords() {
		return l.writeDigestFiles(l.newLoadRecord(loaded, l.store.GetRuleSet()))
	}
	for {
		current := l.store.GetRuleSet()
		last, previous, found := l.findLastLoad(current)
		if last.Sequence > 0 && last.Digest == loaded.Digest {
			return nil
		}
		next := l.newLoadRecord(loaded, current)
		if !found && loaded.Digest != current.Digest && l.store.documents.Map().ClusterVersion >= topology.ClusterVersion7 {
			next.RunningDigest = current.Digest
		}
		encoded, _ := json.Marshal(next) // Strings and integers always marshal.
		if isReplaced, err := l.store.documents.ReplaceDocument(ctx, getRecordKey(l.store.documents.LocalNode()), previous, encoded); err != nil || isReplaced {
			return err
		} else if _, err := l.store.documents.SyncDocuments(ctx); err != nil {
			return err
		}
	}
}
