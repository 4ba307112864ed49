package link

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// answersWithin is how long a helper has to take a job, and may then be silent until its first picture. After that the crew judges it.
	answersWithin = 400 * time.Millisecond
	// Of the units that a helper has yet to give a picture of, so many are remembered.
	mostSent, mostSentBytes = 1500, 32 << 20
	// A unit's number is known for so many more, since its frames follow its picture.
	framesWithin = 256
)

// remote is one job at a helper, as the pilot's gateway sees it.
type remote struct {
	job     *transcode.Job
	conn    *websocket.Conn
	began   time.Time
	filters []string
	sent    sentUnits
}

// runAt has a helper do a job, until ctx ends or that fails.
func runAt(ctx context.Context, web *http.Client, address string, job *transcode.Job) error {
	if _, err := job.Units.Await(ctx, 0); err != nil { // the helper would not wait for a keyframe
		return err
	}
	dialling, stop := context.WithTimeout(ctx, answersWithin)
	defer stop()
	conn, answer, err := websocket.Dial(dialling, "wss://"+address+jobPath, &websocket.DialOptions{HTTPClient: web})
	if answer != nil && answer.StatusCode == http.StatusServiceUnavailable {
		return transcode.ErrNoRoom
	} else if err != nil {
		return err
	}
	defer conn.CloseNow()
	conn.SetReadLimit(largestMessage)
	r := &remote{job: job, conn: conn, began: time.Now(), filters: decode.Filters(job.Ladder.Top())}
	var feeding sync.WaitGroup
	defer feeding.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	feeding.Go(func() { r.feed(ctx) }) // if it cannot write, the reader finds why
	err = r.listen(ctx)
	if websocket.CloseStatus(err) == closeNoRoom {
		return transcode.ErrNoRoom
	}
	return err
}

// feed sends the units from the last keyframe.
func (r *remote) feed(ctx context.Context) {
	j := r.job
	u, err := j.Units.Await(ctx, 0)
	if err != nil {
		return
	}
	err = send(ctx, r.conn, opening{
		Camera: j.Camera, Layers: j.Ladder.String(), High: j.High, Lossless: j.Source.Lossless, Unchecked: j.Source.Unchecked,
		Width: j.Size.Width, Height: j.Size.Height, Backlog: j.Units.Newest().Nth - u.Nth + 1,
	}, nil)
	for err == nil {
		if err = r.send(ctx, &u); err == nil {
			u, err = r.after(ctx, u.Nth)
		}
	}
}

// after waits for the next unit, and keeps the link alive meanwhile. A link that has fallen far behind goes on from the last keyframe.
func (r *remote) after(ctx context.Context, nth int) (source.Unit, error) {
	for {
		waiting, stop := context.WithTimeout(ctx, keepAlive)
		u, err := r.job.Units.Await(waiting, nth+1)
		stop()
		if err == nil && u.Nth != nth+1 {
			u.Lost, u.Passable = true, false
		}
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return u, err
		}
		if err := r.send(ctx, nil); err != nil {
			return u, err
		}
	}
}

// send sends the present orders, with a unit or without.
func (r *remote) send(ctx context.Context, u *source.Unit) error {
	o := r.job.Orders()
	w := work{
		Wanted: uint8(o.Wanted), Standby: o.Standby, Codec: uint8(o.Codec), Passed: int64(o.Passed), Deadline: media.Deadline,
		Width: o.Shape.Width, Height: o.Shape.Height, Rate: o.Shape.Rate, Reordered: o.Reordered, Gradual: o.Gradual,
	}
	if r.job.Deadline != nil {
		w.Deadline = r.job.Deadline()
	}
	for layer := range r.job.Ladder {
		w.Keyframes[layer] = r.job.Keyframes(layer)
	}
	w.Sent = time.Since(r.began)
	if u == nil {
		return send(ctx, r.conn, w, nil)
	}
	w.Unit = &unit{
		Codec: string(u.Codec), PTS: u.PTS, DTS: u.DTS, NoDTS: u.NoDTS, Key: u.Key, Lost: u.Lost, Unmarked: u.Unmarked,
		Arrived: u.Arrived.Sub(r.began), Late: u.Late, Passable: u.Passable,
	}
	if !u.Dated.IsZero() {
		w.Unit.Dated = new(u.Dated.Sub(r.began))
	}
	r.sent.add(*u)
	return send(ctx, r.conn, w, u.Data)
}

// listen gives the crew each report, in terms of its own units.
func (r *remote) listen(ctx context.Context) error {
	for patience := answersWithin; ; {
		var m report
		data, err := receive(ctx, r.conn, patience, &m)
		switch {
		case err != nil:
			return err
		case m.Status != nil:
			r.job.Reports.Status(transcode.Status{Granted: media.LayerSet(m.Status.Granted), Leaving: m.Status.Leaving})
		case m.Picture != nil:
			patience = silence
			r.job.Reports.Picture(r.pictureOf(m.Picture))
		case m.Frame != nil:
			f := m.Frame
			if f.Layer < 0 || f.Layer >= len(r.job.Ladder) || client.Codec(f.Codec) >= media.Codecs {
				return fmt.Errorf("it sent a frame of layer %d and codec %d", f.Layer, f.Codec)
			}
			r.job.Reports.Frame(transcode.Frame{Nth: r.sent.unit(f.Nth).Nth, Layer: f.Layer, Codec: client.Codec(f.Codec), Keyframe: f.Keyframe, Data: data})
		}
	}
}

func (r *remote) pictureOf(m *picture) transcode.Picture {
	p := transcode.Picture{
		Picture: source.Picture{ID: source.ID{Ticks: m.Ticks}, Damaged: m.Damaged, Late: m.Late, Malformed: m.Malformed, Interlaced: m.Interlaced, Sum: m.Sum},
		Unit:    r.sent.answer(m.Nth), Dated: m.Dated, Live: m.Live, Behind: m.Behind, Unmade: max(0, m.Unmade),
	}
	p.Filter = r.filters[min(max(0, m.Filter), len(r.filters)-1)] // with a wrong one, no still is made of it
	if possible(m.Width, m.Height, encode.LongestSide) {
		p.Size = transcode.Size{Width: m.Width, Height: m.Height}
	}
	return p
}

func possible(width, height, longest int) bool {
	return min(width, height) >= 0 && max(width, height) <= longest && (width == 0) == (height == 0)
}

// sentUnits finds a unit by the number that it has on the link.
type sentUnits struct {
	mu        sync.Mutex
	units     []source.Unit
	forgotten int
	bytes     int
}

func (s *sentUnits) add(u source.Unit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.units, s.bytes = append(s.units, u), s.bytes+len(u.Data)
	for len(s.units) > mostSent || s.bytes > mostSentBytes {
		s.forget()
	}
}

// unit returns a zero one if it is not known.
func (s *sentUnits) unit(nth int) source.Unit {
	s.mu.Lock()
	defer s.mu.Unlock()
	if nth <= s.forgotten || nth > s.forgotten+len(s.units) {
		return source.Unit{}
	}
	return s.units[nth-s.forgotten-1]
}

// answer is unit, for one whose picture has come.
func (s *sentUnits) answer(nth int) source.Unit {
	u := s.unit(nth)
	s.mu.Lock()
	defer s.mu.Unlock()
	for u.Nth > 0 && s.forgotten < nth-framesWithin {
		s.forget()
	}
	return u
}

func (s *sentUnits) forget() {
	s.bytes -= len(s.units[0].Data)
	s.units[0] = source.Unit{}
	s.units, s.forgotten = s.units[1:], s.forgotten+1
}
