// Command same shows that two builds of steadycast give every scenario the same report,
// so that a change between them has moved no packet. make same builds both and runs it.
package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

func main() {
	log.SetFlags(0)
	largest := flag.Float64("largest", 0, "leave out scenarios of more than so many viewer-seconds; 0 leaves out none")
	flag.Parse()
	if flag.NArg() < 3 {
		log.Fatal("name the old program, the new one and the scenarios, or run: make same")
	}
	before, err1 := open(flag.Arg(0))
	after, err2 := open(flag.Arg(1))
	if err := errors.Join(err1, err2); err != nil {
		log.Fatal(err)
	}
	var files []string
	for _, file := range flag.Args()[2:] {
		switch s, err := scenario.Load(file, scenario.Options{}); {
		case err != nil:
			log.Fatal(err)
		case *largest == 0 || float64(len(s.Viewers))*s.Duration.Seconds() <= *largest:
			files = append(files, file)
		}
	}
	differences, err := sweep.Each(files, runtime.GOMAXPROCS(0), func(file string) (string, error) {
		was, err1 := before.report(file)
		is, err2 := after.report(file)
		return difference("report", was, is), errors.Join(err1, err2)
	})
	if err != nil {
		log.Fatal(err)
	}
	differ := 0
	for i, d := range differences {
		if d != "" {
			differ++
			fmt.Printf("%s: %s\n", files[i], d)
		}
	}
	fmt.Printf("%d the same, %d different, %d left out for their size\n", len(files)-differ, differ, flag.NArg()-2-len(files))
	if differ > 0 || len(files) == 0 {
		os.Exit(1)
	}
}

// build is a steadycast program. Its reports are kept in the user's cache, by its digest.
type build struct {
	program, cache string
	digest         [sha256.Size]byte
}

func open(program string) (build, error) {
	code, err1 := os.ReadFile(program)
	cache, err2 := os.UserCacheDir()
	if err := errors.Join(err1, err2); err != nil {
		return build{}, err
	}
	b := build{program, filepath.Join(cache, "steadycast-same"), sha256.Sum256(code)}
	return b, os.MkdirAll(b.cache, 0o755)
}

func (b build) report(file string) (report any, err error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%x %q %q %s", b.digest, []string{os.Getenv("STEADYCAST_SALT"), os.Getenv("STEADYCAST_BUSY")}, file, text))
	kept := filepath.Join(b.cache, fmt.Sprintf("%x.json", key))
	if _, err := os.Stat(kept); err != nil {
		if err := b.simulate(file, kept); err != nil {
			return nil, err
		}
	}
	if text, err = os.ReadFile(kept); err == nil {
		err = json.Unmarshal(text, &report)
	}
	return report, err
}

func (b build) simulate(file, report string) error {
	out, err := os.MkdirTemp(b.cache, "run")
	if err != nil {
		return err
	}
	defer os.RemoveAll(out)
	// A broken promise is a failure too, but one that leaves a report.
	output, failure := exec.Command(b.program, "sim", file, "--workers", "1", "--out", out).CombinedOutput()
	if err := os.Rename(filepath.Join(out, "report.json"), report); err != nil {
		return fmt.Errorf("%s sim %s: %w\n%s", b.program, file, errors.Join(failure, err), output)
	}
	return nil
}
