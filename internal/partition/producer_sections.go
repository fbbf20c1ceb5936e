package partition

import "panedb/internal/wire"

// longFaultSection is the manifestSection of watermark.Tracker.EncodeLongFaults.
type longFaultSection struct{ replica *Replica }

func (s longFaultSection) isEmpty() bool {
	var content wire.Encoder
	s.encode(&content)
	return len(content.Bytes) == 0
}

func (s longFaultSection) encode(encoder *wire.Encoder) {
	s.replica.producers.EncodeLongFaults(encoder)
}

func (s longFaultSection) decode(decoder *wire.Decoder) {
	s.replica.producers.DecodeLongFaults(decoder)
}

// catchUpSection is present in every checkpoint of a replica with hasVersion4.
type catchUpSection struct{ replica *Replica }

func (s catchUpSection) isEmpty() bool { return !s.replica.hasVersion4 }

func (s catchUpSection) encode(encoder *wire.Encoder) { s.replica.producers.EncodeCatchUps(encoder) }

func (s catchUpSection) decode(decoder *wire.Decoder) {
	s.replica.hasVersion4 = true
	s.replica.producers.DecodeCatchUps(decoder)
}

// usualDelaySection is present in every checkpoint of a replica with hasVersion6.
type usualDelaySection struct{ replica *Replica }

func (s usualDelaySection) isEmpty() bool { return !s.replica.hasVersion6 }

func (s usualDelaySection) encode(encoder *wire.Encoder) {
	s.replica.producers.EncodeUsualDelays(encoder)
}

func (s usualDelaySection) decode(decoder *wire.Decoder) {
	s.replica.producers.DecodeUsualDelays(decoder)
}

// cadenceSection is present in every checkpoint of a replica with hasVersion7.
type cadenceSection struct{ replica *Replica }

func (s cadenceSection) isEmpty() bool { return !s.replica.hasVersion7 }

func (s cadenceSection) encode(encoder *wire.Encoder) { s.replica.producers.EncodeCadences(encoder) }

func (s cadenceSection) decode(decoder *wire.Decoder) {
	s.replica.hasVersion7 = true
	s.replica.producers.DecodeCadences(decoder)
}

// writeAgeSection is present in every checkpoint of a replica with hasVersion8.
type writeAgeSection struct{ replica *Replica }

func (s writeAgeSection) isEmpty() bool { return !s.replica.hasVersion8 }

func (s writeAgeSection) encode(encoder *wire.Encoder) { s.replica.producers.EncodeWriteAges(encoder) }

func (s writeAgeSection) decode(decoder *wire.Decoder) { s.replica.producers.DecodeWriteAges(decoder) }
