package pair

import (
	"slices"

	"panedb/internal/wire"
)

// pageSenders holds one sender, or none, for each position of a page.
type pageSenders []senderPositions

type senderPositions struct {
	sender SenderID
	bits   positionBits
}

// mergeSenders returns the sender of the samples of both arguments, either of which may be 0.
func mergeSenders(first, second SenderID) SenderID {
	if first != 0 && second != 0 && first != second {
		return SeveralSenders
	}
	return max(first, second)
}

func (p *pageSenders) getSender(position uint64) SenderID {
	for index := 0; p != nil && index < len(*p); index++ {
		if group := &(*p)[index]; group.bits.has(position) {
			return group.sender
		}
	}
	return 0
}

// takeSender is getSender, and then removes it.
func (p *pageSenders) takeSender(position uint64) SenderID {
	sender := p.getSender(position)
	for index := 0; sender != 0 && index < len(*p); index++ {
		(*p)[index].bits.clear(position)
	}
	return sender
}

// addSender merges sender with the one at position.
func (p *pageSenders) addSender(position uint64, sender SenderID) {
	sender = mergeSenders(p.takeSender(position), sender)
	index := slices.IndexFunc(*p, func(group senderPositions) bool { return group.sender == sender })
	if index < 0 {
		index, *p = len(*p), append(*p, senderPositions{sender: sender})
	}
	(*p)[index].bits.set(position)
}

// encode appends: count (sender:4 bits:16)*.
func (p *pageSenders) encode(encoder *wire.Encoder) {
	encoder.Count(len(*p))
	for _, group := range *p {
		group.encode(encoder)
	}
}

func (s senderPositions) encode(encoder *wire.Encoder) {
	encoder.Uint32(s.sender)
	for _, word := range s.bits {
		encoder.Uint64(word)
	}
}

func decodeSenderPositions(decoder *wire.Decoder) senderPositions {
	return senderPositions{decoder.Uint32(), positionBits{decoder.Uint64(), decoder.Uint64()}}
}

func (p *pageSenders) decode(decoder *wire.Decoder) {
	for range decoder.Count() {
		*p = append(*p, decodeSenderPositions(decoder))
	}
}
