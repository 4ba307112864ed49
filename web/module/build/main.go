// Command build compiles the page's module, in two parts, and writes them with Brotli to the files named.
// Those are committed, so that "go install" needs no step before it.
package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/andybalholm/brotli"
)

const module = "github.com/steadycast/steadycast/web/module"

func main() {
	log.SetFlags(0)
	if len(os.Args) != 3 {
		log.Fatal("name the two files to write, or run: go generate ./web")
	}
	first, rest, err := buildParts()
	if err == nil {
		err = errors.Join(os.WriteFile(os.Args[1], compress(first), 0o644), os.WriteFile(os.Args[2], compress(rest), 0o644))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// buildParts returns what a first picture needs, and the rest. One release of Go makes the same bytes of the same sources on any machine.
func buildParts() (first, rest []byte, err error) {
	wasm, functions, err := build()
	if err != nil {
		return nil, nil, err
	}
	needs, err := sortByNeed(wasm, functions)
	if err != nil {
		return nil, nil, err
	}
	first, rest, err = split(wasm, needs, func(memory []byte) error {
		withholdPowers(memory, functions, needs)
		return withholdRecords(memory, needs)
	})
	if err != nil {
		return nil, nil, err
	}
	if _, err := rehearse(first); err != nil {
		return nil, nil, fmt.Errorf("the first part does not run by itself: %w", err)
	}
	digest, err := sources()
	sign := func(part []byte) []byte {
		return appendSection(appendSection(part, "go", runtime.Version()), "sources", digest)
	}
	rest = sign(rest)
	return sign(appendSection(first, "rest", integrity(rest))), rest, err
}

// integrity returns a file's digest as fetch takes it. With that of the rest, a page can take it from any relay.
func integrity(file []byte) string {
	digest := sha256.Sum256(file)
	return "sha256-" + base64.StdEncoding.EncodeToString(digest[:])
}

// build returns the whole module, and its functions.
func build() (wasm []byte, functions []function, err error) {
	dir, err := os.MkdirTemp("", "module")
	if err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "viewer.wasm")
	// Without inlining the runtime is 38 kB smaller, and a viewer that is playing hardly calls it. The choice of relays is 3 kB smaller, JSON 4, and the messages 2.
	const failover = "-gcflags=github.com/steadycast/steadycast/internal/clients/failover=-l"
	const json = "-gcflags=github.com/steadycast/steadycast/internal/base/tinyjson=-l"
	const control = "-gcflags=github.com/steadycast/steadycast/internal/protocol/control=-l"
	const wall = "-gcflags=github.com/steadycast/steadycast/internal/clients/wall=-l"
	if _, err := goTool("build", "-buildmode=c-shared", "-gcflags=runtime=-l", failover, json, control, wall, "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid=", "-o", file, module); err != nil {
		return nil, nil, err
	}
	wasm, err = os.ReadFile(file)
	if err != nil {
		return nil, nil, err
	}
	if wasm, err = makeCallsAlike(wasm); err != nil {
		return nil, nil, err
	}
	wasm, err = joinSegments(wasm, func(memory []byte) (err error) {
		functions, err = listFunctions(memory)
		return errors.Join(err, dropLines(memory))
	})
	return wasm, functions, err
}

// sources returns a digest of all that goes into the module, but for Go itself.
func sources() (string, error) {
	const files = `{{if not .Standard}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	list, err := goTool("list", "-deps", "-f", files, module)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	for name := range strings.Lines(list) {
		text, err := os.ReadFile(strings.TrimSpace(name))
		if err != nil {
			return "", err
		}
		hash.Write(text)
	}
	return fmt.Sprintf("%x", hash.Sum(nil)), nil
}

// appendSection appends a custom section, which browsers skip. Name and text must come to under 127 bytes.
func appendSection(wasm []byte, name, text string) []byte {
	return append(append(wasm, 0, byte(1+len(name)+len(text)), byte(len(name))), name+text...)
}

func goTool(args ...string) (string, error) {
	var problems bytes.Buffer
	command := exec.Command("go", args...)
	command.Env, command.Stderr = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "GOFLAGS=", "GOWASM=", "GOEXPERIMENT="), &problems
	out, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &problems)
	}
	return string(out), nil
}

func compress(wasm []byte) []byte {
	var b bytes.Buffer
	w := brotli.NewWriterOptions(&b, brotli.WriterOptions{Quality: brotli.BestCompression, LGWin: 22})
	w.Write(wasm) // a Buffer takes all
	w.Close()
	return b.Bytes()
}
