package topology

// ShedLevel says how much work the coordinator moves off a node whose CPU use is far above that of
// its peers. The zero value moves none.
type ShedLevel int

// MaxShedLevel is the only level that also moves summaries, whose tiles may have to be recomputed.
const MaxShedLevel ShedLevel = 4

// GetLeaderWeight returns the node's relative share of the partition leaders, and so of the scans.
func (l ShedLevel) GetLeaderWeight() float64 {
	return float64(max(MaxShedLevel-l, 1)) / float64(MaxShedLevel)
}

// GetOwnerWeight returns the node's relative share of the summaries.
func (l ShedLevel) GetOwnerWeight() float64 {
	if l >= MaxShedLevel {
		return 0.5
	}
	return 1
}
