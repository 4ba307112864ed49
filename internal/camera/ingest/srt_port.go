package ingest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Port is where one source pushes SRT or UDP. It stays open between calls, so that a flight can begin while the last one's end is still being read.
type Port struct {
	life  context.Context
	calls chan *srtCall           // that has been let in
	left  atomic.Pointer[udpPort] // by a stream whose sender was succeeded
	bare  atomic.Pointer[track]   // the last bare stream

	mu      sync.Mutex
	events  *srtEvents      // nil until it is open
	open    context.Context // ends as its listener does
	present *Stream
	waiting bool // a call has been let in, and has no stream yet
}

// NewPort returns one that is opened by its first stream, and closed when ctx ends.
func NewPort(ctx context.Context) *Port { return &Port{life: ctx, calls: make(chan *srtCall, 1)} }

// await gives a stream the next caller.
func (p *Port) await(s *Stream, config srt.Config) (read func() error, err error) {
	open, err := p.listen(s.config, config)
	if err != nil {
		return nil, err
	}
	select {
	case call := <-p.calls:
		p.mu.Lock()
		defer p.mu.Unlock()
		p.present, p.waiting = s, false
		return call.readInto(s), nil
	case <-open.Done():
		return nil, context.Cause(open)
	case <-s.life.Done():
		return nil, context.Cause(s.life)
	}
}

func (p *Port) listen(c Config, config srt.Config) (context.Context, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.events != nil && p.open.Err() == nil {
		return p.open, nil
	}
	events := newSRTEvents(c.Access)
	listener, err := listenSRT(tap.Address(c.URL), config, events)
	if err != nil {
		return nil, err
	}
	open, end := context.WithCancelCause(p.life)
	context.AfterFunc(open, listener.Close)
	go func() {
		call, err := listener.Accept2() // which also repeats our answer, if the camera missed it
		for ; err == nil; call, err = listener.Accept2() {
			if why, code := judgeSRT(call, config); why != "" {
				c.Refuse(call.RemoteAddr(), why)
				call.Reject(code)
			} else {
				p.admit(call)
			}
		}
		end(err)
	}()
	p.events, p.open = events, open
	return open, nil
}

// admit lets a caller in, unless another is sending.
func (p *Port) admit(call srt.ConnRequest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.present
	connected := last != nil && last.life.Err() == nil && !last.draining.Load()
	if p.waiting || connected && !last.silent() || last != nil && last.finishing.Load() {
		call.Reject(srt.REJ_BACKLOG)
		return
	}
	conn, err := call.Accept()
	if err != nil {
		return
	}
	adopted, err := p.events.adopt(conn)
	if err != nil {
		return
	}
	if connected { // SRT's sender keeps no queue, but it may be we who were held up
		go func() {
			last.hangUp()
			last.Close(errors.New("it fell silent, and another sender has called"))
		}()
	}
	p.waiting = true
	p.calls <- adopted
}
