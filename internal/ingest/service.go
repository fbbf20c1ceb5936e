// Package ingest accepts writes on any node and saves them on the leaders of
// their partitions.
//
// A request is decompressed and decoded into a batch.Batch, and split into one share per partition.
// At the end of a round (package pacing), the shares of all requests are combined by partition, and
// sent in one message per leader node. A share names its series by hash. A replica resolves the hashes
// and asks for the keys of new series. The leader proposes one command, and replies when that is applied.
//
// A write succeeds only when every sample is committed or was saved before.
// Applying a sample twice changes nothing, so a share is sent again after any
// failure, until the write timeout. Its condition keeps a delayed copy from undoing a
// deletion. docs/writing.md lists the replies.
package ingest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/otlp"
	"panedb/internal/ingest/pacing"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/rpc"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The refusals of a whole request, apart from those of package batch.
var (
	// ErrUnsupportedFormat reports an unknown Content-Type or Content-Encoding.
	ErrUnsupportedFormat = errid.Define("write-unsupported-format", errid.Unsupported)
	// ErrOverloaded reports that the node has no room for the request now.
	ErrOverloaded = errid.Define("write-overloaded", errid.Unavailable)
	// ErrUnavailable reports samples that were not confirmed within the timeout.
	ErrUnavailable = errid.Define("write-unavailable", errid.Unavailable)
)

// DefaultReplicaLabels are those of the Prometheus operator and of Mimir.
var DefaultReplicaLabels = []string{"prometheus_replica", "__replica__"}

// Host is the part of replica.Host that a Service uses.
type Host interface {
	CheckCapacity(group replica.GroupID) error
	Enqueue(group replica.GroupID, command []byte, done func(result any, err error)) error
	ScheduleFlush(delay time.Duration)
	ReadIndex(ctx context.Context, group replica.GroupID) (uint64, error)
	Leader(group replica.GroupID) topology.NodeID
	Status(group replica.GroupID) (replica.Status, bool)
}

// Config configures a Service.
type Config struct {
	View       topology.View
	Transport  *rpc.Transport
	Host       Host
	Partitions *partition.Set
	Limits     Limits
	// GetReplicaLabels, optional, returns the cluster's replica labels, which replace those of Limits.
	GetReplicaLabels func() []string
	// GetReplicaDeltas, optional, returns the cluster's setting.
	GetReplicaDeltas func() topology.ReplicaDeltas
	// Budget, optional, is the memory of the node.
	Budget *budget.Budget

	// PendingMetadataPath, optional, is the file for the acknowledged metadata that is not saved yet.
	PendingMetadataPath string
	// Tenants is optional.
	Tenants Tenants
	// Documents is optional if the Map has a FoundingVersion.
	Documents Documents

	// Now, optional, replaces time.Now as the clock that timestamps are checked against.
	Now func() time.Time
	// GetClockSpread, optional, returns how far Now may be behind, and whether the cluster has checked Now.
	GetClockSpread func() (spread time.Duration, isConfirmed bool)

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service is the write path of one node. It is safe for concurrent use. Its
// goroutines end with their requests, so it needs no Close.
type Service struct {
	config Config
	memory writeMemory
	// prepareSlots bounds the goroutines that resolve series. They share a lock with the
	// creation of series, which thousands of runnable readers would starve.
	prepareSlots    chan struct{}
	seriesQuota     *seriesQuota
	sessions        sessionTable
	pacer           pacing.Pacer
	roundClock      pacing.Clock
	round           roundQueue
	deletionCounts  knownDeletionCounts
	metadataCache   metadataCache
	pendingMetadata pendingMetadata
	zstdDecoders    zstdDecoders
	telemetry       *telemetry
	// keyDemand is the number of requests that will not evict their buffers, if positive.
	keyDemand atomic.Int64
	// Tests replace admitArrival, which returns the delay of a request, and callWrite, which calls writeMethod.
	admitArrival func() time.Duration
	callWrite    func(ctx context.Context, peer topology.NodeID, request []byte) (*wire.Decoder, error)
	// documentLock serializes updateDocument, since all but one of concurrent replacements fail.
	documentLock   chan struct{}
	identitySwitch upgradeSwitch // see identity.go
	mergeSwitch    upgradeSwitch // likewise
	podSwitch      upgradeSwitch // likewise

	// The fields below serve the OTLP points that keep the labels of release 7a90b46.
	labelSwitch   upgradeSwitch
	deltaMarkers  *lru.Cache[uint64, cachedDeltaMarker]
	registrations *lru.Cache[registrationCacheKey, cachedRegistration]
	successors    otlp.SuccessorLog
}

// New returns a Service and registers its peer methods on config.Transport.
func New(config Config) *Service {
	config.Limits = config.Limits.applyDefaults()
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.GetReplicaLabels == nil {
		config.GetReplicaLabels = func() []string { return config.Limits.ReplicaLabels }
	}
	if config.GetClockSpread == nil {
		config.GetClockSpread = func() (time.Duration, bool) { return 0, true }
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	s := &Service{config: config, zstdDecoders: newZstdDecoders(config.Limits), documentLock: make(chan struct{}, 1)}
	s.labelSwitch = upgradeSwitch{
		version: topology.ClusterVersion3, documentKey: topology.LabelSwitchDocument, logMessage: "OTLP points have the labels of their scope from this time on",
	}
	s.identitySwitch = upgradeSwitch{
		version: topology.ClusterVersion6, documentKey: topology.IdentitySwitchDocument, logMessage: "Removed labels keep OTLP streams apart from this time on",
	}
	s.mergeSwitch = upgradeSwitch{
		version: topology.ClusterVersion7, documentKey: topology.MergeSwitchDocument, logMessage: "The OTLP deltas of merged streams keep their identities from this time on",
	}
	s.podSwitch = upgradeSwitch{
		version: topology.ClusterVersion8, documentKey: topology.PodSwitchDocument, logMessage: "Pod names that rules remove keep OTLP streams apart from this time on",
	}
	s.deltaMarkers, _ = lru.New[uint64, cachedDeltaMarker](maxCachedDeltaMarkers) // The size is valid.
	s.registrations, _ = lru.New[registrationCacheKey, cachedRegistration](maxCachedRegistrations)
	s.admitArrival = func() time.Duration { return s.pacer.AdmitArrival(s.roundClock.Read(time.Now())) }
	s.callWrite = func(ctx context.Context, peer topology.NodeID, request []byte) (*wire.Decoder, error) {
		return s.callPeer(ctx, peer, writeMethod, request)
	}
	if err := s.pendingMetadata.openFile(config.PendingMetadataPath); err != nil {
		config.Logger.Warn("Cannot read the metric metadata that arrived during an outage", "path", config.PendingMetadataPath, "err", err)
	}
	s.prepareSlots = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)))
	s.seriesQuota = newSeriesQuota(config.Limits, config.Partitions)
	s.seriesQuota.tenants = config.Tenants
	s.memory.initialize(config.Limits.MaxInFlightBytes, config.Budget)
	s.telemetry = newTelemetry(config.Logger, config.Registerer, &s.memory.usedBytes)
	config.Transport.Handle(writeMethod, s.handlePeerWrite)
	config.Transport.Handle(readMetadataMethod, s.handlePeerMetadataRead)
	config.Transport.Handle(metadataGenerationsMethod, s.handlePeerMetadataGenerations)
	config.Transport.Handle(recentSeriesMethod, s.handlePeerRecentSeries)
	config.Transport.Handle(countSeriesMethod, s.handlePeerSeriesCount)
	return s
}

// Sample is one sample of an Append. Histogram is nil for a float sample.
type Sample struct {
	Labels    labels.Labels
	Timestamp int64
	Value     float64
	Histogram *histogram.FloatHistogram
	// Sender is that of a restored series; see partition.Samples.IsRestore.
	Sender partition.SenderID
}

// AppendOptions modify an Append.
type AppendOptions struct {
	// Recorded marks the points of a recording rule, or restored samples. They are
	// accepted at any age within retention, and do not count as a producer's progress.
	Recorded bool
	// Imported marks history. It implies Recorded, and its series do not count as active.
	Imported bool
	// ReplacesSamples sets partition.ReplacesSamples. It needs Imported.
	ReplacesSamples bool
	// IsFromClient marks imported samples that a client has written during a pending deletion, and that it must
	// not take for the points of a rule. They have no Sender. It has no effect before topology.ClusterVersion7.
	IsFromClient bool
	// MayInterleave and HasWholeRuns are those of partition.Samples.
	MayInterleave, HasWholeRuns bool
	// LimitsBuckets refuses the native histograms that are too wide for a sender.
	LimitsBuckets bool
	// BypassSeriesLimits is for series that another limit bounds, such as those of alerts.
	BypassSeriesLimits bool
	// LabelSettings is the HashLabelSettings of the samples' source, or 0. The removal of replica labels, and the label
	// limits, each apply only if they differ from the source's. What has passed them there is the output of a rule.
	LabelSettings int64
	// DeletionCounts, unless nil, makes Append fail with ErrOutdated rather than save a sample after a
	// later deletion.
	DeletionCounts DeletionCounts
}

// HashLabelSettings returns a positive hash of the settings that change or refuse the labels of a sender. Backups store it.
func (s *Service) HashLabelSettings() int64 {
	hashSetting := func(setting any) int64 {
		return int64(xxh3.HashString(fmt.Sprint(setting))%(1<<labelSettingBits-1)) + 1
	}
	return hashSetting(slices.Sorted(slices.Values(s.config.GetReplicaLabels())))<<labelSettingBits | hashSetting(s.config.Limits.getLabelLimits())
}

// labelSettingBits is the size of each half of HashLabelSettings: that of the replica labels, and then that of the limits.
const labelSettingBits = 26

// Append saves, for the tenant of ctx, samples of a rule, which keep their replica labels, or of an import or a restore.
// After an error of kind errid.Invalid the samples that it does not count are saved, and a retry is
// useless. After any other error a retry is safe.
func (s *Service) Append(ctx context.Context, samples []Sample, options AppendOptions) error {
	if err := s.announceDeltaMarkers(ctx, samples); err != nil {
		return err
	}
	request, err := s.startTenantRequest(ctx)
	if err != nil {
		return err
	}
	defer request.release()
	request.acquireBuffer()
	request.applyOptions(options)
	for empty := request.batch.MarkRows(); ; request.batch.DiscardRows(empty) {
		length := getPartLength(samples, s.GetMaxHistogramPartBytes())
		if err := request.addSamples(samples[:length]); err != nil {
			return err
		}
		if err := request.saveSamples(ctx); err != nil {
			return err
		} else if request.isOutdated {
			return ErrOutdated
		}
		if samples = samples[length:]; len(samples) == 0 {
			return request.batch.Refusals.Err()
		}
	}
}

func (r *request) applyOptions(options AppendOptions) {
	r.deletionCounts = options.DeletionCounts
	if options.Recorded {
		r.flags = store.BypassLateness
	}
	if options.Imported {
		r.flags = store.BypassLateness | store.Imported
	}
	if options.ReplacesSamples {
		r.flags |= partition.ReplacesSamples
	}
	if options.LimitsBuckets {
		r.limitBuckets()
	}
	if options.BypassSeriesLimits {
		r.flags |= store.BypassSeriesLimits
	}
	isFromArchive := (!options.Recorded || options.Imported) && (!options.IsFromClient || r.cluster.ClusterVersion < topology.ClusterVersion7)
	var differences int64 = -1
	if options.LabelSettings != 0 {
		differences = options.LabelSettings ^ r.service.HashLabelSettings()
	}
	r.keepsLabels = differences&(1<<labelSettingBits-1) == 0 || !isFromArchive // Queries have already returned the output of rules.
	if isFromArchive {
		r.flags |= partition.FromArchive
		r.hasWholeRuns = options.HasWholeRuns && r.cluster.ClusterVersion >= topology.ClusterVersion7
		r.mayInterleave = options.MayInterleave && r.cluster.ClusterVersion >= topology.ClusterVersion6
		if differences>>labelSettingBits != 0 {
			r.batch.SetReplicaLabels(r.service.config.GetReplicaLabels())
		} else {
			r.isRestore = r.cluster.ClusterVersion >= topology.ClusterVersion3
		}
	}
}

func (r *request) limitBuckets() {
	r.batch.MaxHistogramBuckets = int(r.service.config.Limits.NodeMemoryBytes / memoryPerBucket)
}

// histogramPartDivisor leaves most of the write memory to senders during several concurrent calls of Append.
const histogramPartDivisor = 16

// GetMaxHistogramPartBytes bounds the batch.EstimateSampleBytes of the samples that Append saves at once.
func (s *Service) GetMaxHistogramPartBytes() int {
	return int(min(s.memory.limit/histogramPartDivisor, maxSegmentBytes))
}

// getPartLength returns the length of the longest prefix of samples whose histograms fit maxBytes: at least one, if there is one.
func getPartLength(samples []Sample, maxBytes int) int {
	size := 0
	for count, sample := range samples {
		if size += batch.EstimateSampleBytes(sample.Histogram); size > maxBytes {
			return max(count, 1)
		}
	}
	return len(samples)
}

func (r *request) addSamples(samples []Sample) error {
	output, keyBytes := &r.batch, 0
	for index, sample := range samples {
		if startsSeries(samples, index) {
			keyBytes += batch.EstimateKeyBytes(sample.Labels)
		}
	}
	output.Grow(keyBytes, len(samples))
	var series batch.Series
	for index, sample := range samples {
		if startsSeries(samples, index) {
			series = output.BindLabels(sample.Labels)
			if r.isRestore && sample.Sender != 0 {
				series.Sender, output.HasSenders = sample.Sender, true
			}
		}
		if sample.Histogram == nil {
			output.AddFloat(&series, sample.Timestamp, sample.Value)
		} else if output.Charge(batch.EstimateSampleBytes(sample.Histogram)) {
			output.AddComputedHistogram(&series, sample.Timestamp, sample.Histogram.Copy())
		}
	}
	return output.Err()
}

func startsSeries(samples []Sample, index int) bool {
	return index == 0 || !labels.Equal(samples[index].Labels, samples[index-1].Labels)
}

// DeleteSeries deletes the samples from minTime to maxTime, inclusive, of the series of the tenant of ctx that
// match any of matcherSets. It returns once every partition has applied that. After an
// error some may have, and a retry is safe.
func (s *Service) DeleteSeries(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	request, err := s.startRequest()
	if err != nil {
		return err
	}
	defer request.release()
	return request.deliverDeletion(ctx, qualifySelection(getTenant(ctx), matcherSets), minTime, maxTime)
}

func (r *request) deliverDeletion(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	command, shares := partition.EncodeDeletion(matcherSets, minTime, maxTime), make([]share, len(r.cluster.Partitions))
	for id := range shares {
		shares[id] = share{partition: topology.PartitionID(id), command: command, condition: r.newCondition(topology.PartitionID(id))}
	}
	return r.deliverShares(ctx, shares, r.service.config.Limits.Timeout)
}
