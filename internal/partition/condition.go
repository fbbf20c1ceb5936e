package partition

import (
	"encoding/binary"

	"panedb/internal/wire"
)

// Writes and deletions are idempotent, but do not commute with each other. A request is sent again
// when a link fails, and the first attempt can arrive after the second was acknowledged. So each attempt
// states the number of deletions that its sender knew of, and has no effect after a later one.
//
//	conditional = deletionCount command          a write of any kind, or a deletion
//	writeFence  =                                no fields

// AppendConditional appends the command that applies a write or a deletion only if it has missed
// no deletion of the partition. If it has, its result is an Outdated.
func AppendConditional(buffer []byte, deletionCount uint64, command []byte) []byte {
	encoder := appendCommandHeader(buffer, kindConditional)
	encoder.Uvarint(deletionCount)
	return append(encoder.Bytes, command...)
}

// EncodeWriteFence returns the command that outdates all earlier conditions, as a deletion that matches
// a series does. It precedes the deletion of series that a write in progress can create. Its result is nil.
func EncodeWriteFence() []byte { return appendCommandHeader(nil, kindWriteFence).Bytes }

func (r *Replica) applyWriteFence(decoder *wire.Decoder) {
	if decoder.Finish() == nil {
		r.deletions.total++
		r.deletions.lastMatched = r.deletions.total
	}
}

// Outdated is the result of a conditional command that had no effect. A sender that still
// awaits the outcome sends the command again, with DeletionCount.
type Outdated struct{ DeletionCount uint64 }

// deletionCounts counts the conditional deletions and the write fences. It requires Replica.applyMutex.
type deletionCounts struct {
	total uint64
	// lastMatched is the total after the last deletion that matched a series. The series of an
	// acknowledged write exist, so later deletions that match none need not delay writes.
	lastMatched uint64
}

// GetDeletionVersion rises with each deletion that matches a series, each command of a pending one, and each write fence.
func (r *Replica) GetDeletionVersion() uint64 {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	return r.deletions.lastMatched
}

func (c *deletionCounts) isEmpty() bool { return c.total == 0 }

func (c *deletionCounts) encode(encoder *wire.Encoder) {
	encoder.Uvarint(c.total)
	encoder.Uvarint(c.lastMatched)
}

func (c *deletionCounts) decode(decoder *wire.Decoder) {
	c.total, c.lastMatched = decoder.Uvarint(), decoder.Uvarint()
}

// getConditionLength returns the length of the prefix that makes command conditional, or 0.
func getConditionLength(command []byte) int {
	if len(command) < commandHeaderLength || command[1] != kindConditional {
		return 0
	}
	_, length := binary.Uvarint(command[commandHeaderLength:])
	return commandHeaderLength + max(length, 0)
}

// applyConditional applies combinable commands. decoder is after the header of the first.
func (r *Replica) applyConditional(decoder *wire.Decoder, commands [][]byte, results []any) error {
	counts, knownCount := &r.deletions, decoder.Uvarint()
	isDeletion := decodeCommandHeader(decoder) == kindDeletion
	switch {
	case decoder.Err() != nil:
	case knownCount > counts.total || knownCount < counts.lastMatched || (isDeletion && knownCount != counts.total):
		for position := range commands {
			results[position] = Outdated{counts.total}
		}
	case isDeletion:
		counts.total++
		if r.applyDeletion(decoder) {
			counts.lastMatched = counts.total
		}
	default:
		var buffer [64][]byte
		inner := buffer[:0]
		for _, command := range commands {
			inner = append(inner, command[getConditionLength(command):])
		}
		return r.applyCommands(inner, results)
	}
	return decoder.Err()
}
