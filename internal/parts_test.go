// Package internal has only this test, which keeps its parts' imports running downward.
package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// readParts returns the README's parts from the top down, and what each may import.
func readParts() (parts []string, allowed map[string][]string) {
	allowed = map[string][]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\|.*\\|(.*)\\|$").FindAllStringSubmatch(string(testkit.Must(os.ReadFile("README.md"))), -1) {
		parts = append(parts, row[1])
		allowed[row[1]] = append(regexp.MustCompile(`[/\w]+`).FindAllString(row[2], -1), row[1], "protocol", "base")
	}
	return parts, allowed
}

// partsImported returns the parts, and our packages outside them, that a file imports on any system.
func partsImported(file string) (parts []string) {
	for _, spec := range testkit.Must(parser.ParseFile(token.NewFileSet(), file, nil, parser.ImportsOnly)).Imports {
		path, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/steadycast/steadycast")
		if inner, ok := strings.CutPrefix(path, "/internal/"); ok {
			path, _, _ = strings.Cut(inner, "/")
		}
		if ours {
			parts = append(parts, path)
		}
	}
	return parts
}

func TestImportsRunDownward(t *testing.T) {
	parts, allowed := readParts()
	err := fs.WalkDir(os.DirFS("."), ".", func(file string, _ fs.DirEntry, err error) error {
		if !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		part, _, _ := strings.Cut(file, "/")
		if !slices.Contains(parts, part) {
			t.Errorf("%s is in no part that README.md lists", file)
			return err
		}
		above := parts[:slices.Index(parts, part)]
		for _, other := range partsImported(file) {
			if !slices.Contains(allowed[part], other) || slices.Contains(above, other) {
				t.Errorf("%s imports %s, which %s may not", file, other, part)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
