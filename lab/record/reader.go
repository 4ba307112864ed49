package record

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/lab/scenario"
)

// Reader reads the records of one run: one file, or one from each machine.
type Reader struct {
	// Scenario is the one that was run.
	Scenario *scenario.Scenario
	parts    []*part
}

// part is one file of a run.
type part struct {
	file   *os.File
	text   *bufio.Reader
	line   int
	latest time.Duration
	ended  bool
}

// Open reads the headers of a run's records, which may be plain or compressed.
func Open(paths ...string) (_ *Reader, err error) {
	r := &Reader{}
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	var first string
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		p := &part{file: file, text: bufio.NewReaderSize(file, 1<<16)}
		r.parts = append(r.parts, p)
		header, err := p.header()
		switch {
		case err != nil:
			return nil, p.blame(err)
		case r.Scenario == nil:
			first, r.Scenario = header, &scenario.Scenario{}
			if err := json.Unmarshal([]byte(header), r.Scenario); err != nil {
				return nil, p.blame(fmt.Errorf("scenario: %w", err))
			}
			if err := validate(r.Scenario); err != nil {
				return nil, p.blame(fmt.Errorf("scenario: %w", err))
			}
		case header != first:
			return nil, p.blame(fmt.Errorf("its scenario is not that of %s; every machine must run the same file with the same seed", paths[0]))
		}
	}
	return r, nil
}

// validate refuses a header that no scenario file resolves to.
func validate(s *scenario.Scenario) error {
	if s.Duration <= 0 || s.Relays <= 0 {
		return errors.New("it needs a duration and at least one relay")
	}
	stray := func(link int) bool { return link < 0 || link >= len(s.Links) }
	for _, c := range s.Cameras {
		if slices.ContainsFunc(slices.Concat(c.Paths()...), stray) || len(c.Layers) < 1 || len(c.Layers) > 3 || c.FPS < 0.01 || c.FPS > 1000 {
			return fmt.Errorf("camera %q has an impossible path, layers or frame rate", c.Name)
		}
		if slices.ContainsFunc(c.KeepEvery, func(n int) bool { return n < 1 || n > scenario.MaxStride }) {
			return fmt.Errorf("camera %q has an impossible keep_every", c.Name)
		}
	}
	unknown := func(w scenario.Watch) bool { return w.Camera < 0 || w.Camera >= len(s.Cameras) }
	for _, v := range s.Viewers {
		if slices.ContainsFunc(slices.Concat(v.Paths()...), stray) || slices.ContainsFunc(v.Watches, unknown) {
			return fmt.Errorf("viewer %q names a link or a camera that is not there", v.Name)
		}
		if v.Deadline < 0 || v.Deadline > scenario.LongestDeadline {
			return fmt.Errorf("viewer %q has an impossible deadline", v.Name)
		}
	}
	if len(s.Zones) == 0 {
		return nil
	}
	relays := 0
	for _, z := range s.Zones {
		if relays += z.Relays; z.Relays < 0 || z.Behind != nil && stray(*z.Behind) {
			return fmt.Errorf("zone %q has an impossible link or number of relays", z.Name)
		}
	}
	if relays != s.Relays {
		return fmt.Errorf("it has %d relays, but its zones have %d", s.Relays, relays)
	}
	return nil
}

// Close closes the files.
func (r *Reader) Close() {
	for _, p := range r.parts {
		p.file.Close()
	}
}

// Replay hands all events to a Sink in order of time, and calls progress for
// each second of the run. It holds only a few seconds of events at once.
func (r *Reader) Replay(ctx context.Context, to Sink, progress func(time.Duration)) error {
	var waiting []event
	for horizon := time.Second; ctx.Err() == nil; horizon += time.Second {
		ended := true
		for _, p := range r.parts {
			for !p.ended && p.latest < horizon+Skew {
				e, err := p.next(r.Scenario)
				if err != nil {
					return p.blame(err)
				}
				if !p.ended {
					waiting = append(waiting, e)
				}
			}
			ended = ended && p.ended
		}
		slices.SortStableFunc(waiting, func(a, b event) int { return cmp.Compare(a.at, b.at) })
		due := 0
		for ; due < len(waiting) && (ended || waiting[due].at < horizon); due++ {
			waiting[due].tell(to)
		}
		waiting = slices.Delete(waiting, 0, due)
		if ended {
			return nil
		}
		progress(horizon)
	}
	return ctx.Err()
}

func (p *part) header() (scenarioJSON string, err error) {
	if start, _ := p.text.Peek(2); string(start) == "\x1f\x8b" {
		zip, err := gzip.NewReader(p.text)
		if err != nil {
			return "", err
		}
		p.text = bufio.NewReaderSize(zip, 1<<16)
	}
	if line, err := p.read(); err != nil || line != magic {
		return "", fmt.Errorf("not a record, which starts with %q; make one with --record", magic)
	}
	line, err := p.read()
	scenarioJSON, ok := strings.CutPrefix(line, "scenario ")
	if err == nil && !ok {
		err = errors.New(`the second line must start with "scenario"`)
	}
	return scenarioJSON, err
}

func (p *part) next(s *scenario.Scenario) (event, error) {
	line, err := p.read()
	if p.ended = line == trailer; err != nil || p.ended {
		return event{}, err
	}
	e, err := parse(line, s)
	p.latest = max(p.latest, e.at)
	return e, err
}

func (p *part) read() (string, error) {
	p.line++
	line, err := p.text.ReadString('\n')
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("the record stops before its %q line, so the run was cut short and cannot be judged", trailer)
	}
	return strings.TrimSuffix(line, "\n"), err
}

func (p *part) blame(err error) error { return fmt.Errorf("%s:%d: %w", p.file.Name(), p.line, err) }
