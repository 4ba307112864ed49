package tap

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
)

// channels are where a stream's packets and its reports are interleaved (RFC 2326 §10.12).
type channels struct{ rtp, rtcp int }

var interleaved = regexp.MustCompile(`interleaved=\s*(\d{1,3})(?:-(\d{1,3}))?`)

// channelsOf reads a message's Transport header, as leniently as ffmpeg does.
func channelsOf(h base.Header) (c channels, ok bool) {
	match := interleaved.FindStringSubmatch(strings.Join(h["Transport"], ","))
	if match == nil {
		return c, false
	}
	c.rtp, _ = strconv.Atoi(match[1])
	if c.rtcp = c.rtp + 1; match[2] != "" {
		c.rtcp, _ = strconv.Atoi(match[2])
	}
	return c, true
}

// nthChannels are the usual ones for the nth stream to be set up. They also stand for its ports over UDP.
func nthChannels(n int) channels { return channels{2 * n, 2*n + 1} }

// tracks follows which of a connection's streams is the video: the first in its description.
type tracks struct {
	video   int    // its place among those that ffmpeg reads
	control string // the end of its URL
	mpegTS  bool
	setUp   int // so many have been
}

func describe(sdp []byte) (t tracks) {
	for _, section := range strings.Split(string(sdp), "\nm=")[1:] {
		switch kind, _, _ := strings.Cut(section, " "); kind {
		case "audio", "application", "text":
			t.video++
		case "video":
			_, control, _ := strings.Cut(section, "\na=control:")
			control, _, _ = strings.Cut(control, "\n")
			t.control, t.mpegTS = strings.TrimSpace(control), namesMPEGTS.MatchString(section)
			return t
		}
	}
	return tracks{}
}

var namesMPEGTS = regexp.MustCompile(`^video \S+ \S+ 33\b|(?i: MP2T/)`)

// next takes the URL of a stream that is set up, and returns its place and whether it is the video.
// ffmpeg sets streams up in their order, so a pull needs no URL.
func (t *tracks) next(url *base.URL) (nth int, video bool) {
	nth, t.setUp = t.setUp, t.setUp+1
	if url != nil && t.control != "" {
		return nth, strings.HasSuffix(url.String(), t.control)
	}
	return nth, nth == t.video
}
