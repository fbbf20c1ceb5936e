package ingest

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
)

// An expected failure. Two uploads do not fit together, and the older one is still receiving. The correct
// result is that the younger one is refused, so that one of them can end.
func TestSlowUploadIsAbortedForAYoungerOneOfItsSize(t *testing.T) {
	const limitBytes = 4 << 20
	var memory writeMemory
	memory.initialize(limitBytes, budget.New(1<<30))
	older, younger := reservation{memory: &memory}, reservation{memory: &memory}
	older.startUpload(httptest.NewRecorder())
	older.upload.Value.(*upload).startedAt = time.Now().Add(-slowUploadTime)
	younger.startUpload(httptest.NewRecorder())
	require.NoError(t, older.Reserve(limitBytes/2))
	_ = younger.Reserve(limitBytes / 2) // It fails, since the older one does not release its memory here.
	older.finishUpload()
	require.True(t, older.isUploadAborted(), "unexpected pass")
}
