package partition

import (
	"panedb/internal/store"
	"panedb/internal/tenant"
)

// This is an experiment: it has no checkpoint, and no cluster version selects it. It elects one replica for each
// source, as Mimir's HA tracker does, before the election of each series. It uses event time, so it follows from the log.

// SourceMode selects the key of a source.
type SourceMode byte

// The modes. A series without sourceLabel has no source in the first two, as in Mimir.
const (
	NoSources SourceMode = iota
	ByCluster
	ByClusterAndProducer
	ByProducer
)

// SourceElection is the mode of all replicas.
var SourceElection SourceMode

const (
	sourceLabel           = "cluster"
	sourceFailoverTimeout = 30_000
)

type sourceKey struct {
	tenant, cluster string
	producer        store.ProducerID
}

type sourceLease struct {
	sender     SenderID
	newestTime int64
}

// isSourceStandby reports whether another replica has the lease on the source of the sample at index.
func (a *appender) isSourceStandby(index int) bool {
	r, id := a.replica, a.write.references[index]
	var key sourceKey
	key.tenant, _ = r.store.FindLabelValue(id, tenant.Label)
	if key.cluster, _ = r.store.FindLabelValue(id, sourceLabel); SourceElection == NoSources || key.cluster == "" && SourceElection != ByProducer {
		return false
	} else if SourceElection != ByCluster {
		key.producer = a.producers[index]
	}
	sender, timestamp := a.write.getSender(index), a.write.timestamps[index]
	lease, isLeased := r.sourceLeases[key]
	if isLeased && lease.sender != sender && timestamp <= lease.newestTime+sourceFailoverTimeout {
		return true
	}
	if r.sourceLeases == nil {
		r.sourceLeases = map[sourceKey]sourceLease{}
	}
	r.sourceLeases[key] = sourceLease{sender, max(lease.newestTime, timestamp)}
	return false
}
