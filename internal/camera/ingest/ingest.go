// Package ingest reads a live source's own video, as access units: by RTSP, RTMP, RTP or HTTP, or in any container by SRT, UDP, TCP or a pipe.
// It decodes nothing. journal/decisions/cameras/reading-cameras-with-libraries.md says which library does what, and why.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/hls"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// Unit is one picture, as the source encoded it. One that is known to lack a part is left out.
type Unit struct {
	Codec Codec
	// Data is the reader's to keep. H.264 and H.265 have start codes. Each keyframe, and
	// a stream's first unit, begins with the parameter sets, wherever the source sent those.
	Data []byte
	// PTS and DTS are the source's own timestamps, which do not wrap but may jump.
	// RTP does not say when a picture is decoded, so there both are the same and NoDTS is set.
	PTS, DTS time.Duration
	NoDTS    bool
	// Counted says that its container left them out, and they go by the last rate. Shown is then of use: its place in the order of showing.
	Counted bool
	Shown   int
	// Key says that a decoder may start here. In H.264 that may only begin a gradual refresh.
	Key bool
	// Lost says that video may be missing between the last unit and this one.
	Lost bool
	// Lossless is the operator's word that nothing is lost unseen on its way. It is for a reader to set.
	Lossless bool
	// Arrived is when it was known to be complete. In a stream whose pictures end Unmarked, that is only as the next begins.
	Arrived  time.Time
	Unmarked bool
	// Held is how long it had then waited at our end of the link, which is SRT's latency.
	Held time.Duration
	// Unqueued says that it came by plain UDP, which holds nothing back for seconds.
	Unqueued bool
	// Unread is how long its last datagram had waited for this process to read it, where the kernel says.
	Unread time.Duration
	// Behind is how late it is known to have been, where its own connection does not show that. It is for a reader to set.
	Behind time.Duration
	// Awaited is how long the first unit of a source that we called took to reach us.
	Awaited time.Duration
	// Segmented says that it is from a playlist, whose units come in bursts.
	Segmented bool
	// ExactlyDated says that the playlist's dates are neither in whole seconds nor wavering.
	ExactlyDated bool
	// Polled is then how much sooner it could have come, had its playlist been watched with no pause. Listed is
	// the most that even the quickest can have waited beyond that, which no timestamp shows.
	Polled, Listed time.Duration
	// Anew says that the source's timestamps begin again here, and do not tell how much time has passed since the last unit.
	Anew bool
	// Untimed says that its source has no timestamps. PTS and DTS are then only its arrival, counted from the first unit's, unless they are Counted.
	Untimed bool
	// Transcoded says that it is not the source's own, but was made of one for a recording, and Garbled that the source's lacked a part. No reader sets them.
	Transcoded, Garbled bool
	// Format is set if its own video cannot be recorded as it comes, as in any container that only Config.AnyFormat admits. Each writer has its own.
	Format *container.Format
	// Came is when its last byte did, if that is known to be before it Arrived.
	Came time.Time
	// Ended is closed once its connection has.
	Ended <-chan struct{}
	// Captured is when the source's reports say that it was taken. It is zero unless that clock is Synchronised.
	Captured time.Time
	// Reported is the same by a clock that may be wrong.
	Reported time.Time
	// Telemetry is the Config's. What goes with this picture may come a moment after it.
	Telemetry *telemetry.Log
}

// Config says where a source is.
type Config struct {
	// URL has the scheme and the host. The rest is in Access.
	URL url.URL
	tap.Access
	// Listen waits for the source to call.
	Listen bool
	// Admitted, if set, is then told that it has, before the source is. It may be told twice.
	Admitted func()
	// Port, if set, keeps an SRT or UDP source's port open from one stream to the next.
	Port *Port
	// Binding is where udp:// and rtp:// listen.
	Binding tap.Binding
	// AnyFormat has a link read in whatever format it brings, by ffmpeg if need be. Otherwise that is an OtherFormat.
	AnyFormat bool
	// Link, if set, is that by which a pipe's bytes have come. Lossy says that it may leave some out, and Trails that it holds a picture's last until the next.
	Link          *tap.Tap
	Lossy, Trails bool
	// Synchronised says that the source's wall clock agrees with ours.
	Synchronised bool
	// Observe, if set, is shown each unit as it comes, before it waits for the reader. It must not wait itself.
	Observe func(Unit)
	// Telemetry, if set, is given the source's KLV.
	Telemetry *telemetry.Log
	// Lost, if set, is told of video that the source has sent or offered, and that will yield no unit. It must not wait.
	Lost func(why error)
	// Spare, if set, is told once that the source has a further video, which is not read. It must not wait.
	Spare func()
	// Repeats, if set, outlasts the stream. It serves a playlist whose codec only ffmpeg reads.
	Repeats *Repeats
	// Rendition, if set, is told of each change among those of a master playlist. The best has the rank 0. It must not wait.
	Rendition func(rank int)
}

const (
	// MaxUnit is the most bytes in a picture. A larger one counts as lost.
	MaxUnit = 8 << 20
	// queued units wait for a slow reader. After those the link does, and a loss there shows as any other.
	queued = 16
	// mostUnadmitted is how much a caller may say before it has given its key.
	mostUnadmitted = 64 << 10

	// lingers is how long ffmpeg has to give what it holds, once its stream is closed.
	lingers = 5 * time.Second

	wrongKey = "its path or stream key is not the source's"
)

// protocols connect to a source, and return what then reads it until it fails.
var protocols = map[string]func(*Stream) (read func() error, err error){
	"rtsp": (*Stream).openRTSP, "rtsps": (*Stream).openRTSP, "rtmp": (*Stream).openRTMP, "rtmps": (*Stream).openRTMP,
	"srt": (*Stream).openSRT, "udp": (*Stream).openUDP, "rtp": (*Stream).openUDP, "tcp": (*Stream).openTCP,
	"http": (*Stream).openWeb, "https": (*Stream).openWeb,
}

// Reads reports whether Open takes a URL's scheme.
func Reads(scheme string) bool { return protocols[scheme] != nil }

// Stream is one connection to a source, for one reader.
type Stream struct {
	// Link has what is known of the delay before a unit Arrived.
	Link *tap.Tap

	config   Config
	udp      *udpPort  // nil on any other link
	arrived  time.Time // there, of the last datagram that was read
	unread   time.Duration
	rtp      atomic.Pointer[rtpVideo] // if its video comes so
	called   time.Time
	awaited  time.Duration
	life     context.Context
	end      context.CancelCauseFunc
	units    chan Unit
	ended    chan struct{}
	failed   error                     // once it has
	lastAt   atomic.Pointer[time.Time] // when a unit came
	draining atomic.Bool               // its sender has gone, and SRT still holds some of its video

	format             *container.Format // of the units to come
	anyCodec           bool              // its link brings no RTP, and its MPEG-TS may have a codec that only ffmpeg knows
	joined             bool              // it is a playlist's segments, one after another
	joinedListing      joinedListing
	remuxing           bool // so its link is read by another goroutine
	formatted, remuxed atomic.Bool
	emitted            atomic.Int64
	// afterlife outlasts life, for an ffmpeg that still holds some pictures.
	afterlife context.Context
	drain     atomic.Pointer[func()] // ends the link after what has reached this machine

	omissions omissions
	follower  atomic.Pointer[hls.Follower] // if it is a playlist
	lastDTS   atomic.Int64
	finishing atomic.Bool
	hangUp    func() // if set, tells the sender so, and returns once what the link holds has been read

	closeWrite func() error              // if it is bare TCP
	heardAt    atomic.Pointer[time.Time] // when any byte came, on that or on a connection that we made
}

// Open returns once the source has answered, or has called and been let in. The stream ends with ctx.
func Open(ctx context.Context, c Config) (*Stream, error) {
	return open(ctx, c, protocols[c.URL.Scheme])
}

func open(ctx context.Context, c Config, connect func(*Stream) (func() error, error)) (*Stream, error) {
	s := &Stream{Link: cmp.Or(c.Link, tap.New(c.URL, c.Access)), config: c, called: time.Now(), units: make(chan Unit, queued), ended: make(chan struct{})}
	s.life, s.end = context.WithCancelCause(ctx)
	afterlife, end := context.WithCancel(context.WithoutCancel(ctx))
	s.afterlife = afterlife
	s.OnClose(func() { time.AfterFunc(lingers, end) })
	read, err := connect(s)
	if err != nil {
		s.loseIfUnsupported(err)
		s.Close(err)
		return nil, err
	}
	s.admit()
	go func() {
		defer end()
		defer close(s.ended)
		defer func() {
			s.loseIfUnstarted(s.failed)
			s.sumUpOmissions()
			s.loseIfUnsupported(s.failed)
		}()
		defer Contain(&s.failed)
		s.failed = read()
		if video := s.rtp.Load(); video != nil {
			video.end()
		}
		if s.life.Err() != nil {
			s.failed = context.Cause(s.life)
		}
	}()
	return s, nil
}

// Contain is deferred by code that parses what a source sends. It makes an error of a panic, which would end every other stream.
var Contain = contain.AsError

// Read returns the next unit in the order of decoding. Its error may be an OtherFormat, at first or after a change of writer, or at first an OtherSource.
func (s *Stream) Read() (Unit, error) { return s.ReadUntil(context.Background()) }

// ReadUntil is Read, but gives up as ctx ends. The stream goes on.
func (s *Stream) ReadUntil(ctx context.Context) (Unit, error) {
	select {
	case <-ctx.Done():
		return Unit{}, context.Cause(ctx)
	case u := <-s.units:
		return u, nil
	case <-s.ended:
	}
	if len(s.units) > 0 {
		return <-s.units, nil
	}
	return Unit{}, s.failed
}

// Close hangs up. Read then returns why, after the units that were waiting.
func (s *Stream) Close(why error) { s.end(why) }

// OnClose calls f once the stream has been closed.
func (s *Stream) OnClose(f func()) { context.AfterFunc(s.life, f) }

func (s *Stream) closesWithIt(c io.Closer) { s.OnClose(func() { c.Close() }) }

func (s *Stream) admit() {
	if s.config.Listen && s.config.Admitted != nil {
		s.config.Admitted()
	}
}

// lost tells of video that will yield no unit.
func (s *Stream) lost(why error) {
	if s.config.Lost != nil {
		s.config.Lost(why)
	}
}

// silent reports whether the stream has stopped bringing units.
func (s *Stream) silent() bool {
	const after = 3 * time.Second
	last := s.lastAt.Load()
	return last != nil && time.Since(*last) > after
}

func (s *Stream) emit(u Unit) {
	u.Arrived, u.Telemetry, u.Format = time.Now(), s.config.Telemetry, s.format
	if !s.remuxing {
		u.Arrived, u.Unread = cmp.Or(s.arrived, u.Arrived), s.unread
	}
	u.Unmarked = u.Unmarked || s.config.Trails
	if s.joined && !u.Untimed {
		s.joinedListing.date(&u)
	}
	s.emitted.Add(1)
	s.omissions.unstarted.Store(nil)
	u.Held, u.Ended = s.Link.Heard().Latency, s.ended
	u.Telemetry.Video(u.Arrived, u.PTS)
	if s.lastAt.Swap(new(u.Arrived)) == nil && !s.config.Listen && s.udp == nil && s.config.URL.Host != "" {
		s.awaited = u.Arrived.Sub(s.called) - u.Held
	}
	u.Awaited = s.awaited
	u.Unqueued = s.udp != nil
	s.lastDTS.Store(int64(u.DTS))
	if heard := s.Link.Heard(); !heard.Report.Arrived.IsZero() {
		u.Reported = heard.Report.Wall.Add(heard.Origin.Add(u.PTS).Sub(heard.Report.RTP))
		if s.config.Synchronised && !heard.Report.FromTheFuture() {
			u.Captured = u.Reported
		}
	}
	if s.config.Observe != nil {
		s.config.Observe(u)
	}
	life := s.life
	if u.Format != nil { // it is recorded only if it is read
		life = s.afterlife
	}
	if len(s.units) < cap(s.units) {
		life = context.Background()
	}
	select {
	case s.units <- u:
	case <-life.Done():
	}
}

// OtherFormat says that a link brings neither MPEG-TS nor RTP. It has all that comes, until the stream is closed.
type OtherFormat struct{ io.Reader }

func (OtherFormat) Error() string { return "it sends neither MPEG-TS nor RTP" }

// Unsupported names a codec that cannot be read from its container.
type Unsupported string

func (u Unsupported) Error() string {
	return fmt.Sprintf("its video's codec (%s) is unsupported; set it to send H.264 or H.265", string(u))
}

// ErrNoVideo says that a source describes only other streams.
var ErrNoVideo = errors.New("it has no video")

const videoClock = 90_000 // ticks a second, in RTP and in MPEG-TS

func fromTicks(ticks int64) time.Duration {
	return time.Duration(ticks/videoClock)*time.Second + time.Duration(ticks%videoClock)*time.Second/videoClock
}

// unwrapper counts a timestamp's wraps.
type unwrapper struct {
	begun bool
	last  int64
}

// unwrap returns the value nearest to the last that has those low bits.
func (u *unwrapper) unwrap(stamp int64, bits int) int64 {
	if u.begun {
		stamp = u.last + (stamp-u.last)<<(64-bits)>>(64-bits)
	}
	u.begun, u.last = true, stamp
	return stamp
}
