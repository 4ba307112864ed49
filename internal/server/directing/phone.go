package directing

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

const (
	// A phone is told the time so often, and answers with its Report. One that is silent for silenceLimit is hung up on.
	beatEvery, silenceLimit = time.Second, 5 * time.Second
	// standbyWait is how long a phone's second connection waits for the first to bring a direction, so that a picture crosses its link once.
	standbyWait = 500 * time.Millisecond
	// ShowPatience is how long a phone has to say that it has shown a direction.
	ShowPatience = 2500 * time.Millisecond

	mostReportBytes         = 4 << 10
	reportRate, reportBurst = 20, 40
	mostQueued              = 8 // directions for one connection
)

// Report is what a phone says of itself, whenever that changes.
type Report struct {
	Visible bool     `json:"visible"`           // its page is on the screen
	Standby bool     `json:"standby,omitempty"` // it has another connection, which it prefers
	Held    []string `json:"held,omitempty"`    // the IDs of the last directions that it was given
	Shown   []string `json:"shown,omitempty"`   // those of them that have been on the screen
}

// Pilot is a phone as experts are told of it.
type Pilot struct {
	Name string `json:"name"`
	Report
}

// notice is what a phone is sent.
type notice struct {
	Now       time.Time  `json:"now"`
	Direction *Direction `json:"direction,omitempty"`
	Error     string     `json:"error,omitempty"` // why the connection ends
}

// Seat says who has a connection.
type Seat struct {
	Name, Holder string
	Cameras      []string     // whose directions it gets
	Lapsed       func() error // returns why it may get no more
}

// Phone is one connection.
type Phone struct {
	seat  Seat
	queue chan *Direction
	ended chan struct{}

	mu      sync.Mutex
	report  Report
	changed chan struct{} // closed at the next report
}

func (p *Phone) current() (Report, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.report, p.changed
}

// Serve runs a connection until it ends.
func (p *Phone) Serve(ctx context.Context, socket *websocket.Conn) {
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return p.listen(ctx, socket) })
	both.Go(func() error { return p.speak(ctx, socket) })
	both.Wait() // whatever the reason, the phone dials again
}

func (p *Phone) listen(ctx context.Context, socket *websocket.Conn) error {
	socket.SetReadLimit(mostReportBytes)
	for pace := rate.NewLimiter(reportRate, reportBurst); pace.Wait(ctx) == nil; {
		patient, cancel := context.WithTimeout(ctx, silenceLimit)
		_, text, err := socket.Read(patient)
		cancel()
		var report Report
		if err := errors.Join(err, json.Unmarshal(text, &report)); err != nil {
			return err
		}
		p.mu.Lock()
		close(p.changed)
		p.report, p.changed = report, make(chan struct{})
		p.mu.Unlock()
	}
	return ctx.Err()
}

func (p *Phone) speak(ctx context.Context, socket *websocket.Conn) error {
	beat := time.Tick(beatEvery)
	var written [mostQueued]string // an expert who is kept waiting sends by other relays too
	for next := (*Direction)(nil); ; {
		n, lapse := notice{Now: time.Now().UTC(), Direction: next}, p.seat.Lapsed()
		if lapse != nil {
			n.Direction, n.Error = nil, lapse.Error()
		}
		patient, cancel := context.WithTimeout(ctx, silenceLimit)
		err := errors.Join(wsjson.Write(patient, socket, n), lapse)
		if cancel(); err != nil {
			return err
		}
		select {
		case next = <-p.queue:
			if slices.Contains(written[:], next.ID) {
				next = nil
			} else {
				copy(written[1:], written[:])
				written[0] = next.ID
			}
		case <-beat:
			next = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// deliver returns once the phone has shown a direction, or has it and cannot show it, or ctx ends.
func (p *Phone) deliver(ctx context.Context, d *Direction) Receipt {
	receipt := Receipt{ID: d.ID, State: Unconfirmed}
	var queue chan<- *Direction // nil unless it is this connection's turn to send
	sent, turn := false, time.After(standbyWait)
	for {
		report, changed := p.current()
		switch held := slices.Contains(report.Held, d.ID); {
		case slices.Contains(report.Shown, d.ID):
			return Receipt{d.ID, Shown, p.seat.Name}
		case held && !report.Visible:
			return Receipt{d.ID, Received, p.seat.Name}
		case held:
			receipt, queue = Receipt{d.ID, Received, p.seat.Name}, nil
		case !sent && (!report.Standby || turn == nil):
			queue = p.queue
		}
		select {
		case queue <- d:
			sent, queue = true, nil
		case <-turn:
			turn = nil
		case <-changed:
		case <-p.ended:
			return receipt
		case <-ctx.Done():
			return receipt
		}
	}
}
