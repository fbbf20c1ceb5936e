package placement

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The plan is two replicated documents, because each write goes to every node: a
// base, which is rarely written, and a delta with all changes since that base. A
// delta for another base is ignored, so that each write is a whole plan.
//
//	document  = version uint64(XXH3 of body) body
//	body      = s2(uint64(checksum of the base, 0 in a base) uvarint(n) n*key(removed) uvarint(m) m*placement)
//	placement = summary varint(pane width) varint(retained panes) uvarint(k) k*uvarint(owner)
const (
	baseDocumentKey  = "placement/base"
	deltaDocumentKey = "placement/delta"
	documentVersion  = 1
	// maxDecodedBytes bounds the uncompressed size of a document.
	maxDecodedBytes = 256 << 20
)

// document is a decoded base or delta. The zero value is an absent one.
type document struct {
	checksum, baseChecksum uint64
	removed                []entryKey
	placements             []summary.Placement
}

func (d document) encode() []byte {
	var content wire.Encoder
	content.Uint64(d.baseChecksum)
	content.Count(len(d.removed))
	for _, key := range d.removed {
		key.encode(&content)
	}
	content.Count(len(d.placements))
	for _, placement := range d.placements {
		placement.Summary.Encode(&content)
		encodeVarints(&content, placement.PaneWidth, int64(placement.RetainedPanes))
		content.Count(len(placement.Owners))
		for _, owner := range placement.Owners {
			content.Uvarint(uint64(owner))
		}
	}
	return sealDocument(content.Bytes)
}

// sealDocument compresses content, and adds the version and the checksum.
func sealDocument(content []byte) []byte {
	var encoder wire.Encoder
	body := s2.EncodeBetter(nil, content)
	encoder.Byte(documentVersion)
	encoder.Uint64(xxh3.Hash(body))
	return append(encoder.Bytes, body...)
}

// openDocument is the inverse of sealDocument.
func openDocument(data []byte) (content []byte, checksum uint64, err error) {
	header := wire.NewDecoder(data)
	header.Version("placement plan", documentVersion)
	checksum = header.Uint64()
	if size, err := s2.DecodedLen(header.Rest()); header.Err() != nil || err != nil || size > maxDecodedBytes || xxh3.Hash(header.Rest()) != checksum {
		return nil, 0, errors.Join(fmt.Errorf("the placement document of %d bytes is damaged", len(data)), header.Err())
	}
	content, err = s2.Decode(nil, header.Rest())
	return content, checksum, err
}

func decodeDocument(data []byte) (result document, err error) {
	if len(data) == 0 {
		return result, nil
	}
	content, checksum, err := openDocument(data)
	if err != nil {
		return document{}, err
	}
	d := wire.NewDecoder(content)
	result.checksum, result.baseChecksum = checksum, d.Uint64()
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		result.removed = append(result.removed, decodeEntryKey(d))
	}
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		placement := summary.Placement{Summary: compiler.DecodeSummary(d), PaneWidth: d.Varint(), RetainedPanes: int(d.Varint())}
		for range d.Count() {
			placement.Owners = append(placement.Owners, topology.NodeID(d.Uvarint()))
		}
		if placement.PaneWidth <= 0 || placement.RetainedPanes <= 0 {
			d.Failf("placement has pane width %d and %d retained panes", placement.PaneWidth, placement.RetainedPanes)
		}
		result.placements = append(result.placements, placement)
	}
	if err = d.Finish(); err != nil {
		return document{}, err
	}
	return result, nil
}

// storedPlan is a node's decoded copy of both documents.
type storedPlan struct {
	baseData, deltaData []byte
	base, delta         document
}

// update decodes the documents that changed. A damaged one counts as absent.
func (s *storedPlan) update(baseData, deltaData []byte) (isChanged bool, err error) {
	var baseErr, deltaErr error
	if !bytes.Equal(baseData, s.baseData) {
		s.base, baseErr = decodeDocument(baseData)
		isChanged = true
	}
	if !bytes.Equal(deltaData, s.deltaData) {
		s.delta, deltaErr = decodeDocument(deltaData)
		isChanged = true
	}
	s.baseData, s.deltaData = baseData, deltaData
	return isChanged, errors.Join(baseErr, deltaErr)
}

// listPlacements returns the plan. The delta goes first, because it has the pending warm-ups.
func (s *storedPlan) listPlacements() []summary.Placement {
	if s.delta.baseChecksum != s.base.checksum {
		return s.base.placements
	}
	placements, isReplaced := slices.Clone(s.delta.placements), map[entryKey]bool{}
	for _, key := range s.delta.removed {
		isReplaced[key] = true
	}
	for _, placement := range placements {
		isReplaced[getPlacementKey(placement)] = true
	}
	for _, placement := range s.base.placements {
		if !isReplaced[getPlacementKey(placement)] {
			placements = append(placements, placement)
		}
	}
	return placements
}

// prepareWrite returns the document that changes the stored plan to placements,
// or an empty key if they are equal apart from their order.
func (s *storedPlan) prepareWrite(placements []summary.Placement) (key string, data []byte) {
	if change := subtractPlans(placements, s.listPlacements()); len(change.placements)+len(change.removed) == 0 {
		return "", nil
	}
	delta := subtractPlans(placements, s.base.placements)
	delta.baseChecksum = s.base.checksum
	// With deltas of up to d entries that grow by g, a write averages d/2 + n*g/d
	// entries. That is least at d*d = 2*n*g, and g is typically 8.
	if count := len(delta.placements) + len(delta.removed); count*count <= 16*len(placements) {
		return deltaDocumentKey, delta.encode()
	}
	data = document{placements: placements}.encode()
	// The stale delta must not name the new base, which can equal an earlier one.
	if base, _ := decodeDocument(data); base.checksum == s.delta.baseChecksum {
		return deltaDocumentKey, delta.encode()
	}
	return baseDocumentKey, data
}

// subtractPlans returns the delta from previous to next.
func subtractPlans(next, previous []summary.Placement) (delta document) {
	owners := make(map[entryKey][]topology.NodeID, len(previous))
	for _, placement := range previous {
		owners[getPlacementKey(placement)] = placement.Owners
	}
	for _, placement := range next {
		key := getPlacementKey(placement)
		if !slices.Equal(owners[key], placement.Owners) {
			delta.placements = append(delta.placements, placement)
		}
		delete(owners, key)
	}
	for _, placement := range previous {
		key := getPlacementKey(placement)
		if _, isRemoved := owners[key]; isRemoved {
			delta.removed = append(delta.removed, key)
		}
	}
	return delta
}
