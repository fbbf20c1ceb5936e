package guards

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

var (
	walkClientCount = flag.Int("walk-clients", 4, "the concurrent clients of the tests that walk all routes and all PromQL functions")
	walkTimeout     = flag.Duration("walk-timeout", 300*time.Millisecond, "the timeout of the queries that walk all PromQL functions")
)

const walkMemoryLimit = 256 << 20

// probe is one request of a walk. header holds pairs of a name and a value.
type probe struct {
	method, path, body string
	header             []string
}

// newFormProbe sends form in the URL of a GET, and as the body of other methods.
func newFormProbe(method, path, form string) probe {
	if method == http.MethodGet || method == http.MethodDelete {
		return probe{method: method, path: path + "?" + form}
	}
	return probe{method, path, form, []string{"Content-Type", "application/x-www-form-urlencoded"}}
}

// walker sends large requests to a small node, and checks its memory after each kind.
type walker struct {
	limitedNode
	node      *localcluster.Node
	peakBytes atomic.Uint64
	// skipsBodies closes each response after its start, which saves the time of printing it.
	skipsBodies bool
}

func startWalker(t *testing.T) *walker {
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 4, "memory-limit": walkMemoryLimit, "enable-feature": "promql-experimental-functions"})
	w := &walker{limitedNode: limitedNode{t, cluster.Nodes[0].URL, cluster.AdminToken, getPaneEnd() - 30_000}, node: cluster.Nodes[0]}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			if bytes := readAnonymousBytes(w.node); bytes > w.peakBytes.Load() {
				w.peakBytes.Store(bytes)
			}
		}
	}()
	return w
}

// sendProbe returns the status, or 0 if the node has closed the connection of a refused upload. It discards the body.
func (w *walker) sendProbe(sent probe) (status int) {
	request, err := http.NewRequestWithContext(w.Context(), sent.method, w.url+sent.path, strings.NewReader(sent.body))
	if !assert.NoError(w, err) {
		return 0
	}
	request.Header.Set(api.TokenHeader, w.adminToken)
	request.Header.Set("Accept-Encoding", "identity")
	for i := 0; i < len(sent.header); i += 2 {
		request.Header.Set(sent.header[i], sent.header[i+1])
	}
	client := http.Client{Timeout: 3 * harness.Timeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if err != nil {
		assert.False(w, os.IsTimeout(err), "%s %.100s has no reply", sent.method, sent.path)
		return 0
	}
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 300))
	if !w.skipsBodies {
		_, _ = io.Copy(io.Discard, response.Body) // A refusal in the middle of an export aborts its response.
	}
	assert.NotContains(w, string(start), "panic", "%s %.100s", sent.method, sent.path)
	return response.StatusCode
}

// walkSizes sends an input at each of the descending sizes until one is admitted, and then that one concurrently.
func (w *walker) walkSizes(name string, sizes []int, build func(size int) probe) (isAdmitted bool) {
	start, admittedSize := time.Now(), 0
	var largest probe
	for _, size := range sizes {
		largest = build(size)
		if status := w.sendProbe(largest); status > 0 && status < http.StatusBadRequest {
			admittedSize = size
			break
		}
	}
	var clients sync.WaitGroup
	for range *walkClientCount {
		clients.Go(func() { w.sendProbe(largest) })
	}
	clients.Wait()
	w.checkMemory(fmt.Sprintf("%s, admitted at size %d, in %s", name, admittedSize, time.Since(start).Round(time.Millisecond)))
	return admittedSize > 0
}

func (w *walker) checkMemory(name string) {
	require.NotZero(w, readAnonymousBytes(w.node), "the node has exited after %s", name)
	peakBytes := cmp.Or(w.peakBytes.Swap(0), readAnonymousBytes(w.node))
	w.Logf("%d MiB: %s", peakBytes>>20, name)
	assert.LessOrEqual(w, peakBytes, uint64(walkMemoryLimit), name)
}

// requireService requires that the node has recovered from the walk.
func (w *walker) requireService() {
	harness.Import(w, w.url, "recovered 1\n")
	reply := harness.SendUntilAvailable(w, http.MethodGet, w.url+"/api/v1/query?"+url.Values{"query": {"count(recovered)"}, "time": {harness.FormatTime(w.now)}}.Encode(), "")
	require.Equal(w, http.StatusOK, reply.Status, reply.Body)
}

// repeatToSize joins the results of format for 0, 1 and so on, up to about size bytes.
func repeatToSize(size int, separator, format string) string {
	var text strings.Builder
	for index := 0; ; index++ {
		if fmt.Fprintf(&text, format, index); text.Len() >= size {
			return text.String()
		}
		text.WriteString(separator)
	}
}
