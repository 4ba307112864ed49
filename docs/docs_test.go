// Package docs has only tests, which keep the documents from naming what is gone.
package docs

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var repository = os.DirFS("..")

func read(name string) string { return string(testkit.Must(fs.ReadFile(repository, name))) }

func glob(patterns ...string) (names []string) {
	for _, pattern := range patterns {
		names = append(names, testkit.Must(fs.Glob(repository, pattern))...)
	}
	return names
}

func testFiles() []string {
	return glob("*/*_test.go", "*/*/*_test.go", "*/*/*/*_test.go", "*/*/*/*/*_test.go")
}

// captures returns what the pattern's one group holds in each match.
func captures(pattern, text string) (all []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		all = append(all, match[1])
	}
	return all
}

func anchors(document string) (all []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range captures(`(?m)^#+ (.*)`, read(document)) {
		all = append(all, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return all
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, document := range glob("*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md", "journal/*/*/*.md", "scenarios/*.md") {
		for _, link := range captures(`\]\(([^:)]+)\)`, read(document)) {
			target, anchor, _ := strings.Cut(link, "#")
			if target == "" {
				target = path.Base(document)
			}
			target = path.Join(path.Dir(document), target)
			if _, err := fs.Stat(repository, target); err != nil || anchor != "" && !slices.Contains(anchors(target), anchor) {
				t.Errorf("%s links to %s", document, link)
			}
		}
	}
}

// The journal may tell of tests that are gone. The other documents give them as proof.
func TestEveryTestThatIsCitedExists(t *testing.T) {
	var tests []string
	for _, file := range testFiles() {
		tests = append(tests, captures(`(?m)^func (\w+)`, read(file))...)
	}
	for _, document := range glob("*.md", "docs/*.md", "docs/*/*.md") {
		for _, cited := range captures("`((?:Test|Fuzz)\\w+)`", read(document)) {
			if !slices.Contains(tests, cited) {
				t.Errorf("%s cites %s", document, cited)
			}
		}
	}
}

func TestEveryExpectedFailureIsAKnownIssue(t *testing.T) {
	issues := read("docs/known-issues.md")
	var marked []string
	for _, file := range testFiles() {
		for function := range strings.SplitSeq(read(file), "\nfunc ") {
			if name, _, _ := strings.Cut(function, "("); strings.Contains(function, "testkit."+"KnownBug(") {
				marked = append(marked, name)
			}
		}
	}
	for _, file := range glob("lab/sim/testdata/open/*.yaml") {
		marked = append(marked, strings.TrimSuffix(path.Base(file), ".yaml"))
	}
	for _, name := range marked {
		if !strings.Contains(issues, "`"+name+"`") {
			t.Errorf("the known issues do not name %s", name)
		}
	}
	for _, cited := range captures("`(Test\\w+)`", issues) {
		if !slices.Contains(marked, cited) {
			t.Errorf("the known issues name %s, which is not expected to fail", cited)
		}
	}
}

func TestTheJournalsIndexHasEveryEntry(t *testing.T) {
	for _, kind := range []string{"decisions", "bugs"} {
		if want := testkit.Must(exec.Command("../scripts/journal-index", kind).Output()); read("journal/"+kind+"/README.md") != string(want) {
			t.Errorf("the index of %s is out of date: run scripts/journal-index", kind)
		}
	}
	for _, entry := range glob("journal/*.md", "journal/*/*.md") {
		if path.Base(entry) != "README.md" {
			t.Errorf("%s belongs in journal/decisions/PART or journal/bugs/PART", entry)
		}
	}
}
