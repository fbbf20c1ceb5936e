package tenancy

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"panedb/internal/disk"
	"panedb/internal/tenant/runtimeconfig"
)

// Only an operator's change replaces the cluster's configuration: a reload, or a file that differs from the one
// that its node has read before. Of two changes the later one stays, in whichever order they reach the coordinator.

// maxPublications bounds publishedConfig.Publications.
const maxPublications = 100

// publishedConfig is the JSON form of configDocument.
type publishedConfig struct {
	*runtimeconfig.Config
	// Publications lists the last changes, the oldest first. It needs topology.ClusterVersion6.
	Publications []publication `json:"publications,omitempty"`
}

type publication struct {
	// Hash and ChangedAt are those of the publisher's fileRecord.
	Hash      string `json:"hash"`
	ChangedAt int64  `json:"changedAt"`
}

func decodePublications(document []byte) []publication {
	var decoded struct{ Publications []publication }
	_ = json.Unmarshal(document, &decoded) // An absent document lists none.
	return decoded.Publications
}

// recordFile holds a fileRecord, as "hash" or "hash changedAt previousReadAt isPending readAt" and a newline. A
// release before topology.ClusterVersion6 reads the first form, and takes the second for a change.
const recordFile = "runtime-config-hash"

// noFileHash is the hash of a node without --runtime-config, for which the first file is a change.
const noFileHash = "none"

// fileRecord describes the last valid file that a node has read. That of a new node is the zero value.
type fileRecord struct {
	// hash is the SHA-256 of runtimeconfig.Config.Encode.
	hash string
	// changedAt is the cluster time, in milliseconds, at which the node first read the file. previousReadAt is the last
	// time at which it is known to have read the file before.
	changedAt, previousReadAt int64
	// isPending is set for a change that is neither published nor outdated.
	isPending bool
	// readAt is the time of the last read. It is saved once after each publication, and not by release 4df59eb.
	readAt int64
}

func readRecord(path string) (record fileRecord) {
	content, _ := os.ReadFile(path) // A node without a record is new.
	_, _ = fmt.Sscan(string(content), &record.hash, &record.changedAt, &record.previousReadAt, &record.isPending, &record.readAt)
	return record
}

func (r fileRecord) write(path string, hasTimes bool) error {
	content := fmt.Appendln(nil, r.hash)
	if hasTimes || r.isPending {
		content = fmt.Appendln(nil, r.hash, r.changedAt, r.previousReadAt, r.isPending, r.readAt)
	}
	return disk.ReplaceFile(path, content, disk.PrivateFileMode)
}

// isOutdated reports whether the cluster has had a later change, or this very change since the node last read its previous file.
// A publication after now is that of a wrong clock, and outdates nothing.
func (r fileRecord) isOutdated(publications []publication, now int64) bool {
	return slices.ContainsFunc(publications, func(p publication) bool {
		return p.ChangedAt <= now && (p.ChangedAt > r.changedAt || p.Hash == r.hash && p.ChangedAt > r.previousReadAt)
	})
}
