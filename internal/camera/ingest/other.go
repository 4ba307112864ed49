package ingest

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/remux"
)

// These are the formats that only Config.AnyFormat admits. Their units have a Format.

// mostRetaken is how many of a stream's first bytes are kept, in case ffmpeg must be given them after all.
const mostRetaken = 4 << 20

// retake is a link that can be read again from where a writer began, until that has brought a unit or too many bytes.
type retake struct {
	stream *Stream
	link   *rereader
	units  int64 // that the stream had brought before
	read   []piece
	bytes  int
	failed error
}

func (r *retake) next() (piece, error) {
	p, err := r.link.next()
	p.came, r.failed = cmp.Or(p.came, p.arrived, time.Now()), err
	if len(p.data) > 0 {
		r.stream.heardAt.Store(new(p.came))
	}
	r.bytes += len(p.data)
	if !r.possible() {
		r.read = nil
		return p, err
	}
	p.data = bytes.Clone(p.data)
	r.read = append(r.read, p)
	return p, err
}

func (r *retake) possible() bool { return r.bytes <= mostRetaken && r.stream.emitted.Load() == r.units }

// again returns the writer's stream from its start.
func (r *retake) again(w *oneWriter, follower container.Follower) pieces {
	r.link.unread(r.read...)
	r.read, r.bytes = nil, 0
	*w = oneWriter{link: r.next, follower: follower, heldAt: time.Now(), strayed: func() { r.stream.lost(errStrayed) }}
	return w.next
}

// readOther reads one writer's stream, of whatever format.
func (s *Stream) readOther(link *rereader, w *oneWriter, datagrams bool) error {
	r := &retake{stream: s, link: link, units: s.emitted.Load()}
	var start []byte
	var read func(pieces) error
	for undecided := true; undecided && r.failed == nil; {
		p, _ := r.next() // its reader will be given the same error
		start = append(start, p.data...)
		read, undecided = s.readerOf(start, time.Since(r.read[0].came))
		undecided = undecided && len(start) < mostRetaken/2
	}
	if len(start) == 0 {
		return r.failed
	}
	follower := container.Follower{Lossy: datagrams || s.config.Lossy}
	if isMPEGTS(start) && !container.BeginsContainer(start) {
		follower.JoinMPEGTS()
	}
	if read != nil {
		next := r.again(w, follower)
		err := read(func() (piece, error) {
			p, err := next()
			s.arrived = s.LastHeard()
			return p, err
		})
		if !r.possible() || err == r.failed || err == errAnotherWriter || err == errStrayed {
			return err
		}
	}
	return s.remux(r.again(w, follower))
}

// readerOf returns what reads a stream that begins so, or nil if only ffmpeg can. It reports whether more bytes could say.
func (s *Stream) readerOf(start []byte, waited time.Duration) (read func(pieces) error, undecided bool) {
	const telling, tablesWithin, slicesOfProof = 16, time.Second, 3
	switch {
	case len(start) < telling:
		return nil, true
	case container.NewDemuxer(start) != nil:
		return func(next pieces) error { return s.demux(container.NewDemuxer(start), next) }, false
	case IsFLV(start):
		codec, undecided := CodecAt(start)
		return s.reading(container.FLV, codec, s.readFLV), undecided
	case container.IsMP4(start):
		return s.readMP4, false
	case bareCodec(start) != "":
		return func(next pieces) error { return s.readBare(bareCodec(start), next) }, false
	case startsJPEGs(start):
		return s.readJPEGs, false
	case isMPEGTS(start), start[0] == syncByte && container.BeginsStream(start):
		codec, undecided := codecInMPEGTS(start)
		return s.reading(container.MPEGTS, codec, s.readMPEGTS), undecided && waited < tablesWithin
	case container.BeginsStream(start) && start[0] != '-':
		return nil, false
	}
	found := bareSlices(start)
	if at := firstSet(start); at >= 0 {
		found = bareSlices(start[:at])
	} else if found > 0 && found < slicesOfProof {
		return nil, true
	}
	if found >= slicesOfProof {
		return func(next pieces) error { return s.readBare("", next) }, false
	}
	return nil, len(start) < sniffedBytes
}

// reading returns a reader that other links have too, or nil if it does not know the codec. Only H.264 and H.265 are recorded as they come, and not after another format.
func (s *Stream) reading(name string, codec Codec, read func(pieces) error) func(pieces) error {
	if codec == "" {
		return nil
	}
	return func(next pieces) error {
		if codec != H264 && codec != H265 || s.format != nil || s.udp != nil {
			s.beginFormat(&container.Format{Container: name, Codec: string(codec)})
		}
		return read(next)
	}
}

// codecInMPEGTS is CodecAt for a stream that may begin within a packet.
func codecInMPEGTS(start []byte) (codec Codec, undecided bool) {
	d := &demuxer{assembler: assembler{emit: func(Unit) {}}}
	err := d.write(start)
	undecided = d.codec == "" && err == nil
	_ = d.stopWaiting() // its caller may wait no longer
	return d.codec, undecided
}

func (s *Stream) beginFormat(f *container.Format) {
	s.format = f
	s.formatted.Store(true)
}

// HasFormat reports whether the units that are yet to come will have one.
func (s *Stream) HasFormat() bool { return s.formatted.Load() }

// Remuxed reports whether ffmpeg has been given the stream.
func (s *Stream) Remuxed() bool { return s.remuxed.Load() }

func (s *Stream) demux(d *container.Demuxer, next pieces) error {
	v := packetVideo{stream: s}
	d.Emit = func(p container.Packet) { v.take(d.Format, p, false) }
	for {
		p, err := next()
		if p.lost {
			d.Interrupt()
		}
		if failed := d.Write(p.data); failed != nil || v.failed != nil {
			return cmp.Or(failed, v.failed)
		}
		if err != nil {
			return cmp.Or(d.End(), err)
		}
	}
}

// remux has ffmpeg read a link. That outlives the stream for as long as it takes to give what it holds.
func (s *Stream) remux(next pieces) error {
	s.formatted.Store(true)
	s.remuxed.Store(true)
	s.remuxing = true
	defer func() { s.remuxing = false }()
	b, v := remux.Bytes{Lost: s.lost}, packetVideo{stream: s}
	return b.Read(s.afterlife, &pieceReader{next: next}, func(p remux.Packet) {
		if !s.joined || !s.config.Repeats.has(p) {
			v.takeRemuxed(p)
		}
	})
}

// packetVideo makes units of packets that each have a whole picture.
type packetVideo struct {
	flvVideo
	stream *Stream // or nil, if its assembler has been given where to emit
	format *container.Format
	failed error
	// When the last packet came from ffmpeg, and whether that was soon after the one before.
	lastAt time.Time
	paced  bool
}

// parsed are the codecs whose own headers are read here.
var parsed = []Codec{H264, H265, AV1, VP8, VP9, MPEG2, MPEG4, MJPEG}

func (v *packetVideo) takeRemuxed(p remux.Packet) { v.take(p.Format, p.Packet, p.Untimed) }

func (v *packetVideo) take(f *container.Format, p container.Packet, untimed bool) {
	if f != v.format {
		v.describe(f)
	}
	u := Unit{PTS: p.PTS, DTS: p.DTS, NoDTS: p.NoDTS, Untimed: untimed, Counted: untimed, Unmarked: untimed}
	if untimed {
		u.Came = v.heldSince(time.Now())
	}
	v.lost = v.lost || p.Lost
	if v.lengthSize > 0 {
		v.begin(u)
		v.addNALUnits(p.Data)
		v.mark()
		return
	}
	u.Data, u.Key = p.Data, p.Key && !slices.Contains(parsed, v.codec) || v.codec == container.Raw
	v.whole(u)
}

// heldSince takes when ffmpeg has given a bare stream's picture, which it does only as the next begins.
// If the stream has fallen silent, that picture had come with the one before, whose time it returns.
func (v *packetVideo) heldSince(now time.Time) (came time.Time) {
	const silence = 400 * time.Millisecond
	silent := now.Sub(v.lastAt) > silence
	if silent && v.paced {
		came = v.lastAt
	}
	v.lastAt, v.paced = now, !silent
	return came
}

func (v *packetVideo) describe(f *container.Format) {
	codec := Codec(f.Codec)
	if codec == "mpeg1video" {
		codec = MPEG2
	}
	if codec != v.codec || !bytes.Equal(f.Extra, v.format.Extra) {
		v.flvVideo = flvVideo{assembler: assembler{emit: v.emit}}
		if v.stream != nil {
			v.assembler = v.stream.assembler()
		}
		v.setCodec(codec, nil)
	}
	if v.format = f; v.stream != nil {
		v.stream.beginFormat(f)
	}
	switch {
	case len(f.Extra) == 0:
	case codec == H264, codec == H265:
		v.failed = v.configure(f.Extra)
	case codec == MPEG2, codec == MPEG4:
		v.setCodec(codec, f.Extra)
	}
}

// whole takes a picture that needs no joining.
func (a *assembler) whole(u Unit) {
	c := a.read(u.Data)
	if a.learn(c); c.picture {
		a.lost = a.lost || !c.head
		a.pass(u, c)
	}
}

// startsJPEGs reports whether a stream begins with one, or with a part that says it has one.
func startsJPEGs(start []byte) bool {
	head, _, _ := bytes.Cut(start, []byte(container.JPEGStart))
	return len(head) == 0 || bytes.HasPrefix(bytes.TrimSpace(head), []byte("--")) && len(head) < len(start) && len(head) < sniffedBytes
}

func (s *Stream) readJPEGs(next pieces) error {
	s.beginFormat(&container.Format{Container: container.Bare, Codec: string(MJPEG)})
	return s.readMJPEG(&pieceReader{next: next})
}
