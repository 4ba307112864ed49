package main

import (
	"bytes"
	"io"
	"os"
	"runtime"
	"testing"

	"github.com/andybalholm/brotli"

	"github.com/steadycast/steadycast/internal/testkit"
)

func TestTheCommittedModuleIsThatOfTheseSources(t *testing.T) {
	packed := testkit.Must(os.ReadFile("../../static/player/viewer.wasm.br"))
	committed := testkit.Must(io.ReadAll(brotli.NewReader(bytes.NewReader(packed))))
	if !bytes.HasSuffix(committed, appendSection(nil, "sources", testkit.Must(sources()))) {
		t.Fatal("browsers would run an older viewer than the one that was tested; run: go generate ./web")
	}
	// Another release of Go makes other bytes of the same sources.
	if bytes.Contains(committed, appendSection(nil, "go", runtime.Version())) && !bytes.Equal(committed, testkit.Must(build())) {
		t.Fatal("these sources do not build to the committed module; run: go generate ./web")
	}
}
