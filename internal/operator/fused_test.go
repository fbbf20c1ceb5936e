package operator_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"panedb/internal/longtest"

	"github.com/stretchr/testify/require"
)

// A fused multiply-add rounds once where amd64 rounds twice, so nodes of different
// architectures would give different bytes. The one exception is an explicit math.FMA.
func TestArm64BuildHasNoImplicitFusedMultiplyAdd(t *testing.T) {
	longtest.Skip(t)
	build := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", "./window", "../exactsum")
	build.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	assembly, err := build.CombinedOutput()
	require.NoError(t, err)
	var files []string
	for _, match := range regexp.MustCompile(`(\w+\.go):\d+\)\s+FN?M(?:ADD|SUB)D`).FindAllSubmatch(assembly, -1) {
		files = append(files, string(match[1]))
	}
	require.Equal(t, []string{"exactsum.go"}, files, "only exactsum.DivideWords may fuse")
}
