package lifecycle

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/test/harness"
)

// Each sample's value is its time in seconds. So in each period of 30 s, Host fires from 10 to 20, and Sum from 0 to 20.
const (
	periodicRules = `  - {alert: Host%[1]d, expr: clock%[1]d %% 30 < 20, for: 10s}
  - {alert: Sum%[1]d, expr: 'sum(clock%[1]d{instance="a"}) %% 30 < 20'}
  - {alert: Always%[1]d, expr: 'clock%[1]d{instance="a"} > 0'}
`
	// clockMetricCount gives every node some rules.
	clockMetricCount = 6
)

// hostLags holds the seconds by which each host sends its samples late.
var hostLags = map[string]int64{"a": 0, "b": 0, "c": 0, "late": 25}

// alertReceiver records, by alert, its starts and ends in order of arrival. It omits resends of the last,
// and the changes that a successor sends again because their delivery was not yet committed.
type alertReceiver struct {
	mutex     sync.Mutex
	received  map[string][]firing
	firstSeen map[string]time.Time
	// delivered is received with those changes.
	delivered map[string][]delivery
	// restartCount counts the restarts that have begun.
	restartCount int
}

// delivery is a change that differs from the previous one of its alert.
type delivery struct {
	firing
	restartCount int
}

// maxCommitDelay exceeds the interval between epochs and a restart.
const maxCommitDelay = 15 * time.Second

// firing has Unix seconds, and no end while it lasts.
type firing struct{ start, end int64 }

func (r *alertReceiver) startServer(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var alerts []model.Alert
		_ = json.NewDecoder(request.Body).Decode(&alerts) // A node that stops sends them again.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, posted := range alerts {
			alert, err := harness.RestoreTrueTimes(posted, time.Now().Add(time.Second))
			assert.NoError(t, err)
			key, next := alert.Name()+string(alert.Labels["instance"]), firing{start: alert.StartsAt.Unix()}
			if alert.Resolved() {
				next.end = alert.EndsAt.Unix()
			}
			if earlier := r.delivered[key]; len(earlier) == 0 || earlier[len(earlier)-1].firing != next {
				r.delivered[key] = append(earlier, delivery{next, r.restartCount})
			}
			firstSeen, isRepeated := r.firstSeen[fmt.Sprint(key, next)]
			if !isRepeated {
				r.firstSeen[fmt.Sprint(key, next)] = time.Now()
			}
			if alert.Name() != rules.IncompleteAlertName && time.Since(firstSeen) > maxCommitDelay {
				r.received[key] = slices.Compact(append(r.received[key], next))
			}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// requireOrderedReplays requires that an alert returns to an earlier change only when its rule moves, which a restart
// causes twice, and that it then repeats every later change in order. It requires the mutex.
func (r *alertReceiver) requireOrderedReplays(t *testing.T, key string) {
	previousIndex, replayCount := -1, 0
	for _, next := range r.delivered[key] {
		index := slices.Index(r.received[key], next.firing)
		if index < previousIndex {
			replayCount++
			require.LessOrEqual(t, replayCount, 2*next.restartCount, "replays of %s: %v", key, r.delivered[key])
		} else {
			require.Equal(t, previousIndex+1, index, "a replay of %s skips a change: %v", key, r.delivered[key])
		}
		previousIndex = index
	}
}

// findMissingFiring checks the periods from the second start through end.
func (r *alertReceiver) findMissingFiring(start, end int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for metric := range clockMetricCount {
		delays := map[string]int64{fmt.Sprint("Sum", metric): 0}
		for host := range hostLags {
			delays[fmt.Sprint("Host", metric, host)] = 10
		}
		for key, delay := range delays {
			for period := start; period <= end; period += 30 {
				if !slices.Contains(r.received[key], firing{period + delay, 0}) || !slices.Contains(r.received[key], firing{period + delay, period + 20}) {
					return fmt.Errorf("%s lacks the start or the end of period %d: %v", key, period, r.received[key])
				}
			}
		}
	}
	return nil
}

func sendClockSamples(t *testing.T, nodeURLs []string, start int64) {
	for turn, next := 0, start; syncutil.Sleep(t.Context(), 250*time.Millisecond); turn++ {
		var body strings.Builder
		now := time.Now().Unix()
		for second := next; second <= now; second++ {
			for host, lag := range hostLags {
				for metric := range clockMetricCount {
					fmt.Fprintf(&body, "clock%d{job=\"clock\",instance=%q} %d %[3]d000\n", metric, host, second-lag)
				}
			}
		}
		if reply, err := harness.Send(http.MethodPost, nodeURLs[turn%len(nodeURLs)]+"/api/v1/import/prometheus", body.String()); err == nil && reply.Status == http.StatusNoContent {
			next = now + 1
		}
	}
}

func TestRollingUpgradeLosesAndRepeatsNoPage(t *testing.T) {
	if testing.Short() {
		t.Skip("takes 4 minutes")
	}
	t.Parallel()
	ruleFile := "groups:\n- name: clock\n  interval: 5s\n  rules:\n"
	receiver := &alertReceiver{received: map[string][]firing{}, firstSeen: map[string]time.Time{}, delivered: map[string][]delivery{}}
	for metric := range clockMetricCount {
		ruleFile += fmt.Sprintf(periodicRules, metric)
	}
	previous := buildRelease(t, previousRelease)
	cluster := harness.StartClusterOf(t, previous, 3, map[string]any{
		"rules": harness.WriteFile(t, "rules.yaml", ruleFile), "alertmanager-url": receiver.startServer(t), "partitions": 8,
	})
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	now, nodeURLs := time.Now().Unix(), cluster.URLs()
	sender.Go(func() { sendClockSamples(t, nodeURLs, now-30) })
	firstPeriod := now - now%30 + 30
	waitForPages := func() {
		end := max(time.Now().Unix(), firstPeriod)
		harness.WaitUntil(t, func() error { return receiver.findMissingFiring(firstPeriod, end) })
	}
	waitForPages()
	for step, index := range []int{0, 1, 0, 2, 0} {
		receiver.mutex.Lock()
		receiver.restartCount++
		receiver.mutex.Unlock()
		restartWith(t, cluster.Nodes[index], map[bool]string{true: previous, false: harness.Executable}[step == 2])
		harness.WaitReady(t, cluster)
		if step < 3 {
			time.Sleep(20 * time.Second) // Each restart then meets steps that still wait.
		} else {
			waitForPages()
		}
	}
	require.Equal(t, topology.GetMaxClusterVersion(), getClusterVersion(t, cluster.Nodes[0]))
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	require.Len(t, receiver.received, clockMetricCount*(len(hostLags)+2))
	for key, firings := range receiver.received {
		receiver.requireOrderedReplays(t, key)
		if strings.HasPrefix(key, "Always") {
			require.Len(t, firings, 1, key)
			continue
		}
		firings = slices.DeleteFunc(slices.Clone(firings), func(sent firing) bool { return sent.start < firstPeriod })
		for index, sent := range firings {
			expected := firing{start: firings[0].start + int64(index/2*30)}
			if index%2 == 1 {
				expected.end = expected.start - expected.start%30 + 20
			}
			require.Equal(t, expected, sent, "%s: %v", key, firings)
		}
	}
}
