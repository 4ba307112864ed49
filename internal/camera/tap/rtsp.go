package tap

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"github.com/bluenviron/gortsplib/v5/pkg/ntp"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// rtsp overhears one RTSP connection, and the RTP inside it.
//
// ffmpeg counts timestamps from an origin that it does not tell, and moves them
// by what the source's headers and reports say. It is shown neither, so its
// origin is the first packet's timestamp, and the source's own can be had back.
type rtsp struct {
	*Tap
	asked     atomic.Pointer[time.Time] // when ffmpeg spoke, until the source does
	video     atomic.Pointer[channels]
	started   atomic.Bool
	declining atomic.Bool // ffmpeg's next answer is to a SETUP that is refused
	streams   int         // that have been set up over UDP
	peer      netip.Addr  // the source's end of the connection
	direct    atomic.Bool // its datagrams come from there too
}

// passOut copies what ffmpeg says.
func (r *rtsp) passOut(life context.Context, source io.Writer, ffmpeg io.Reader) {
	for buffer := make([]byte, 4096); ; {
		n, err := ffmpeg.Read(buffer)
		if err != nil {
			return
		}
		said := buffer[:n]
		if said[0] != base.InterleavedFrameMagicByte {
			said = r.divert(life, r.decline(said))
			r.asked.CompareAndSwap(nil, new(time.Now()))
		}
		if _, err := source.Write(said); err != nil {
			return
		}
	}
}

// passIn copies what the source says.
func (r *rtsp) passIn(ffmpeg io.Writer, source io.Reader) {
	c := conn.NewConn(bufio.NewReader(source), ffmpeg)
	buffer := make([]byte, 4+1<<16)
	var numbers numbering
	var others gapless
	var streams tracks
	for message, err := c.Read(); err == nil; message, err = c.Read() {
		switch m := message.(type) {
		case *base.Request:
			if r.answered(); m.Method == base.Announce {
				streams, numbers.pushed = r.described(m.Body), true
				numbers.describe(m.Body)
			} else if m.Method == base.Setup && !r.declines(m) {
				r.setUp(&streams, m.URL, m.Header)
			}
			err = c.WriteRequest(m)
		case *base.Response:
			r.noteDate(m.Header["Date"])
			r.answered()
			if to := m.Header["Location"]; m.StatusCode/100 == 3 && len(to) > 0 {
				r.note(func(h *Heard) { h.Moved = to[0] })
				return
			}
			if bytes.Contains(m.Body, []byte("\nm=")) {
				streams = r.described(m.Body)
				numbers.describe(m.Body)
			} else if m.StatusCode == base.StatusOK && len(m.Header["Transport"]) > 0 {
				r.setUp(&streams, nil, m.Header)
			}
			delete(m.Header, "RTP-Info")
			delete(m.Header, "Range")
			err = c.WriteResponse(m)
		case *base.InterleavedFrame:
			pass, lost := !isRTCP(m.Payload), false
			if m.Channel == r.videoChannels().rtp {
				pass, lost = numbers.take(m.Payload)
			} else {
				numbers.account(m.Payload)
				pass = pass && others.renumber(m)
			}
			if lost {
				r.note(func(h *Heard) { h.Lost = time.Now() })
			}
			if r.overhear(time.Now(), m); pass {
				err = c.WriteInterleavedFrame(m, buffer)
			}
		}
		if err != nil {
			return
		}
	}
}

// answered times a turn. Whoever called, the two ends speak by turns until video starts.
func (r *rtsp) answered() {
	if asked := r.asked.Swap(nil); asked != nil && !r.started.Load() {
		r.noteRoundTrip(time.Since(*asked))
	}
}

// dateLayouts are HTTP's, and the one that live555 has put in most cameras.
var dateLayouts = []string{"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, Jan 2 2006 15:04:05 GMT"}

// noteDate takes an answer's Date, unless the answer was held up, which would pass for a clock that is slow.
func (r *rtsp) noteDate(date base.HeaderValue) {
	now, asked := time.Now(), r.asked.Load()
	if len(date) == 0 || asked == nil || now.Sub(*asked) > age.DatedWithin {
		return
	}
	for _, layout := range dateLayouts {
		if says, err := time.Parse(layout, date[0]); err == nil {
			r.note(func(h *Heard) { h.Date = Date{now, says} })
		}
	}
}

func (r *rtsp) described(sdp []byte) tracks {
	streams := describe(sdp)
	r.video.Store(new(nthChannels(streams.video)))
	r.note(func(h *Heard) { h.MPEGTS = streams.mpegTS })
	return streams
}

// setUp takes the source's side of a SETUP. Whichever end it is, the channels are its choice.
func (r *rtsp) setUp(streams *tracks, url *base.URL, h base.Header) {
	nth, video := streams.next(url)
	if chosen, ok := channelsOf(h); video && ok {
		r.video.Store(&chosen)
	} else if video {
		r.video.Store(new(nthChannels(nth)))
	}
}

func (r *rtsp) videoChannels() channels { return *cmp.Or(r.video.Load(), new(nthChannels(0))) }

func (r *rtsp) overhear(now time.Time, frame *base.InterleavedFrame) {
	var packet rtp.Packet
	var report rtcp.SenderReport
	switch video := r.videoChannels(); {
	case frame.Channel != video.rtp && frame.Channel != video.rtcp:
	case isRTCP(frame.Payload):
		if report.Unmarshal(frame.Payload) == nil { // it comes first in a compound packet
			r.note(func(h *Heard) { h.Report = Report{now, media.Timestamp(report.RTPTime), ntp.Decode(report.NTPTime)} })
		}
	case frame.Channel == video.rtp && !r.started.Load() && packet.Unmarshal(frame.Payload) == nil:
		origin := media.Timestamp(packet.Timestamp)
		if r.Heard().MPEGTS { // ffmpeg goes by the timestamps inside, and reports by those outside
			pts, ok := videoPTS(packet.Payload)
			if origin -= pts; !ok {
				return
			}
		}
		r.started.Store(true)
		r.note(func(h *Heard) { h.Origin, h.Reporting = origin, true })
	}
}
