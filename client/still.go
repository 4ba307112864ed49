package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"image/jpeg"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/publisher"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/send/scavenge"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// StillRequest asks for one frame, at the source's own resolution.
type StillRequest struct {
	// Captured is that of a frame written in the last minute. If it is zero, the newest is wanted.
	Captured time.Time
	// Size is how many bytes would reach the viewer in a few seconds. Zero asks for the best quality.
	Size int
}

// Still answers a StillRequest.
type Still struct {
	Captured time.Time
	JPEG     []byte // of 16 MB at most
	// OfLayer says that it was made of a published layer, for want of the source's own frame.
	OfLayer   bool
	Telemetry Telemetry // of that frame
	// FilmedBy is when the frame had reached this program. Without it, the time of this answer is given.
	FilmedBy time.Time
}

// ErrFrameGone is for a PublishConfig's Still to return, if it does not have the frame.
var ErrFrameGone = errors.New("that frame is not kept")

const (
	// stillTime is how long a still should take to send, which leaves some of ten seconds for making it.
	stillTime = 5 * time.Second
	// An ask that has not been repeated for askLapses has been given up.
	askLapses = 2 * time.Second
	// mostWritten is a minute's frames at 120 a second, and mostAsks bounds those that are remembered.
	mostWritten, mostAsks = 7200, 64
	// usualBody is just under what nginx passes by default.
	usualBody = 1_000_000
)

// stills is a publisher's machine, and its answers to the relay's asks. But for the last three fields, all is the loop's own.
type stills struct {
	*publisher.Publisher
	shell  *Publisher
	camera string
	basis  media.Basis
	make   func(context.Context, StillRequest) (Still, error)

	written []written
	asks    map[string]*ask // by ticket
	made    []madeStill     // the last ones, for transfers that are resumed, or were reserved
	pacer   scavenge.Pacer

	making, sending sync.Mutex
	largestBody     atomic.Int64 // that is worth trying, once a proxy has refused one
}

type written struct {
	timestamp media.Timestamp
	captured  time.Time // zero if two pictures had the timestamp, on different layers
}

type ask struct {
	still.Ask
	session session.ID
	heard   units.Instant
	reason  still.Reason
	sending bool
}

type madeStill struct {
	still.Description
	data []byte
}

// note remembers which picture a timestamp names.
func (s *stills) note(timestamp media.Timestamp, captured time.Time) {
	if s.make == nil {
		return
	}
	const apart = 32 // frames, by which one layer's encoder may be behind another's
	for i := max(0, len(s.written)-apart); i < len(s.written); i++ {
		if w := &s.written[i]; w.timestamp == timestamp {
			if !w.captured.Equal(captured) {
				w.captured = time.Time{}
			}
			return
		}
	}
	s.written = append(s.written[max(0, len(s.written)+1-mostWritten):], written{timestamp, captured})
}

// Receive implements session.Machine.
func (s *stills) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	var heard still.Ask
	if kind, body, _ := control.Parse(datagram); kind != control.KindStill || json.Unmarshal(body, &heard) != nil {
		s.Publisher.Receive(now, arrived, id, datagram)
		return
	}
	s.shell.endpoint.Send(id, control.AppendJSON(nil, control.KindStill, still.Refusal{Ticket: heard.Ticket, Reason: s.hear(now, id, heard)}), nil)
}

func (s *stills) hear(now units.Instant, id session.ID, heard still.Ask) still.Reason {
	if s.make == nil {
		return still.Declined
	}
	if a := s.asks[heard.Ticket]; a != nil {
		a.heard = now
		return a.reason
	}
	inHand := 0
	for ticket, a := range s.asks {
		if a.reason == still.Making {
			inHand++
		} else if now.Sub(a.heard) > askLapses {
			delete(s.asks, ticket)
		}
	}
	if inHand >= still.AtOnce || len(s.asks) >= mostAsks {
		return still.Busy
	}
	a := &ask{Ask: heard, session: id, heard: now, reason: still.Making}
	s.asks[heard.Ticket] = a
	s.shell.asking.Go(func() {
		reason := s.answer(a)
		s.shell.do(func(units.Instant) { a.reason = reason })
	})
	return still.Making
}

// answer makes a still and sends it. It returns what to say if the relay still asks.
func (s *stills) answer(a *ask) still.Reason {
	ctx, cancel := context.WithTimeout(s.shell.life, still.Longest)
	defer cancel()
	go s.whileWanted(ctx, cancel, a)
	made, err := s.find(ctx, a)
	switch {
	case ctx.Err() != nil:
	case errors.Is(err, ErrFrameGone):
		return still.Gone
	case err != nil:
		return still.Failed
	case s.uploadWhatPasses(ctx, a, made) == http.StatusRequestEntityTooLarge:
		return still.TooLarge
	}
	return still.Busy // on which it asks afresh
}

// whileWanted cancels an ask that its relay has given up, or whose session the video has left.
func (s *stills) whileWanted(ctx context.Context, cancel func(), a *ask) {
	defer cancel()
	for wanted := true; wanted && ctx.Err() == nil; {
		time.Sleep(100 * time.Millisecond)
		s.shell.do(func(now units.Instant) {
			_, _, wanted = s.Spare(now, a.session)
			wanted = wanted && (a.sending || now.Sub(a.heard) < askLapses)
		})
	}
}

// find returns the still that an ask resumes, or makes one. They are made one at a time.
func (s *stills) find(ctx context.Context, a *ask) (made madeStill, err error) {
	var request StillRequest
	if err := s.shell.do(func(now units.Instant) {
		if i := slices.IndexFunc(s.made, func(m madeStill) bool { return m.SHA256 == a.SHA256 && m.Frame == a.Frame }); i >= 0 {
			made = s.made[i]
		}
		for _, w := range s.written {
			if (still.Frame{Run: s.Run(), Timestamp: w.timestamp}) == a.Frame {
				request.Captured = w.captured
			}
		}
		_, room, _ := s.Spare(now, a.session)
		if rate := room.Likely(); a.Rate > 0 && a.Rate < rate {
			request.Size = max(1, int(a.Rate.In(stillTime)))
		} else {
			request.Size = int(rate.In(stillTime))
		}
	}); err != nil || made.data != nil {
		return made, err
	}
	if a.Run != 0 && request.Captured.IsZero() {
		return made, ErrFrameGone
	}
	if a.Best {
		request.Size = 0
	}
	s.making.Lock()
	defer s.making.Unlock()
	if ctx.Err() != nil {
		return made, ctx.Err()
	}
	picture, err := s.make(ctx, request)
	if err != nil {
		return made, err
	}
	frame := a.Frame
	if a.Run == 0 {
		frame = still.Frame{Run: s.Run(), Timestamp: media.Timestamp(s.shell.Timestamp(picture.Captured))}
	} else if !picture.Captured.Equal(request.Captured) {
		return made, errors.New("it is of another frame")
	}
	if made, err = s.describe(frame, picture); err != nil {
		return made, err
	}
	return made, s.shell.do(func(units.Instant) { s.made = lastMade(append(s.made, made)) })
}

// lastMade drops the oldest stills that are over the limits.
func lastMade(made []madeStill) []madeStill {
	const fewest, most, mostBytes = 2 * still.AtOnce, 64, 32 << 20
	size := 0
	for i, m := range slices.Backward(made) {
		size += len(m.data)
		if n := len(made) - i; n > most || n > fewest && size > mostBytes {
			return slices.Delete(made, 0, i+1)
		}
	}
	return made
}

func (s *stills) describe(frame still.Frame, picture Still) (madeStill, error) {
	shape, err := jpeg.DecodeConfig(bytes.NewReader(picture.JPEG))
	d := still.Description{
		Frame: frame, Time: picture.Captured, Basis: s.basis, Source: still.Original, Type: still.JPEG, Telemetry: still.TelemetryOf(picture.Telemetry),
		FilmedBy: cmp.Or(picture.FilmedBy, time.Now()), Width: shape.Width, Height: shape.Height, Size: len(picture.JPEG), SHA256: fmt.Sprintf("%x", sha256.Sum256(picture.JPEG)),
	}
	if picture.OfLayer {
		d.Source = still.Layer
	}
	if err == nil {
		_, err = still.Parse(d.String())
	}
	return madeStill{d, picture.JPEG}, err
}

// uploadWhatPasses sends as much of a still as a proxy lets by in one body, and returns the status of the last answer, or zero.
func (s *stills) uploadWhatPasses(ctx context.Context, a *ask, made madeStill) int {
	for rest := made.data[a.Start(made.Description):]; ; {
		if most := int(s.largestBody.Load()); a.Parts && most != 0 {
			rest = rest[:min(len(rest), most)]
		}
		status := s.upload(ctx, a, made.Description, rest)
		if status != http.StatusRequestEntityTooLarge || !a.Parts || len(rest) <= still.LeastPart {
			return status
		}
		s.largestBody.Store(int64(max(min(len(rest)/2, usualBody), still.LeastPart)))
	}
}

// upload sends a still's bytes in what the video leaves of the uplink, and returns the status of the answer, or zero.
func (s *stills) upload(ctx context.Context, a *ask, made still.Description, rest []byte) int {
	var relay session.Address
	if s.shell.do(func(now units.Instant) { relay, _, a.sending = s.Spare(now, a.session) }) != nil || relay == "" {
		return 0
	}
	body := whip.Paced(bytes.NewReader(rest), func(ready int) (int, error) { return s.awaitRoom(ctx, a, ready) })
	token := s.shell.dialer.token()
	target := string(relay) + still.Path + s.camera + "?ticket=" + url.QueryEscape(a.Ticket)
	response, err := s.shell.dialer.Transfer(ctx, http.MethodPut, target, token, http.Header{still.Header: {made.String()}}, body, len(rest))
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func (s *stills) awaitRoom(ctx context.Context, a *ask, ready int) (int, error) {
	s.sending.Lock()
	defer s.sending.Unlock()
	for ctx.Err() == nil {
		var n units.Bytes
		var wait time.Duration
		if err := s.shell.do(func(now units.Instant) {
			_, room, _ := s.Spare(now, a.session)
			n, wait = s.pacer.Take(now, room, units.Bytes(ready))
		}); err != nil {
			return 0, err
		}
		if n > 0 {
			return int(n), nil
		}
		time.Sleep(wait)
	}
	return 0, ctx.Err()
}
