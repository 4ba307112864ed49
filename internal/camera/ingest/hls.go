package ingest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"time"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/hls"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// segments makes units of a playlist's.
type segments struct {
	stream *Stream
	given  *given
	ts     demuxer
	mp4    fragments
	webm   clusters
	buffer []byte

	present   *hls.Segment
	lastKey   *hls.SampleKey // the segment's before
	target    time.Duration
	first     bool          // the next unit is the present segment's first
	heldOver  bool          // but for one of the last's
	zero      time.Time     // the date of a timestamp of zero, if the present segment has one
	lost      bool          // since the last unit
	begun     bool          // there has been a unit
	dts, step time.Duration // the last unit's, and since the one before
	newest    time.Duration // of the present segment's timestamps
	listing   listing
	dates     dates
	seam      seam
	soFar     func() progress // of the present segment
}

func (s *Stream) follow(c hls.Config, text []byte, at *url.URL) (*hls.Follower, error) {
	c.Lost, c.Failed = s.lost, func(why error) { s.Link.Note(func(h *tap.Heard) { h.Failed = why }) }
	c.Chosen = s.config.Rendition
	follower, err := hls.Follow(s.life, c, text, at)
	s.follower.Store(follower)
	return follower, err
}

// readHLS ends only with the stream, once it has brought a unit.
func (s *Stream) readHLS(c hls.Config, text []byte, at *url.URL) error {
	g, comparing := new(given), c
	comparing.After = g.after
	follower, err := s.follow(comparing, text, at)
	if err != nil {
		return err
	}
	for {
		err := s.readRendition(follower, g)
		if s.emitted.Load() == 0 && (hasOtherCodec(err) || err == hls.ErrFormat) && s.config.AnyFormat && !s.config.Synchronised {
			return s.readJoined(c, text, at)
		}
		if !errors.Is(err, ErrNoVideo) || !follower.PassOver(s.life) {
			if s.emitted.Load() == 0 && s.life.Err() != nil && !s.finishing.Load() {
				s.loseIfRetrying()
			}
			return err
		}
	}
}

// loseIfRetrying comes at a stop, or as a playlist that has brought nothing is given up, after which a segment that has failed is not asked for again.
func (s *Stream) loseIfRetrying() {
	follower := s.follower.Load()
	if follower == nil {
		return
	}
	if why := follower.Retrying(); why != nil {
		s.lost(fmt.Errorf("one of its segments could not be had in time: %w", why))
	}
}

func (s *Stream) readRendition(follower *hls.Follower, g *given) error {
	r := &segments{stream: s, given: g, buffer: make([]byte, maxDatagram)}
	r.ts.emit, r.ts.klv.log, r.mp4.emit, r.webm.emit = r.emit, s.config.Telemetry, r.emit, r.emit
	unstarted := &s.omissions.unstarted
	r.ts.unstarted, r.mp4.unstarted, r.webm.unstarted = unstarted, unstarted, unstarted
	defer r.ts.end()
	defer func() { r.tellCut(r.seam.leave()) }()
	for !s.finishing.Load() {
		segment, err := follower.Next(s.life)
		if err != nil {
			return err
		}
		r.target = follower.Target()
		if err := r.read(segment); err != nil {
			return err
		}
	}
	return io.EOF
}

// read takes a segment to its end. Once the playlist has brought a unit, one that cannot be read is only a loss.
func (r *segments) read(segment *hls.Segment) error {
	if r.present != nil {
		r.lastKey = r.present.Key
	}
	r.present, r.first, r.heldOver, r.seam.pictures = segment, true, false, 0
	r.lost = r.lost || segment.AfterLoss
	if r.lost {
		r.seam.before = ending{}
	}
	body, read := heardReader{segment, r.stream}, r.readMPEGTS
	if segment.MP4 {
		read = r.readMP4
	} else if segment.WebM {
		read = r.readWebM
	}
	err := read(body)
	if _, rest := io.Copy(io.Discard, segment); rest != nil { // of which the follower has told, if it is a loss
		r.lost = true
		return context.Cause(r.stream.life)
	}
	if err == nil && !r.first {
		r.listing.segment(r.stream.LastHeard(), r.newest, segment.Waited)
	}
	if err == nil {
		return nil
	}
	if !r.begun && (err == ErrNoVideo || hasOtherCodec(err)) {
		return err
	}
	if !r.begun {
		return errors.Join(errNoPicture, errors.New(err.Error())) // it is no fault of the link's, whatever it looks like
	}
	r.lost = true
	r.stream.lost(fmt.Errorf("one of its segments cannot be read: %w", err))
	return nil
}

func (r *segments) readMP4(body io.Reader) error {
	r.mp4.key = r.present.Key
	return r.readAfterInit(body, r.mp4.read, func() progress { return r.mp4.progress(r.dts, r.step) })
}

func (r *segments) readWebM(body io.Reader) error {
	return r.readAfterInit(body, r.webm.read, func() progress { return progress{dts: r.dts, step: r.step, broken: r.webm.within} })
}

// readAfterInit reads a segment of a container whose pictures never run on into the next.
func (r *segments) readAfterInit(body io.Reader, read func(io.Reader) error, soFar func() progress) error {
	if err := read(bytes.NewReader(r.present.Init)); err != nil {
		return err
	}
	r.soFar = soFar
	r.present.MayBeCut = func() bool { return r.begun && r.seam.mayBeCut(r.present, soFar()) }
	if err := read(body); err != nil {
		return err
	}
	r.seam.before = r.seam.endOf(r.present, soFar())
	return nil
}

// tellCut takes why the last segment is taken to have been cut, or nil.
func (r *segments) tellCut(why error) {
	if why != nil {
		r.lost = true
		r.stream.lost(why)
	}
}

func (r *segments) readMPEGTS(body io.Reader) error {
	d := &r.ts
	d.decrypted, r.soFar = r.present.Key != nil, r.progressOfMPEGTS
	n, err := io.ReadAtLeast(body, r.buffer, 4)
	byPackager := beginsWithTables(r.buffer[:n])
	ownStart := byPackager || len(r.present.Init) > 0 || r.present.Discontinuous
	if r.lost || ownStart && len(d.rest) > 0 {
		d.interrupt()
	}
	if ownStart { // a packager may count each segment's packets from zero
		clear(d.counts[:])
	}
	r.heldOver = d.open && !d.spoiled
	if !byPackager {
		r.seam.before = ending{}
	}
	if byPackager {
		r.present.MayBeCut = func() bool { return r.begun && r.seam.mayBeCut(r.present, r.soFar()) }
	}
	for failed := d.write(r.present.Init); ; n, err = body.Read(r.buffer) {
		d.now = r.stream.LastHeard()
		if failed = cmp.Or(failed, d.write(r.buffer[:n])); failed != nil {
			return failed
		}
		if err != nil {
			break
		}
	}
	if failed := d.stopWaiting(); failed != nil {
		return failed
	}
	if d.codec == "" {
		return ErrNoVideo
	}
	var end ending
	if err == io.EOF && byPackager {
		end = r.seam.endOf(r.present, r.soFar())
	}
	// Or the last picture might wait for the next segment. One that was cut from a stream at any byte does not begin with tables.
	if whole := err == io.EOF && len(d.rest) == 0 && d.left <= 0; whole && byPackager {
		d.flush(true)
		d.atSeam = !d.open && !d.inHeader
	}
	r.seam.before = end
	return nil
}

func beginsWithTables(start []byte) bool {
	const firstOfStreams = 0x20 // ETSI EN 300 468 §5.1.3
	return len(start) >= 3 && start[0] == syncByte && binary.BigEndian.Uint16(start[1:])&0x1fff < firstOfStreams
}

func (r *segments) emit(u Unit) {
	var step time.Duration
	if r.begun {
		step = u.DTS - r.dts
	}
	r.decrypt(&u)
	r.turn(&u)
	r.colour(&u)
	if r.first && !r.heldOver {
		if u.Anew = r.begun && r.beginsAnew(step); u.Anew {
			r.listing = listing{}
			r.tellCut(r.seam.leave())
		}
		r.tellCut(r.seam.begin(r.present, r.soFar(), step > r.step*3/2))
		before := r.zero
		r.first, r.zero, r.newest = false, time.Time{}, u.PTS
		if date := r.present.Date; !date.IsZero() {
			if r.zero = date.Add(-u.PTS); !before.IsZero() && !u.Anew {
				r.dates.fine = r.dates.fine || r.present.FineDates
				r.dates.take(date, r.zero.Sub(before))
			}
		}
	}
	if !r.heldOver {
		if cut := r.seam.picture(u.DTS); cut != nil {
			r.stream.lost(cut)
		}
	}
	arrived := r.stream.LastHeard()
	u.Lost, u.Segmented, r.newest = (u.Lost || r.lost) && r.begun, true, max(r.newest, u.PTS)
	r.given.newest, r.given.clock = r.newest, r.ts.clock
	u.Polled, u.Listed = r.listing.waits(arrived, u.PTS, r.target)
	// Until now, what could not be read would have been left to another reader, and so was no loss.
	r.ts.stream, r.mp4.stream, r.webm.stream = r.stream, r.stream, r.stream
	r.lost, r.begun, r.heldOver, r.dts, r.step = false, true, false, u.DTS, step
	var taken time.Time
	if !r.zero.IsZero() {
		taken, u.ExactlyDated = r.zero.Add(u.PTS), r.dates.exact
	}
	r.stream.emitDated(u, arrived, taken)
}

// decrypt takes a unit of MPEG-TS with SAMPLE-AES. Those of MP4 have been decrypted before their lengths were read.
func (r *segments) decrypt(u *Unit) {
	key := r.present.Key
	if r.heldOver {
		key = r.lastKey
	}
	if key != nil && u.Codec == H264 && !r.present.MP4 {
		u.Data = decryptH264(u.Data, key)
	}
}

// turn writes into a picture how its MP4 says that it is to be turned, since its recording keeps only the picture.
func (r *segments) turn(u *Unit) {
	switch turns := r.mp4.look.Turns; {
	case !r.present.MP4 || turns == 0:
	case u.Codec == H264 && !bitstream.Marked(u.Data):
		u.Data = (&bitstream.Orientation{Turns: turns}).Apply(u.Data)
	case u.Codec == H265:
		u.Data = bitstream.TurnH265(u.Data, turns)
	}
}

// colour writes into a header the colours and the pixel's shape that only its MP4 states.
func (r *segments) colour(u *Unit) {
	look, apply := r.mp4.look, Colourings[u.Codec]
	d := bitstream.Defaults{Matrix: container.MatrixNumber(look.Matrix), FullRange: look.FullRange}
	if wide, high := look.Aspect[0], look.Aspect[1]; wide != high && min(wide, high) > 0 && max(wide, high) <= math.MaxUint16 {
		d.Aspect = look.Aspect
	}
	if d != (bitstream.Defaults{}) && r.present.MP4 && apply != nil {
		u.Data = apply(d, u.Data)
	}
}

// beginsAnew takes the step to a segment's first timestamp. Not every packager marks its restart, and some mark what is none.
func (r *segments) beginsAnew(step time.Duration) bool {
	switch {
	case step < 0:
		return true
	case r.present.Discontinuous:
		return step > 2*r.step
	}
	return !r.lost && step > 2*r.target
}
