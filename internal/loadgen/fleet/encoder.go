package fleet

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
)

// WholeScrape is the Segment.Queue value that selects every series of a scrape.
const WholeScrape = -1

// Segment is the part of one scrape that one request carries.
type Segment struct {
	Target *Target
	Number int64
	// Queue selects the series that hash to one send queue, as Prometheus's shards do.
	Queue int
	// ScrapeCount, if not 0, selects that many whole scrapes from Number on, with the labels of each
	// series sent once. It is set in all segments of a request or in none.
	ScrapeCount int
}

// partTemplates holds the templates for one subset of a layout's series.
type partTemplates struct {
	first, following *template
	staleMarkers     *template
	// histograms holds the native histograms. Their size varies, so only its labels are used.
	histograms *template
}

// Encoder builds snappy-compressed remote-write 1.0 requests. It is safe for concurrent use.
type Encoder struct {
	fleet *Fleet
	parts [][]partTemplates // Indexed by layout, then by Segment.Queue + 1.
}

// NewEncoder compiles the fleet's templates for whole scrapes and for queueCount send queues.
// Every series gets externalLabels too.
func NewEncoder(f *Fleet, queueCount int, externalLabels ...labels.Label) *Encoder {
	e := &Encoder{fleet: f, parts: make([][]partTemplates, len(f.layouts))}
	for i := range f.Targets {
		if e.parts[f.Targets[i].layout.index] != nil {
			continue
		}
		example := f.Targets[i].withLabels(externalLabels)
		for queue := WholeScrape; queue < queueCount; queue++ {
			var all, inPod, histograms []int
			for slotIndex := range example.layout.slots {
				if queue != WholeScrape && int(Hash(f.Seed, uint64(slotIndex))%uint64(queueCount)) != queue {
					continue
				}
				if example.layout.models[slotIndex].kind == nativeHistogramKind {
					histograms = append(histograms, slotIndex)
					continue
				}
				all = append(all, slotIndex)
				if example.layout.inPod[slotIndex] {
					inPod = append(inPod, slotIndex)
				}
			}
			e.parts[example.layout.index] = append(e.parts[example.layout.index], partTemplates{
				newTemplate(example, all, false), newTemplate(example, all, true), newTemplate(example, inPod, false), newTemplate(example, histograms, false),
			})
		}
	}
	return e
}

// withLabels returns a copy of t whose series also have added.
func (t Target) withLabels(added []labels.Label) *Target {
	l := *t.layout
	t.layout, l.slots = &l, slices.Clone(l.slots)
	for index := range l.slots {
		for _, label := range added {
			l.slots[index] = l.slots[index].withLabel(label.Name, label.Value)
		}
	}
	return &t
}

// CountSamples returns the number of samples in segment, not counting stale markers.
func (e *Encoder) CountSamples(segment Segment) int {
	part := &e.parts[segment.Target.layout.index][segment.Queue+1]
	return max(1, segment.ScrapeCount) * (len(part.first.slotIndexes) + len(part.histograms.slotIndexes))
}

// EncodeRequest encodes segments into buffer, which it overwrites and may grow. body is a part of
// the returned buffer.
func (e *Encoder) EncodeRequest(buffer []byte, segments []Segment) (grown, body []byte, sampleCount int) {
	if len(segments) > 0 && segments[0].ScrapeCount > 0 {
		return e.encodeBulkRequest(buffer, segments)
	}
	var header [binary.MaxVarintLen32]byte
	buffer = append(buffer[:0], header[:]...)
	uncompressedSize := 0
	var previous *partTemplates
	var histograms bulkWriter
	for segment := range e.orderByLayout(segments) {
		part := &e.parts[segment.Target.layout.index][segment.Queue+1]
		scrape := e.fleet.GetScrape(segment.Target, segment.Number)
		t := part.first
		if part == previous {
			t = part.following
		}
		buffer = t.appendSamples(buffer, &scrape)
		uncompressedSize += t.uncompressedSize
		sampleCount += len(t.slotIndexes)
		previous = part
		if scrape.replacesPod {
			buffer = part.staleMarkers.appendStaleMarkers(buffer, &scrape)
			uncompressedSize += part.staleMarkers.uncompressedSize
			sampleCount += len(part.staleMarkers.slotIndexes)
			previous = nil
		}
		if len(part.histograms.slotIndexes) > 0 {
			histograms.appendScrapes(part.histograms, []Scrape{scrape})
		}
	}
	if histograms.sampleCount > 0 {
		block := s2.EncodeSnappy(nil, histograms.output)
		_, blockHeaderSize := binary.Uvarint(block)
		buffer = append(buffer, block[blockHeaderSize:]...)
		uncompressedSize += len(histograms.output)
		sampleCount += histograms.sampleCount
	}
	headerSize := binary.PutUvarint(header[:], uint64(uncompressedSize))
	body = buffer[len(header)-headerSize:]
	copy(body, header[:headerSize])
	return buffer, body, sampleCount
}

// orderByLayout yields the segments of each layout consecutively. A template can refer only to the
// preceding segment, so any other order would compress worse than a real sender's request.
func (e *Encoder) orderByLayout(segments []Segment) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		for _, l := range e.fleet.layouts {
			for _, segment := range segments {
				if segment.Target.layout == l && !yield(segment) {
					return
				}
			}
		}
	}
}

// appendLabels appends the template with the timestamp and the target's fields patched in.
func (t *template) appendLabels(buffer []byte, scrape *Scrape, generation int64) (grown, appended []byte) {
	var storage [512]byte
	grown = append(buffer, t.compressed...)
	appended = grown[len(buffer):]
	applyPatches(appended, t.patches, t.appendVariables(storage[:0], scrape, generation))
	return grown, appended
}

func (t *template) appendVariables(variables []byte, scrape *Scrape, generation int64) []byte {
	variables = binary.AppendUvarint(variables, uint64(scrape.Timestamp))
	for _, field := range t.fields {
		variables = scrape.target.identity.appendField(variables, field, generation)
	}
	return variables
}

func (t *template) appendSamples(buffer []byte, scrape *Scrape) []byte {
	buffer, appended := t.appendLabels(buffer, scrape, scrape.generation)
	previousIndex, value := -1, 0.0
	for position, slotIndex := range t.slotIndexes {
		value = scrape.computeValue(slotIndex, previousIndex, value)
		previousIndex = slotIndex
		binary.LittleEndian.PutUint64(appended[t.valueOffsets[position]:], math.Float64bits(value))
	}
	return buffer
}

func (t *template) appendStaleMarkers(buffer []byte, scrape *Scrape) []byte {
	buffer, appended := t.appendLabels(buffer, scrape, scrape.generation-1)
	for _, offset := range t.valueOffsets {
		binary.LittleEndian.PutUint64(appended[offset:], math.Float64bits(staleMarker))
	}
	return buffer
}
