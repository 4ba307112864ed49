package link

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/steadycast/steadycast/internal/camera/transcode"
)

const (
	// A peer is asked for its state every askEvery, and has askWithin to answer.
	askEvery, askWithin = 500 * time.Millisecond, time.Second
	// One that has failed is given no work for leastBlame. If it fails again within probation after that, the time doubles.
	leastBlame, longestBlame, probation = 4 * time.Second, time.Minute, 10 * time.Second
)

var (
	errItself  = errors.New("it is this gateway")
	errZone    = errors.New("it is in another zone")
	errVersion = errors.New("it does not speak version 1 of the link")
)

// peer is one address of another gateway. It implements transcode.Transcoder.
type peer struct {
	peers   *Peers
	address string
	life    context.Context
	forget  context.CancelFunc
	askNow  chan struct{}

	// These are under the lock of its Peers.
	said, state State // the second is less what has been given to it since
	fault       error // of the last question
	blamedUntil time.Time
	blamedFor   time.Duration
}

func (p *peer) String() string { return p.address }

// Run implements transcode.Transcoder.
func (p *peer) Run(ctx context.Context, job *transcode.Job) error {
	err := runAt(ctx, p.peers.web, p.address, job)
	if ctx.Err() != nil { // its room has grown
		select {
		case p.askNow <- struct{}{}:
		default:
		}
		return nil
	}
	p.peers.mu.Lock()
	defer p.peers.mu.Unlock()
	p.state.Room = 0
	return err
}

func (p *peer) takesWork(now time.Time) bool {
	return p.state.ID != "" && p.fault == nil && !p.state.Leaving && !now.Before(p.blamedUntil)
}

// blame counts once for all the cameras that one failure has cost their helper.
func (p *peer) blame(now time.Time) {
	if now.Before(p.blamedUntil) {
		return
	}
	if now.Sub(p.blamedUntil) > probation {
		p.blamedFor = 0
	}
	p.blamedFor = min(max(2*p.blamedFor, leastBlame), longestBlame)
	p.blamedUntil = now.Add(p.blamedFor)
}

// hear takes an answer. A gateway that has been started anew is not blamed for the last.
func (p *peer) hear(state State, err error) {
	p.fault = err
	if err != nil {
		return
	}
	if state.ID != p.state.ID {
		p.blamedUntil = time.Time{}
	}
	p.said, p.state = state, state
}

// follow keeps its state, and logs each change between working and failing.
func (p *peer) follow() {
	log := p.peers.Log.With("peer", p.address)
	var said string
	for tick := time.Tick(askEvery); ; {
		state, err := p.ask()
		if p.life.Err() != nil {
			return
		}
		p.peers.mu.Lock()
		p.hear(state, err)
		p.peers.mu.Unlock()
		if kind := kindOf(err); kind != said {
			said = kind
			if err == nil {
				log.Info("another gateway can transcode for this one")
			} else if err != errItself {
				log.Warn("another gateway cannot transcode for this one", "because", err)
			}
		}
		select {
		case <-tick:
		case <-p.askNow:
		case <-p.life.Done():
			return
		}
	}
}

// kindOf is the same for all failures of the network, whose words change with each try.
func kindOf(err error) string {
	if errors.As(err, new(*url.Error)) {
		return "unreachable"
	}
	return fmt.Sprint(err)
}

func (p *peer) ask() (state State, err error) {
	ctx, stop := context.WithTimeout(p.life, askWithin)
	defer stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, (&url.URL{Scheme: "https", Host: p.address, Path: statePath}).String(), nil)
	if err != nil {
		return state, err
	}
	answer, err := p.peers.web.Do(request)
	if errors.Is(err, errOtherSecret) {
		return state, errOtherSecret
	} else if err != nil {
		return state, err
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(answer.Body, 4<<10)) // a part is no JSON
	switch {
	case answer.StatusCode != http.StatusOK || json.Unmarshal(text, &state) != nil:
		return state, errVersion
	case state.ID == p.peers.ID():
		return state, errItself
	case state.Zone != p.peers.Zone:
		return state, fmt.Errorf("%w: its --zone is %q, and this gateway's is %q", errZone, state.Zone, p.peers.Zone)
	}
	return state, nil
}
