package topology

import (
	"encoding/json"
	"slices"
)

// LostEpochsDocument names the document with LostEpochs as JSON. Earlier releases ignore it.
const LostEpochsDocument = "lost-epochs"

// EpochRange holds the epoch numbers in (After, Through].
type EpochRange struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// LostEpochs has one range for each forced removal that can have lost samples: the epochs that some partition had not reached.
// Another partition can still have what was written after them.
type LostEpochs []EpochRange

// ParseLostEpochs returns nil for an absent document.
func ParseLostEpochs(value []byte) (lost LostEpochs) {
	if len(value) > 0 {
		_ = json.Unmarshal(value, &lost) // Only json.Marshal writes it.
	}
	return lost
}

// Contains reports whether a partition may lack samples of the epoch number.
func (l LostEpochs) Contains(number uint64) bool {
	return slices.ContainsFunc(l, func(lost EpochRange) bool { return lost.After < number && number <= lost.Through })
}
