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
