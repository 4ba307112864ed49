package server_test

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAKeyFileThatIsReplacedBehindItsMountIsLoud(t *testing.T) {
	f := newFirm(t)
	path, pinned := f.keys, testkit.Must(os.Open(f.keys))
	defer pinned.Close()
	f.keys = fmt.Sprint("/proc/self/fd/", pinned.Fd()) // which keeps to the old file, as a mount does
	r := f.lone()
	r.awaitMetrics(t, "broken_files 0")
	f.write(path + ".new")
	testkit.Must(0, os.Rename(path+".new", path))
	r.awaitMetrics(t, "broken_files 1")
}

func TestComposeMountsNoKeyFileAlone(t *testing.T) {
	if mount := regexp.MustCompile(`\S+\.pub:\S+`).Find(testkit.Must(os.ReadFile("../../deploy/compose.yaml"))); mount != nil {
		t.Errorf("%s would hide a revocation", mount)
	}
}
