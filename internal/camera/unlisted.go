package camera

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Every user of a machine can read ffmpeg's arguments, and any part of a URL may be a secret. So a URL that ffmpeg must
// open by itself comes on its standard input, as a list of one file for its concat demuxer.

// carriers are the protocols on which ffmpeg builds others. A list may use only those that are named.
const carriers = "pipe,tcp,udp,rtp,http,httpproxy,ffrtmphttp,ffrtmpcrypt,crypto,data"

// readTimeout, in microseconds, has ffmpeg find the end of a silent URL, and so give what it holds, just before we would end it.
var readTimeout = fmt.Sprint((connectPatience - time.Second/2).Microseconds())

// spoolUnlisted is decodeSpooled for the bytes at a URL. It leaves to decodeUnlisted what has none, or cannot be read straight through.
func (s Source) spoolUnlisted(ctx context.Context, url address.URL) (*decoder, error) {
	if s.keeping && url.Scheme != "sap" && url.Scheme != "satip" {
		life, end := context.WithCancel(ctx)
		// They pass untouched as sound, 188 or 256 at a time.
		r := &receiver{life: life, hungUp: life, graph: movie("amovie", url, "u8", "sample_rate=4700:rw_timeout="+readTimeout)}
		if err := r.start(); err != nil {
			end()
			return nil, err
		}
		d, err := s.decodeSpooled(ctx, spooled{Reader: r, link: new(tap.Tap), hangUp: func(error) { end() }, idle: r.idle})
		if sp := s.line.spool; sp.life.Err() == nil || !sp.mayNeedSeeks() {
			return d, r.explain(s, err)
		}
	}
	return s.decodeUnlisted(ctx, url, new(tap.Tap), func(*ffmpeg.Child) {})
}

// finishByDecoder is finish for a stream that cannot be made to end. It outlasts a decoder that crashes.
func (sp *spool) finishByDecoder() error {
	for began := time.Now(); sp.life.Err() == nil; time.Sleep(time.Millisecond) {
		if d := sp.decoder.Load(); d != nil && d.Life.Err() == nil {
			if !sp.awaitPassedOn() {
				return ingest.ErrUnread
			}
			passedOn := time.Now()
			err := d.finish()
			// With nothing more from the source, the pictures that came meanwhile were a backlog, and more of that may follow.
			behind := sp.idle != nil && time.Since(passedOn) <= sp.silence() && time.Since(began) < connectPatience
			if err != nil || d.Life.Err() == nil && !behind || d.flushed.Load() {
				return err
			}
		} else if time.Since(began) > connectPatience+ingest.FinishPatience {
			return ingest.ErrUnread
		}
	}
	return nil
}

// awaitPassedOn reports whether a receiver has soon passed on what had reached it. Until then, a decoder that waits may only be ahead of it.
func (sp *spool) awaitPassedOn() bool {
	const look, looks = 2 * time.Millisecond, 3
	for idle, began := 0, time.Now(); sp.idle != nil && idle < looks && sp.life.Err() == nil; time.Sleep(look) {
		sp.mu.Lock()
		given := len(sp.from(sp.given)) == 0
		sp.mu.Unlock()
		if idle++; !given || !sp.idle() {
			idle = 0
		}
		if time.Since(began) > ingest.FinishPatience {
			return false
		}
	}
	return true
}

// awaitTimeout is flush for a URL that only ffmpeg reads. It ends sooner if that goes on.
func (d *decoder) awaitTimeout() {
	var padded time.Duration // for so long have bytes come that make no picture
	for last, waited := d.turns.Load()/2, time.Duration(0); d.turns.Load()/2 == last && waited < connectPatience && d.Pause(lookEvery); waited += lookEvery {
		if sp := d.source.spool; sp != nil && sp.silence() < waited {
			if padded += lookEvery; padded > time.Second {
				d.flushed.Store(true)
				sp.cut()
			}
		}
	}
	d.Pause(sourcePatience)
}

// mayNeedSeeks reports whether a stream is MP4, whose index may come last, or the text of a list of other URLs.
func (r *tape) mayNeedSeeks() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return isMP4(r.head) || len(r.head) > 0 && strings.HasPrefix(http.DetectContentType(r.head), "text/")
}

// decodeUnlisted has ffmpeg open url, which is kept out of its arguments.
func (s Source) decodeUnlisted(ctx context.Context, url address.URL, t *tap.Tap, prepare func(*ffmpeg.Child)) (*decoder, error) {
	list := "file " + ffmpeg.Quote(url.String()) + "\n"
	// With nofillin the file has no start, to which its timestamps would be moved. They must be compared across connections.
	for option := range slices.Chunk(slices.Concat(s.probing(), []string{"-fpsprobesize", "0", "-fflags", "+nofillin"}), 2) {
		list += fmt.Sprintf("option %s %s\n", option[0][1:], option[1])
	}
	if s.keeping {
		list += "option rw_timeout " + readTimeout + "\n"
	}
	s.standIn = "pipe:0"
	s.feed = func(_ *decoder, child io.Writer) error {
		io.WriteString(child, list) // ffmpeg has the better account of why it ends
		return nil
	}
	allowed := strings.Join(append(strings.FieldsFunc(url.Scheme, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }), carriers), ",")
	return s.decode(ctx, t, prepare, "-f", "concat", "-safe", "0", "-auto_convert", "0", "-protocol_whitelist", allowed)
}
