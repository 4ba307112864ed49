package main

import (
	"bytes"
	"debug/gosym"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// parts returns the first, and the rest.
func parts(t *testing.T) [2][]byte {
	first, rest, err := buildParts()
	if err != nil {
		t.Fatal(err)
	}
	return [2][]byte{first, rest}
}

func asSent(part int) []byte {
	return testkit.Must(os.ReadFile("../../static/player/" + [...]string{"viewer", "rest-of-viewer"}[part] + ".wasm.br"))
}

func TestTheCommittedModuleIsThatOfTheseSources(t *testing.T) {
	for i, part := range parts(t) {
		committed := testkit.Must(io.ReadAll(brotli.NewReader(bytes.NewReader(asSent(i)))))
		if !bytes.HasSuffix(committed, appendSection(nil, "sources", testkit.Must(sources()))) {
			t.Fatal("browsers would run an older viewer than the one that was tested; run: go generate ./web")
		}
		// Another release of Go makes other bytes of the same sources.
		if bytes.Contains(committed, appendSection(nil, "go", runtime.Version())) && !bytes.Equal(committed, part) {
			t.Fatal("these sources do not build to the committed module; run: go generate ./web")
		}
	}
}

// A first visit at 1 Mbps waits a second for each 120 kB. One import of fmt adds 100.
func TestTheModuleStaysSmall(t *testing.T) {
	const limit, firstLimit = 550_000, 400_000
	if first, rest := len(asSent(0)), len(asSent(1)); first+rest > limit || first > firstLimit {
		t.Errorf("the module is %d and then %d bytes; want at most %d first, and %d in all. journal/decisions/clients/module-size.md has what takes room", first, rest, firstLimit, limit)
	}
	imported := strings.Fields(testkit.Must(goTool("list", "-deps", module)))
	for _, heavy := range []string{"fmt", "os", "encoding/json", "net/netip"} {
		if slices.Contains(imported, heavy) {
			t.Errorf("the module imports %s; ask which package does with: GOOS=wasip1 GOARCH=wasm go list -deps -f '{{.ImportPath}}: {{.Imports}}' ./web/module", heavy)
		}
	}
}

func TestAPanicStillNamesEveryFunctionAndOurOwnLines(t *testing.T) {
	both := parts(t)
	wasm := testkit.Must(load(sectionOf(cutSections(both[0]), dataSection)))
	_, withheld := cutVector(sectionOf(cutSections(both[1]), customSection))
	for i, b := range withheld {
		wasm[i] |= b
	}
	symbols := testkit.Must(gosym.NewTable(nil, gosym.NewLineTable(wasm[bytes.Index(wasm, []byte(tableMagic)):], 0)))
	for function, want := range map[string]string{"main.start": "exports.go", "github.com/steadycast/steadycast/internal/clients/player.New": "player.go"} {
		if file, line, _ := symbols.PCToLine(symbols.LookupFunc(function).Entry); !strings.HasSuffix(file, want) || line <= 0 {
			t.Errorf("%s is said to be at %s:%d", function, file, line)
		}
	}
	if symbols.LookupFunc("runtime.gopanic") == nil {
		t.Error("the runtime's functions have lost their names")
	}
}

func TestJoinedSegmentsFillMemoryAlike(t *testing.T) {
	const before, after = "\x00asm\x01\x00\x00\x00" + "\x05\x01\x00", "\x00\x02\x01x"
	apart := before + "\x0b\x0e\x02" + "\x00\x41\x01\x0b\x02ab" + "\x00\x41\x05\x0b\x01c" + after
	want := before + "\x0b\x0c\x01" + "\x00\x41\x00\x0b\x06\x00ab\x00\x00c" + after
	if got := string(testkit.Must(joinSegments([]byte(apart), func([]byte) error { return nil }))); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTheFirstPartHasTheDigestOfTheRestAndNoPowersOfTen(t *testing.T) {
	both := parts(t)
	if !bytes.Contains(both[0], appendSection(nil, "rest", integrity(both[1]))) {
		t.Error("a page could not check the rest, if another relay sent it")
	}
	if bytes.Contains(both[0], mostPower) || !bytes.Contains(both[1], mostPower) {
		t.Error("the powers of ten are not in the rest alone; see withholdPowers")
	}
}
