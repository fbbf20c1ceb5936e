package partition

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
)

func TestLaggingProducerIsListedUntilAllItsSamplesAreDeleted(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	for _, offset := range []int64{0, 15_000} {
		require.Nil(t, applySamples(local, testSample{"deleted", offset, 1}, testSample{"kept", offset, 1}, testSample{"shortened", offset, 1}))
	}
	for instance, minTime := range map[string]int64{"deleted": math.MinInt64, "shortened": startTime + 1} {
		applyCommand(local, EncodeDeletion([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", instance)}}, minTime, math.MaxInt64))
	}
	var instances []string
	for _, producer := range local.set.ListLagging(testPartition, tenant.Anonymous, newProgressRequest(applyBarrier(t, local, 1, 30_000)), 10) {
		instances = append(instances, producer.Instance)
	}
	require.Equal(t, []string{"kept", "shortened"}, instances)
}
