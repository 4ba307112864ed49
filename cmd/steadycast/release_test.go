package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAReleaseHasTheFilesOfDeployAndNoSecretThatLiesBesideThem(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.CopyFS(filepath.Join(dir, "deploy"), os.DirFS("../../deploy")); err != nil {
		t.Fatal(err)
	}
	write("Makefile", string(testkit.Must(os.ReadFile("../../Makefile"))))
	if err := os.CopyFS(filepath.Join(dir, "docs"), os.DirFS("../../docs")); err != nil {
		t.Fatal(err)
	}
	write("LICENSE", "")
	write("README.md", "")
	write("CHANGELOG.md", "")
	write("deploy/steadycast.key", "a signing key")
	write("deploy/.env", "the cluster's secret")
	write("deploy/chart/steadycast.key", "a signing key")
	write("go", "#!/bin/sh\n[ $1 != build ] || touch dist/steadycast dist/steadycast.exe\n")
	write("shasum", "#!/bin/sh\n")

	pack := exec.Command("sh", "-c", `PATH=$PWD:$PATH MAKEFLAGS= make release >/dev/null && tar -tzf dist/steadycast-linux-amd64.tar.gz`)
	pack.Dir = dir
	listing, err := pack.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, listing)
	}
	packed := strings.Fields(string(listing))
	for _, pattern := range []string{"*.md", "docs/*.*", "docs/*/*"} {
		for _, guide := range testkit.Must(fs.Glob(os.DirFS(dir), pattern)) {
			if got := slices.Contains(packed, guide); got == (filepath.Ext(guide) == ".go") {
				t.Errorf("%s is in the release: %v", guide, got)
			}
		}
	}
	testkit.Must(0, fs.WalkDir(os.DirFS(dir), "deploy", func(file string, entry fs.DirEntry, err error) error {
		wanted := slices.Contains([]string{"", ".dockerignore", ".yaml", ".json", ".service", ".tpl", ".txt"}, filepath.Ext(file))
		if got := slices.Contains(packed, file); !entry.IsDir() && got != wanted {
			t.Errorf("%s is in the release: %v", file, got)
		}
		return err
	}))
}
