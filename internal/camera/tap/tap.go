// Package tap is the link to a source: it calls or listens, checks who is at the far end, and times the round trip.
// Package ingest speaks the usual protocols over it. For RIST, and for DASH and files by HTTP, which ffmpeg reads, it stands
// between the two, and keeps the URL's secrets out of ffmpeg's arguments.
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
	// Latency is what SRT or RIST holds back.
	Latency time.Duration
	// Origin is the RTP timestamp from which the pictures' own are counted.
	Origin media.Timestamp
	// Reporting says that the video comes by RTSP, which can bring reports.
	Reporting bool
	// Failed is why the last call that ffmpeg made through its proxy did, which it is not told, or a playlist's last request.
	Failed error
	// Report is the newest sender report for the video, if there has been one.
	Report Report
	// NewWriter is when a container last began again, with its header.
	NewWriter time.Time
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

// FromTheFuture reports whether it came so long before it was sent that the source's wall clock cannot agree with ours.
func (r Report) FromTheFuture() bool {
	const byNTP = 100 * time.Millisecond // the most that two clocks differ
	return r.Wall.Sub(r.Arrived) > byNTP
}

// Tap is one connection to a source.
type Tap struct {
	reached time.Time

	// Inner is the URL to give ffmpeg in place of the source's, if ffmpeg speaks its protocol.
	Inner url.URL
	// Trusted is the file of the certificate that ffmpeg is to trust, if this is its proxy.
	Trusted string

	// Replay says that RIST's ffmpeg has died. The next to call is first sent what that one may have held.
	Replay func()

	outer   url.URL // the source's scheme and host
	access  Access
	carry   func(context.Context)
	doubted atomic.Bool // the round trip
	mu      sync.Mutex
	heard   Heard
	server  string // of HTTP, the last to answer, whose round trip stands
}

// KeyframeRoom is how many bytes may wait in a UDP socket.
const KeyframeRoom = 4 << 20

// usualPorts has the schemes that can be tapped. SRT and bare TCP have no usual port.
var usualPorts = map[string]string{"rtmp": "1935", "rtmps": "443", "rtsp": "554", "rtsps": "322", "srt": "", "tcp": "", "http": "80", "https": "443"}

// Knows reports whether a URL's scheme can be tapped.
func Knows(scheme string) bool {
	_, ok := usualPorts[scheme]
	return ok
}

// Address returns a URL's host and port, which may be its scheme's usual one.
func Address(u url.URL) string {
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), usualPorts[u.Scheme]))
}

// New returns a tap for the source at u, which has yet to Dial or to AwaitCaller.
func New(u url.URL, access Access) *Tap { return &Tap{outer: u, access: access} }

// Carry passes bytes both ways until life ends, and closes the connection.
func (t *Tap) Carry(life context.Context) { t.carry(life) }

// Heard returns what is known by now.
func (t *Tap) Heard() (h Heard) {
	t.Note(func(now *Heard) { h = *now })
	return h
}

// TimeAgain has the link of a udp:// source timed afresh, since it may hold a queue by now.
func (t *Tap) TimeAgain() {
	t.Note(func(h *Heard) {
		if h.RoundTrip > 0 {
			h.Pending = true
			t.doubted.Store(true)
		}
	})
}

// Note changes what is known.
func (t *Tap) Note(f func(*Heard)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(&t.heard)
}

// NoteRoundTrip takes one that has been timed.
func (t *Tap) NoteRoundTrip(sample time.Duration) {
	t.Note(func(h *Heard) { h.addRoundTrip(sample) })
	if t.access.Answered != nil {
		t.access.Answered()
	}
}

// addRoundTrip keeps the least of its samples.
func (h *Heard) addRoundTrip(sample time.Duration) {
	h.RoundTrip, h.Pending = min(cmp.Or(h.RoundTrip, sample), sample), false
}
