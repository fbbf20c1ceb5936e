package topology

import (
	"fmt"
	"slices"
)

// ReplicaDeltas declares where the OTLP deltas of senders that differ only in a replica label come
// from. The deltas themselves do not show it. Its values are in logs, and never change.
type ReplicaDeltas byte

const (
	// UndeclaredDeltas is ForwardedDeltas, but refuses a delta that may overlap a saved one of another sender.
	UndeclaredDeltas ReplicaDeltas = iota
	// ForwardedDeltas means that the senders relay the same deltas. Each is saved once, from any of them.
	ForwardedDeltas
	// IndependentDeltas means that each sender computes its own deltas. Those of one are saved at a time.
	IndependentDeltas
)

var replicaDeltasNames = []string{UndeclaredDeltas: "undeclared", ForwardedDeltas: "forwarded", IndependentDeltas: "independent"}

func (d ReplicaDeltas) String() string { return replicaDeltasNames[d] }

// MarshalText implements encoding.TextMarshaler.
func (d ReplicaDeltas) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *ReplicaDeltas) UnmarshalText(text []byte) error {
	index := slices.Index(replicaDeltasNames, string(text))
	if index < 0 {
		return fmt.Errorf("got %q, expected one of %q", text, replicaDeltasNames)
	}
	*d = ReplicaDeltas(index)
	return nil
}
