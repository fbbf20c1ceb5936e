package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/errid"
)

const repositoryRoot = "../.."

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	require.NoError(t, err)
	return string(content)
}

// findCaptures returns the first group of every match.
func findCaptures(pattern, text string) (captures []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	return captures
}

func listPages(t *testing.T) []string {
	pages := []string{"README.md", "CONTRIBUTING.md", "CHANGELOG.md"}
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "docs/*.md"))
	require.NoError(t, err)
	for _, path := range paths {
		pages = append(pages, "docs/"+filepath.Base(path))
	}
	return pages
}

// readProse returns a page without its code blocks.
func readProse(t *testing.T, page string) string {
	return regexp.MustCompile("(?s)```.*?```").ReplaceAllString(readRepositoryFile(t, page), "")
}

func listAnchors(t *testing.T, page string) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range findCaptures(`(?m)^#+ (.+)$`, readProse(t, page)) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return anchors
}

func listServeFlags() (names []string) {
	commands := newParser(&commandLine{}).Model.Children
	serve := commands[slices.IndexFunc(commands, func(command *kong.Node) bool { return command.Name == "serve" })]
	for _, flag := range serve.Flags {
		names = append(names, "--"+flag.Name)
	}
	return names
}

// This package imports every package that defines an ID.
func TestRunbookHasOneHeadingPerErrorID(t *testing.T) {
	var expected []string
	for _, id := range errid.List() {
		expected = append(expected, string(id))
	}
	require.ElementsMatch(t, expected, findCaptures(`(?m)^### (.+)$`, readProse(t, "docs/runbook.md")))
}

func TestConfigurationPageListsEveryServeFlag(t *testing.T) {
	page := readProse(t, "docs/configuration.md")
	for _, flag := range listServeFlags() {
		assert.True(t, strings.Contains(page, "`"+flag+"`"), "docs/configuration.md lacks %s", flag)
	}
	assert.Subset(t, listServeFlags(), findCaptures("(?m)^\\| `(--[a-z-]+)`", page))
	assert.Subset(t, listServeFlags(), findCaptures("`(--[a-z-]+)`", readProse(t, "docs/runbook.md")))
}

func TestRelativeLinksResolve(t *testing.T) {
	codeSpan := regexp.MustCompile("`[^`\n]*`")
	for _, page := range listPages(t) {
		for _, link := range findCaptures(`\]\(([^):]+)\)`, codeSpan.ReplaceAllString(readProse(t, page), "")) {
			path, anchor, _ := strings.Cut(link, "#")
			target := page
			if path != "" {
				target = filepath.Join(filepath.Dir(page), path)
			}
			_, err := os.Stat(filepath.Join(repositoryRoot, target))
			if assert.NoError(t, err, "%s links to %s", page, link) && anchor != "" {
				assert.Contains(t, listAnchors(t, target), anchor, "%s links to %s", page, link)
			}
		}
	}
}

func TestKnownIssuesNameExistingTests(t *testing.T) {
	var definedNames []string
	require.NoError(t, filepath.WalkDir(repositoryRoot, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			definedNames = append(definedNames, findCaptures(`(?m)^func (Test\w+)`, readRepositoryFile(t, strings.TrimPrefix(path, repositoryRoot)))...)
		}
		return err
	}))
	for _, name := range findCaptures("`(Test\\w+)`", readRepositoryFile(t, "docs/known-issues.md")) {
		assert.True(t, slices.Contains(definedNames, name), name)
	}
}

func TestChangelogListsCurrentFormatVersions(t *testing.T) {
	rows := regexp.MustCompile("(?m)^\\| (.+) \\| (\\d+) \\| `(.+\\.go)` \\|$").FindAllStringSubmatch(readRepositoryFile(t, "CHANGELOG.md"), -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		versions := findCaptures(`(?:Version +=|Version:|"panedb/) ?(\d+)\b`, readRepositoryFile(t, "internal/"+row[3]))
		assert.Contains(t, versions, row[2], "the version of %q in CHANGELOG.md", row[1])
	}
}

func TestImportsPointDownTheListOfPackages(t *testing.T) {
	rowByPackage := map[string]int{}
	for row, cell := range findCaptures("(?m)^\\| (`internal/[^|]+)", readRepositoryFile(t, "docs/architecture.md")) {
		for _, name := range findCaptures("`(?:internal/)?(\\w+)`", cell) {
			rowByPackage[name] = row
		}
	}
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "panedb/internal/...").Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		names := findCaptures(`panedb/internal/(\w+)`, line)
		assert.Contains(t, rowByPackage, names[0], "docs/architecture.md lacks the package")
		for _, imported := range names[1:] {
			assert.LessOrEqual(t, rowByPackage[names[0]], rowByPackage[imported], "%s imports %s", names[0], imported)
		}
	}
}
