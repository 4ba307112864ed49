package survey

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

// Progress is how far a survey has come.
type Progress struct {
	Done, Runs int
	Share      float64 // of the work, in which a crowd counts for more than a link
}

// meter adds up the runs that workers finish.
type meter struct {
	report func(Progress)

	mu         sync.Mutex
	now        Progress
	done, work int
}

func (m *meter) expect(work int) { m.now.Runs, m.work = m.now.Runs+1, m.work+work }

func (m *meter) finish(work int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.done += work
	m.now.Done, m.now.Share = m.now.Done+1, float64(m.done)/float64(m.work)
	if m.report != nil {
		m.report(m.now)
	}
}

// Bar shows progress. On a terminal it redraws one line, and wipes it at the
// end. In a log it writes a plain line now and then.
type Bar struct {
	Out      io.Writer
	Terminal bool

	drawn time.Duration
}

// Show tells the bar where the survey is, so long after it began.
func (b *Bar) Show(p Progress, elapsed time.Duration) {
	const width, wipe = 30, "\r\x1b[K"
	const telling = 0.1 // until then most of the work done is in runs that have not finished
	every := 30 * time.Second
	if b.Terminal {
		every = 100 * time.Millisecond
	}
	switch {
	case p.Done == p.Runs && b.Terminal:
		fmt.Fprint(b.Out, wipe)
		return
	case p.Done == p.Runs || elapsed-b.drawn < every:
		return
	}
	b.drawn = elapsed
	line := fmt.Sprintf("%2d%%, %d of %d runs", int(100*p.Share), p.Done, p.Runs)
	if p.Share >= telling {
		line += fmt.Sprintf("; about %v to go", time.Duration(float64(elapsed)*(1-p.Share)/p.Share).Round(time.Second))
	}
	if full := int(width * p.Share); b.Terminal {
		fmt.Fprint(b.Out, wipe, strings.Repeat("█", full), strings.Repeat("░", width-full), " ", line)
	} else {
		fmt.Fprintln(b.Out, line)
	}
}
