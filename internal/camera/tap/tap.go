// Package tap stands between a source and the ffmpeg that reads it, and overhears
// what ffmpeg keeps to itself: the connection's round trip, SRT's agreed latency,
// and RTSP's timestamps and sender reports. ffmpeg still speaks the protocols,
// since it is what copes with odd cameras. The tap also checks who is at the far end,
// and keeps the URL's secrets out of ffmpeg's arguments.
package tap

import (
	"cmp"
	"context"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Heard is what a connection has revealed so far.
type Heard struct {
	// Pending says that the round trip is yet to be timed, though pictures may be coming.
	Pending bool
	// RoundTrip bounds the time that the quickest picture took to get here.
	RoundTrip time.Duration
	// NewSender is when the video over udp:// last came from another socket than before.
	NewSender time.Time
	// Lost is when the MPEG-TS over udp:// last seemed to lack a packet, of whichever stream.
	Lost time.Time
	// Latency is what SRT or RIST holds back.
	Latency time.Duration
	// Origin is the RTP timestamp from which ffmpeg counts.
	Origin media.Timestamp
	// Reporting says that the video comes by RTSP, whose reports can be overheard.
	Reporting bool
	// MPEGTS says that RTSP brings the video inside that.
	MPEGTS bool
	// Moved is where an RTSP server has sent us. ffmpeg is not told, or it would go there past the tap.
	Moved string
	// Failed is why the last call that ffmpeg made through its proxy did, which it is not told.
	Failed error
	// Report is the newest sender report for the video, if there has been one.
	Report Report
	// Date is the time that an RTSP server last gave in a prompt answer, if it has.
	Date Date
}

// Date is what a server's wall clock read as it answered, in whole seconds (RFC 2326 §12.18).
type Date struct{ Arrived, Says time.Time }

// Report is an RTCP sender report (RFC 3550 §6.4.1): what the source's two clocks read when it was sent.
type Report struct {
	Arrived time.Time
	RTP     media.Timestamp
	Wall    time.Time
}

// Tap is one connection to a source.
type Tap struct {
	// Inner is the URL to give ffmpeg in place of the source's.
	Inner url.URL
	// User and Rest go before and after its host, in place of those of Access. They hold no secret.
	User, Rest string
	// Trusted is the file of the certificate that ffmpeg is to trust, if this is its proxy.
	Trusted string
	// Called is closed once there is a source at the other end.
	Called chan struct{}

	outer   url.URL // the source's scheme and host
	access  Access
	carry   func(context.Context)
	doubted atomic.Bool // the round trip
	mu      sync.Mutex
	heard   Heard
}

// keyframeRoom is how many bytes may wait in a UDP socket.
const keyframeRoom = 4 << 20

// usualPorts has the schemes that can be tapped. SRT and bare TCP have no usual port.
var usualPorts = map[string]string{"rtmp": "1935", "rtmps": "443", "rtsp": "554", "rtsps": "322", "srt": "", "tcp": "", "http": "80", "https": "443"}

// Knows reports whether a URL's scheme can be tapped.
func Knows(scheme string) bool {
	_, ok := usualPorts[scheme]
	return ok
}

func address(u url.URL) string {
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), usualPorts[u.Scheme]))
}

// Open calls the source at u, or listens there. Over TCP it returns once there
// is a connection. The caller must go on to Carry.
func Open(ctx context.Context, u url.URL, listen bool, access Access) (*Tap, error) {
	t := &Tap{Inner: u, Called: make(chan struct{}), outer: u, access: access}
	switch {
	case u.Scheme == "srt":
		return t, t.openSRT(listen)
	case listen:
		return t, t.answer(ctx)
	default:
		return t, t.call(ctx)
	}
}

// Carry passes bytes both ways until life ends, and closes the connection.
func (t *Tap) Carry(life context.Context) { t.carry(life) }

// Heard returns what is known by now.
func (t *Tap) Heard() (h Heard) {
	t.note(func(now *Heard) { h = *now })
	return h
}

// TimeAgain has the link of a udp:// source timed afresh, since it may hold a queue by now.
func (t *Tap) TimeAgain() {
	t.note(func(h *Heard) {
		if h.RoundTrip > 0 {
			h.Pending = true
			t.doubted.Store(true)
		}
	})
}

func (t *Tap) note(f func(*Heard)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(&t.heard)
}

func (t *Tap) noteRoundTrip(sample time.Duration) {
	t.note(func(h *Heard) { h.addRoundTrip(sample) })
}

// addRoundTrip keeps the least of its samples.
func (h *Heard) addRoundTrip(sample time.Duration) {
	h.RoundTrip, h.Pending = min(cmp.Or(h.RoundTrip, sample), sample), false
}
