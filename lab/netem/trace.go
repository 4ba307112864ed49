package netem

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// longestTrace bounds the table that a Trace keeps, which has a row a millisecond.
const longestTrace = 6 * time.Hour

// Trace is a recorded link in Mahimahi's format: the milliseconds at which one
// MTU may leave the queue. It loops, never changes, and may be shared.
type Trace struct {
	chances []uint32 // in order; the last is the period
	before  []uint32 // before[ms] counts the chances earlier than ms
}

// LoadTrace reads a trace from a file.
func LoadTrace(path string) (*Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	trace, err := ReadTrace(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trace, nil
}

// ReadTrace parses a trace: one whole number of milliseconds a line.
func ReadTrace(r io.Reader) (*Trace, error) {
	var chances []uint32
	lines := bufio.NewScanner(r)
	for n := 1; lines.Scan(); n++ {
		text := strings.TrimSpace(lines.Text())
		if text == "" {
			continue
		}
		ms, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("line %d: %q is not a time; write whole milliseconds, one a line", n, text)
		}
		chances = append(chances, uint32(ms))
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	return NewTrace(chances)
}

// NewTrace makes a trace from the milliseconds of its chances, which it keeps.
func NewTrace(chances []uint32) (*Trace, error) {
	for i := 1; i < len(chances); i++ {
		if chances[i] < chances[i-1] {
			return nil, fmt.Errorf("entry %d: %d ms comes after %d ms; put the times in order", i+1, chances[i], chances[i-1])
		}
	}
	if len(chances) == 0 || chances[len(chances)-1] == 0 {
		return nil, errors.New("a trace needs at least one time after 0 ms")
	}
	t := &Trace{chances: chances}
	if t.Period() > longestTrace {
		return nil, fmt.Errorf("the trace lasts %v; cut it to %v at most", t.Period(), longestTrace)
	}
	t.before = make([]uint32, chances[len(chances)-1]+1)
	n := uint32(0)
	for ms := range t.before {
		for chances[n] < uint32(ms) {
			n++
		}
		t.before[ms] = n
	}
	return t, nil
}

// Chances returns the milliseconds of one loop's chances. Do not change them.
func (t *Trace) Chances() []uint32 { return t.chances }

// Period returns the length of one loop.
func (t *Trace) Period() time.Duration {
	return time.Duration(t.chances[len(t.chances)-1]) * time.Millisecond
}

// Mean returns the rate over one loop.
func (t *Trace) Mean() units.Bitrate { return (MTU * units.Bytes(len(t.chances))).Over(t.Period()) }

// CountBefore returns how many chances come earlier than at, over all loops.
func (t *Trace) CountBefore(at time.Duration) int64 {
	if at <= 0 {
		return 0
	}
	ms, period := int64((at-1)/time.Millisecond), int64(len(t.before)-1)
	return ms/period*int64(len(t.chances)) + int64(t.before[ms%period+1])
}

// Chance returns the time of the nth chance, counted from zero over all loops.
func (t *Trace) Chance(n int64) time.Duration {
	count := int64(len(t.chances))
	return time.Duration(n/count)*t.Period() + time.Duration(t.chances[n%count])*time.Millisecond
}
