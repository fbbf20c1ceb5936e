package otlp

import (
	"cmp"
	"encoding/json"
	"slices"

	"panedb/internal/ingest/batch"
	"panedb/internal/topology"
)

// A parsed request takes about ten times its size. One that does not fit is divided, unparsed, into chunks: requests of
// the same encoding with some of its data points, oldest first, and with the other fields of the messages around those.

// The levels of the messages that lead to a data point.
const (
	requestLevel = iota
	resourceLevel
	scopeLevel
	metricLevel
	dataLevel // such as a Gauge
	pointLevel
)

// messageCodec divides and joins the messages of one Encoding.
type messageCodec interface {
	// splitMessage calls visit for each message of the next level, and returns the rest of message. It reports false
	// for a message that is malformed or unusual.
	splitMessage(message []byte, level int, visit func(child []byte)) (rest envelope, isUsual bool)
	// readTimestamp returns the time_unix_nano of a data point, or 0.
	readTimestamp(point []byte) uint64
	// appendChild appends a message to the earlier children of parent.
	appendChild(children []byte, parent *envelope, child []byte) []byte
}

// envelope is a message without its children, which belong between prefix and suffix.
type envelope struct {
	prefix, suffix []byte
	childTag       uint64 // in protobuf
}

// branch is a message with children.
type branch struct {
	envelope
	parent, level int
}

// leaf is a data point, or another message without children.
type leaf struct {
	message      []byte
	parent, pane int32
}

const (
	// branchBytes and leafBytes allow for the growth of their slices, and the latter for an entry of a table of deltas.
	branchBytes, leafBytes = 128, 96
	// chunkExpansion times a chunk is the free memory. Half of it suffices for parsing the smallest points.
	chunkExpansion = 48
	minChunkBytes  = 16 << 10
)

// Chunks is a request that is divided into smaller ones.
type Chunks struct {
	encoding Encoding
	codec    messageCodec
	output   *batch.Batch
	options  Options
	branches []branch
	leaves   []leaf
}

// Divide returns the chunks of body, or nil if it cannot divide it. body must not be a part of output.Buffer.
func (e Encoding) Divide(body []byte, output *batch.Batch, options Options) *Chunks {
	c := &Chunks{encoding: e, codec: protobufCodec{}, output: output, options: options}
	if e == JSON {
		if c.codec = (jsonCodec{}); !json.Valid(body) {
			return nil
		}
	}
	if !c.addMessage(body, requestLevel, -1) || len(c.branches) == 0 {
		return nil
	}
	// A later chunk must not be too late because of an earlier one.
	slices.SortStableFunc(c.leaves, func(left, right leaf) int { return cmp.Compare(left.pane, right.pane) })
	return c
}

func (c *Chunks) addMessage(message []byte, level, parent int) (isUsual bool) {
	var pane int32
	if level == pointLevel {
		pane = int32(c.codec.readTimestamp(message) / nanosecondsPerMillisecond / uint64(topology.PaneWidth))
	} else {
		index, leafCount, areChildrenUsual := len(c.branches), len(c.leaves), true
		c.branches = append(c.branches, branch{parent: parent, level: level})
		rest, isUsual := c.codec.splitMessage(message, level, func(child []byte) {
			areChildrenUsual = areChildrenUsual && c.addMessage(child, level+1, index)
		})
		if !isUsual || !areChildrenUsual {
			return false
		} else if len(c.leaves) > leafCount {
			c.branches[index].envelope = rest
			return c.output.Charge(branchBytes + len(rest.prefix))
		}
		c.branches = c.branches[:index]
	}
	c.leaves = append(c.leaves, leaf{message, int32(parent), pane})
	return c.output.Charge(leafBytes)
}

// ParseEach empties the batch before each chunk, and passes that to visit.
func (c *Chunks) ParseEach(visit func(*Request) error) error {
	empty := c.output.MarkRows()
	maxBytes := max(int(c.options.MemoryLimit-c.output.GetUsedBytes())/chunkExpansion, minChunkBytes)
	for leaves := c.leaves; len(leaves) > 0; {
		writer := chunkWriter{Chunks: c}
		for ; len(leaves) > 0 && writer.sizeBytes < maxBytes; leaves = leaves[1:] {
			writer.addLeaf(&leaves[0])
		}
		c.output.Metadata = nil
		if c.output.DiscardRows(empty); !c.output.Charge(2 * writer.sizeBytes) {
			return c.output.Err()
		}
		c.output.Buffer = writer.finishRequest()
		options := c.options
		options.messageNumbers = writer.messageNumbers
		parsed, err := c.encoding.Parse(c.output, options)
		if err == nil {
			err = visit(parsed)
		}
		if err != nil {
			return err
		}
	}
	c.output.Metadata = nil
	c.output.DiscardRows(empty)
	return nil
}

// chunkWriter encodes one chunk.
type chunkWriter struct {
	*Chunks
	// open has the index of the unfinished branch of each level through lastLevel, and children the finished messages within it.
	open      [pointLevel]int
	children  [pointLevel][]byte
	lastLevel int
	sizeBytes int
	// messageNumbers has the Delta.Message of each Metric message.
	messageNumbers []uint64
}

func (w *chunkWriter) addLeaf(added *leaf) {
	parent := &w.branches[added.parent]
	w.openBranch(int(added.parent))
	if parent.level == scopeLevel {
		w.messageNumbers = append(w.messageNumbers, 0)
	}
	w.children[parent.level] = w.codec.appendChild(w.children[parent.level], &parent.envelope, added.message)
	w.sizeBytes += len(added.message) + pointBytes/bodyExpansion
}

// openBranch makes the branch at index the last open one.
func (w *chunkWriter) openBranch(index int) {
	opened := &w.branches[index]
	if opened.level <= w.lastLevel && w.open[opened.level] == index {
		w.closeBranchesAfter(opened.level)
		return
	}
	w.openBranch(opened.parent)
	w.open[opened.level], w.lastLevel = index, opened.level
	if w.sizeBytes += len(opened.prefix) + len(opened.suffix); opened.level == metricLevel {
		w.messageNumbers = append(w.messageNumbers, uint64(index))
	}
}

func (w *chunkWriter) closeBranchesAfter(level int) {
	for ; w.lastLevel > level; w.lastLevel-- {
		parentLevel := w.lastLevel - 1
		w.children[parentLevel] = w.codec.appendChild(w.children[parentLevel], &w.branches[w.open[parentLevel]].envelope, w.takeMessage(w.lastLevel))
	}
}

func (w *chunkWriter) takeMessage(level int) []byte {
	closed, children := &w.branches[w.open[level]], w.children[level]
	w.children[level] = children[:0]
	return slices.Concat(closed.prefix, children, closed.suffix)
}

func (w *chunkWriter) finishRequest() []byte {
	w.closeBranchesAfter(requestLevel)
	return w.takeMessage(requestLevel)
}
