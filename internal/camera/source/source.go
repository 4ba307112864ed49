// Package source connects to wherever pictures come from, and connects again. It keeps each connection's units for one decoder after another.
package source

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Source is where pictures come from.
type Source struct {
	// Name is a URL, a V4L2 device, a pipe, a file, or "test" for a pattern.
	Name string
	// Listen waits for the camera to push to the URL, as drones do.
	Listen bool
	// Open listens to other machines though the URL has no secret.
	Open bool
	// Pins are the certificates that the source may show. With none, the system's authorities must vouch for it.
	Pins []tap.Fingerprint
	// Delay is how old pictures are when they reach this machine, which nothing
	// here can see.
	Delay time.Duration
	// Synchronised says that an RTSP source's wall clock agrees with this machine's.
	Synchronised bool
	// Recorded says that the stream was encoded beforehand, so what its encoder held back is no delay now.
	Recorded bool
	// Lossless says that nothing is lost unseen on its way, so a stream need not count its datagrams or its pictures.
	Lossless bool
	// Unchecked leaves the syntax of its pictures unread, so one that lost a part may pass for whole.
	Unchecked bool
	// Clients is how many the camera serves at once, if the operator has said.
	Clients Clients
	// Hardware, from FindHardware, decodes the H.264 and H.265 that package ingest reads.
	Hardware string
}

// LogValue keeps the URL's secrets out of logs.
func (s Source) LogValue() slog.Value {
	if !s.Remote() {
		return slog.StringValue(s.Name)
	}
	a := address.Parse(s.Name)
	return slog.StringValue(a.Scheme + "://" + a.Shown())
}

// Discreet returns err without any of the URL's secrets.
func (s Source) Discreet(err error) error {
	if err == nil || !s.Remote() || errors.As(err, new(ffmpeg.Verdict)) {
		return err
	}
	if errors.Is(err, tap.ErrDowngrade) || errors.Is(err, errTellsNoTime) {
		return err
	}
	if untrusted := (tap.Untrusted{}); errors.As(err, &untrusted) { // its own words must stay whole
		return tap.Untrusted{Shown: untrusted.Shown, Why: s.Discreet(untrusted.Why)}
	}
	return errors.New(address.Parse(s.Name).WithoutSecrets(err.Error()))
}

var errTellsNoTime = errors.New("--source-clock takes RTSP, HLS with EXT-X-PROGRAM-DATE-TIME, live DASH, or MJPEG with X-Timestamp, since no other tells the time; for others give --source-delay")

// Check says what is wrong with the source's settings, or with its file as that is now.
func (s Source) Check() error {
	a, isURL := address.Parse(s.Name), s.Remote()
	scheme := a.Scheme
	_, placed := a.Place()
	switch {
	case s.Delay < 0:
		return errors.New("--source-delay is how old pictures are when they get here, so it cannot be negative")
	case isURL && (s.Web() || !ingest.Reads(scheme)) && strings.ContainsAny(s.Name, "\r\n"):
		return errors.New("the source's URL has a line break in it")
	case isURL && !placed && tap.Knows(scheme):
		return errors.New("the source's URL has no proper host and port; in a password, write / as %2F, ? as %3F and # as %23")
	case isURL && !timed(scheme) && s.Delay == 0:
		return errors.New("the link of such a URL cannot be timed, so late pictures would pass for fresh; give its delay as --source-delay, or use rtsp://, rtmp:// or srt://")
	case s.Synchronised && scheme != "rtsp" && scheme != "rtsps" && !s.Web():
		return errTellsNoTime
	case scheme == "srt" && strings.Contains(s.Name, "mode=rendezvous"):
		return errors.New("SRT's rendezvous mode hides its latency from us; call the source, or use --listen")
	case s.Listen && scheme != "rtmp" && scheme != "srt" && scheme != "rtsp":
		return errors.New("--listen takes an rtmp://, srt:// or rtsp:// address, such as rtmp://0.0.0.0:1935/live/SECRET")
	case s.Streamed(), s.Name == "test", s.Device():
	default:
		if _, err := os.Stat(s.Name); err != nil { // its name is left out, since it may be a URL mistyped
			return fmt.Errorf("%w; a source is a file, a pipe, a device such as /dev/video0, an rtsp://, rtmp:// or srt:// URL, or the word test", errors.Unwrap(err))
		}
		if s.livePlaylist() {
			return errors.New("the playlist, or one that it names, names a pipe or has no #EXT-X-ENDLIST, so it is live, and its pictures are seconds old; send live video through a named pipe")
		}
	}
	return nil
}

// timed reports whether the link of a URL with that scheme is timed, or is none.
func timed(scheme string) bool {
	return tap.Knows(scheme) || slices.Contains([]string{"udp", "rtp", "rist", "file", "unix"}, scheme)
}

// Basis returns what the age of the source's pictures is measured from.
func (s Source) Basis() client.Basis {
	switch {
	case s.Recorded:
		return client.Recorded
	case s.Name == "test" || s.Synchronised:
		return client.Capture
	case s.Streamed() || s.Device():
		return client.Arrival
	}
	return client.Recorded
}

// Device reports whether the source is one, which may be plugged in later. /dev/shm has plain files.
func (s Source) Device() bool { return strings.HasPrefix(s.Name, "/dev/") && s.File() == nil }

// Remote reports whether the source is a URL.
func (s Source) Remote() bool { return strings.Contains(s.Name, "://") }

// Web reports whether the source is an http:// or https:// URL.
func (s Source) Web() bool {
	scheme := address.Parse(s.Name).Scheme
	return s.Remote() && (scheme == "http" || scheme == "https")
}

// Streamed reports whether another program sends the source as it goes.
func (s Source) Streamed() bool { return s.Remote() || s.piped() }

// Pushed reports whether the source calls us. SRT's and TCP's URLs can say so themselves.
func (s Source) Pushed() bool {
	return s.Listen || strings.HasPrefix(s.Name, "srt://") && strings.Contains(s.Name, "mode=listener") || tcpListens.MatchString(s.Name)
}

// ffmpeg takes any value but 0 for yes.
var tcpListens = regexp.MustCompile(`^(?i:tcp)://[^?]*\?(.*&)?listen($|&|=$|=[^0])`)

// Lossy reports whether the source's link may leave bytes out, and hand on the rest as if it had not.
// SRT and RIST do once their latency has run out.
func (s Source) Lossy() bool {
	return !s.Lossless && s.Remote() && slices.Contains([]string{"udp", "udplite", "srt", "rist"}, address.Parse(s.Name).Scheme)
}

// Redials reports whether we call the source, over a connection in which pictures can queue.
func (s Source) Redials() bool {
	return s.Remote() && !s.Pushed() && tap.Knows(address.Parse(s.Name).Scheme)
}

// HasUnits reports whether the source is a URL whose units are, as a rule, kept as they come. They are not if they have a Format.
func (s Source) HasUnits() bool { return s.Remote() && ingest.Reads(address.Parse(s.Name).Scheme) }

// DeviceInput returns ffmpeg's arguments for opening a device or the pattern.
func (s Source) DeviceInput() []string {
	if s.Name == "test" {
		return []string{"-f", "lavfi", "-i", "testsrc2=size=1280x720:rate=30"}
	}
	return []string{"-f", "v4l2", "-video_size", "1280x720", "-i", s.Name}
}

// The pattern's timestamps never jump, so it is to catch up after a stall of any length.
const PatternsPace = "realtime=limit=86400"

const (
	// ConnectPatience is how long a source has for its first picture, and sourcePatience for each one after.
	ConnectPatience = 20 * time.Second // a camera's next keyframe may be ten seconds away
	SourcePatience  = 3 * time.Second
	// CalledPatience is long enough for a gap in a mobile link. A pilot who calls again need not wait for it.
	CalledPatience = 10 * time.Second
	// MostUnitsASecond are read, so that a file which is pushed at full speed takes no core from other cameras.
	MostUnitsASecond = 500
)

// Called is the Name of a source that has called a gateway.
const Called = "rtmp://caller"
