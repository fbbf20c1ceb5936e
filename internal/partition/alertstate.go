package partition

import (
	"maps"
	"slices"
	"sync"

	"panedb/internal/wire"
)

// The command of kindAlertState, and the manifest section of the table:
//
//	command = ruleID:text baseVersion:8 version:8 index isLast:byte records
//	section = count (ruleID:text version:8 count records* stagedVersion:8 count records*)*
//	records = keys                     alternating keys and values; an empty value deletes its key
const (
	// alertChunkBytes is the size of the records after which a command, or a page of a read, ends.
	alertChunkBytes = 2 << 20
	// alertRecordOverheadBytes approximates the heap of a record besides its key and value.
	alertRecordOverheadBytes = 64
)

// AlertRecord is one key and value of the state of an alert rule. The table does not interpret them.
type AlertRecord struct{ Key, Value []byte }

// AlertTransaction replaces the version BaseVersion of a rule's state by Version. The version of a
// rule without state is 0, so a transaction with Version 0 deletes the rule. Other versions must be unique.
type AlertTransaction struct {
	RuleID               string
	BaseVersion, Version uint64
	// Records holds the changed records. One with an empty Value is deleted.
	Records []AlertRecord
}

// AlertConflict is the result of a command that was refused, because another transaction came first.
type AlertConflict struct{}

// EncodeCommands returns commands to be applied in order. The last applies the whole transaction.
// The result of each is nil or AlertConflict, and repeating one changes nothing.
func (t *AlertTransaction) EncodeCommands() (commands [][]byte) {
	for remaining, isLast := t.Records, false; !isLast; {
		count := countChunkRecords(remaining)
		isLast = count == len(remaining)
		encoder := appendCommandHeader(nil, kindAlertState)
		encoder.Text(t.RuleID)
		encoder.Uint64(t.BaseVersion)
		encoder.Uint64(t.Version)
		encoder.Uvarint(uint64(len(commands)))
		encoder.Bool(isLast)
		EncodeAlertRecords(encoder, remaining[:count])
		commands, remaining = append(commands, encoder.Bytes), remaining[count:]
	}
	return commands
}

func countChunkRecords(records []AlertRecord) (count int) {
	for size := 0; count < len(records) && size < alertChunkBytes; count++ {
		size += len(records[count].Key) + len(records[count].Value)
	}
	return count
}

// EncodeAlertRecords appends records, compressed.
func EncodeAlertRecords(encoder *wire.Encoder, records []AlertRecord) {
	list := make([][]byte, 0, 2*len(records))
	for _, record := range records {
		list = append(list, record.Key, record.Value)
	}
	encodeKeys(encoder, list)
}

// DecodeAlertRecords reads what EncodeAlertRecords wrote. The records do not alias the input.
func DecodeAlertRecords(decoder *wire.Decoder) (records []AlertRecord) {
	list := decodeKeys(decoder)
	if len(list)%2 != 0 {
		decoder.Failf("%d keys and values do not form pairs", len(list))
		return nil
	}
	for pair := range slices.Chunk(list, 2) {
		records = append(records, AlertRecord{pair[0], pair[1]})
	}
	return records
}

// AlertTable holds the state of the alert rules whose IDs hash to a partition. No series limit,
// deletion or retention applies to it. The zero value is empty. It is safe for concurrent use.
type AlertTable struct {
	mutex sync.RWMutex
	rules map[string]*alertEntry
}

type alertEntry struct {
	version uint64
	// The values of records are immutable. sizeBytes approximates the heap of records.
	records   map[string][]byte
	sizeBytes int64
	// staged holds the records of the commands of the transaction stagedVersion that have been applied.
	stagedVersion uint64
	staged        [][]AlertRecord
}

// GetAlertTable returns the table at the last applied command.
func (r *Replica) GetAlertTable() *AlertTable { return &r.alerts }

// ApplyCommand applies a command of EncodeCommands to a table that belongs to no replica.
func (t *AlertTable) ApplyCommand(command []byte) (result any, err error) {
	decoder := wire.NewDecoder(command)
	decodeCommandHeader(decoder)
	return t.apply(decoder), decoder.Err()
}

// apply leaves the error of a malformed command in decoder.
func (t *AlertTable) apply(decoder *wire.Decoder) (result any) {
	ruleID, baseVersion, version, index, isLast := decoder.Text(), decoder.Uint64(), decoder.Uint64(), decoder.Uvarint(), decoder.Bool()
	records := DecodeAlertRecords(decoder)
	if decoder.Finish() != nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.rules[ruleID]
	if entry == nil {
		entry = &alertEntry{records: map[string][]byte{}}
	}
	var staged [][]AlertRecord
	if entry.stagedVersion == version {
		staged = entry.staged
	}
	switch {
	case entry.version == version, entry.version == baseVersion && index < uint64(len(staged)):
		return nil
	case entry.version != baseVersion || index > uint64(len(staged)):
		return AlertConflict{}
	case version == 0:
		delete(t.rules, ruleID)
		return nil
	}
	t.setEntry(ruleID, entry)
	entry.stagedVersion, entry.staged = version, append(staged, records)
	if isLast {
		for index, chunk := range entry.staged {
			entry.applyRecords(chunk)
			entry.staged[index] = nil
		}
		entry.version, entry.stagedVersion, entry.staged = version, 0, nil
	}
	return nil
}

func (t *AlertTable) setEntry(ruleID string, entry *alertEntry) {
	if t.rules == nil {
		t.rules = map[string]*alertEntry{}
	}
	t.rules[ruleID] = entry
}

func (e *alertEntry) applyRecords(records []AlertRecord) {
	for _, record := range records {
		if previous, found := e.records[string(record.Key)]; found {
			e.sizeBytes -= int64(alertRecordOverheadBytes + len(record.Key) + len(previous))
		}
		if len(record.Value) == 0 {
			delete(e.records, string(record.Key))
		} else {
			e.records[string(record.Key)] = slices.Clone(record.Value)
			e.sizeBytes += int64(alertRecordOverheadBytes + len(record.Key) + len(record.Value))
		}
	}
}

// listRecords returns the records with keys above afterKey, in any order.
func (e *alertEntry) listRecords(afterKey string) (records []AlertRecord) {
	for key, value := range e.records {
		if key > afterKey {
			records = append(records, AlertRecord{[]byte(key), value})
		}
	}
	return records
}

// AlertPage is consecutive records of one version of a rule's state, in key order. They are read-only.
type AlertPage struct {
	Version uint64
	Records []AlertRecord
	IsLast  bool
}

// ReadPage returns the first records of a rule with keys above afterKey.
func (t *AlertTable) ReadPage(ruleID, afterKey string) (page AlertPage) {
	t.mutex.RLock()
	if entry := t.rules[ruleID]; entry != nil {
		page.Version, page.Records = entry.version, entry.listRecords(afterKey)
	}
	t.mutex.RUnlock()
	slices.SortFunc(page.Records, func(a, b AlertRecord) int { return slices.Compare(a.Key, b.Key) })
	count := countChunkRecords(page.Records)
	page.Records, page.IsLast = page.Records[:count], count == len(page.Records)
	return page
}

// CountAlertStateBytes approximates the heap of the alert tables of the open replicas.
func (s *Set) CountAlertStateBytes() (sizeBytes int64) {
	for _, open := range s.List() {
		open.alerts.mutex.RLock()
		for _, entry := range open.alerts.rules {
			sizeBytes += entry.sizeBytes + int64(len(entry.staged))*alertChunkBytes
		}
		open.alerts.mutex.RUnlock()
	}
	return sizeBytes
}

// The methods of manifestSection run on the goroutine that applies commands, so they need no mutex.

func (t *AlertTable) isEmpty() bool { return len(t.rules) == 0 }

func (t *AlertTable) encode(encoder *wire.Encoder) {
	encoder.Count(len(t.rules))
	for _, ruleID := range slices.Sorted(maps.Keys(t.rules)) {
		entry := t.rules[ruleID]
		encoder.Text(ruleID)
		encoder.Uint64(entry.version)
		encodeChunks(encoder, splitRecords(entry.listRecords("")))
		encoder.Uint64(entry.stagedVersion)
		encodeChunks(encoder, entry.staged)
	}
}

// splitRecords bounds the buffers of encoding and decoding, which take twice the size of their records.
func splitRecords(records []AlertRecord) (chunks [][]AlertRecord) {
	for len(records) > 0 {
		count := countChunkRecords(records)
		chunks, records = append(chunks, records[:count]), records[count:]
	}
	return chunks
}

func encodeChunks(encoder *wire.Encoder, chunks [][]AlertRecord) {
	encoder.Count(len(chunks))
	for _, chunk := range chunks {
		EncodeAlertRecords(encoder, chunk)
	}
}

func (t *AlertTable) decode(decoder *wire.Decoder) {
	for range decoder.Count() {
		ruleID, entry := decoder.Text(), &alertEntry{version: decoder.Uint64(), records: map[string][]byte{}}
		for range decoder.Count() {
			entry.applyRecords(DecodeAlertRecords(decoder))
		}
		entry.stagedVersion = decoder.Uint64()
		for range decoder.Count() {
			entry.staged = append(entry.staged, DecodeAlertRecords(decoder))
		}
		t.setEntry(ruleID, entry)
	}
}
