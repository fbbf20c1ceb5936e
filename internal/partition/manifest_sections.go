package partition

import (
	"maps"
	"slices"

	"panedb/internal/wire"
)

// manifestSection is a part of the replicated state. A release refuses a section that it does not
// know, so one of topology.ClusterVersion3 must be empty until Replica.hasVersion3 is set.
//
//	sections = count (id:byte length bytes)*     the sections that are not empty, by ID
type manifestSection interface {
	isEmpty() bool
	encode(*wire.Encoder)
	// decode is called on an empty section, before the store is open.
	decode(*wire.Decoder)
}

// sectionID values are in checkpoints, and never change.
type sectionID byte

const (
	sectionDeletionCount sectionID = iota + 1
	sectionAlertState
	sectionSenders
	sectionBacklogs
	sectionRetention
	sectionRegistries
	sectionDeltas
	sectionLongFaults

	// The sections below are those of topology.ClusterVersion3.

	sectionInstruments
	sectionSenders3

	// The sections below are those of topology.ClusterVersion4.

	sectionCatchUps
	sectionRestoredOwnerships

	// The sections below are those of topology.ClusterVersion5.

	sectionInstall
	sectionInstrumentHistory

	// The sections below are those of topology.ClusterVersion6.

	sectionHeldDeltas
	sectionExpiredDeltas
	sectionSelections
	sectionUsualDelays
	sectionPastSenders
	sectionSenderStreams

	// The sections below are those of topology.ClusterVersion7.

	sectionCadences

	// The sections below are those of topology.ClusterVersion8.

	sectionVersion8
	sectionArrivals
	sectionWriteAges

	// The sections below are those of topology.ClusterVersion9.

	sectionServedTime
)

// timeSection is present unless its time is 0.
type timeSection struct{ time *int64 }

func (s timeSection) isEmpty() bool                { return *s.time == 0 }
func (s timeSection) encode(encoder *wire.Encoder) { encoder.Varint(*s.time) }
func (s timeSection) decode(decoder *wire.Decoder) { *s.time = decoder.Varint() }

// flagSection has no content. It is present if its flag is set.
type flagSection struct{ isSet *bool }

func (s flagSection) isEmpty() bool        { return !*s.isSet }
func (s flagSection) encode(*wire.Encoder) {}
func (s flagSection) decode(*wire.Decoder) { *s.isSet = true }

func (r *Replica) listSections() map[sectionID]manifestSection {
	return map[sectionID]manifestSection{
		sectionDeletionCount: &r.deletions,
		sectionSenders:       pairSection{r},
		sectionSenders3:      pairSection3{r},
		sectionAlertState:    &r.alerts,
		sectionRegistries:    &r.registries,
		sectionDeltas:        deltaSection{r},
		sectionLongFaults:    longFaultSection{r},
		sectionCatchUps:      catchUpSection{r},
		sectionInstruments:   &r.instruments,

		sectionRestoredOwnerships: &r.instruments.restored,
		sectionInstall:            &r.install,
		sectionInstrumentHistory:  &r.instruments.history,
		sectionHeldDeltas:         heldDeltaSection{&r.pairs},
		sectionExpiredDeltas:      expiredDeltaSection{&r.expiredDeltas},
		sectionPastSenders:        pastSenderSection{r.pairs.GetPastSenders()},
		sectionSenderStreams:      &r.senderStreams,
		sectionSelections:         selectionSection{&r.selections},
		sectionUsualDelays:        usualDelaySection{r},
		sectionCadences:           cadenceSection{r},
		sectionWriteAges:          writeAgeSection{r},
		sectionVersion8:           flagSection{&r.hasVersion8},
		sectionServedTime:         timeSection{&r.servedTime},
		sectionArrivals:           arrivalSection{&r.selections.Arrivals},
	}
}

func encodeSections(encoder *wire.Encoder, sections map[sectionID]manifestSection) {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(sections)), func(id sectionID) bool { return sections[id].isEmpty() })
	encoder.Count(len(ids))
	for _, id := range ids {
		var content wire.Encoder
		sections[id].encode(&content)
		encoder.Byte(byte(id))
		encoder.Blob(content.Bytes)
	}
}

func decodeSections(decoder *wire.Decoder, sections map[sectionID]manifestSection) {
	for range decoder.Count() {
		id, content := sectionID(decoder.Byte()), wire.NewDecoder(decoder.Blob())
		section, isKnown := sections[id]
		if !isKnown {
			decoder.Failf("unknown section %d", id)
			return
		}
		section.decode(content)
		if err := content.Finish(); err != nil {
			decoder.Failf("section %d: %v", id, err)
			return
		}
	}
}
