package camera

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// A loss on a source's link shows in one of three ways. MPEG-TS counts its packets, and ffmpeg flags the video
// where the count skips. But that count has four bits, so a gap in the timestamps is also taken for a loss if
// anything else has just hinted at one. Without MPEG-TS, ffmpeg only says so in its log.
// A loss before the container was made shows in none of those, and is left to sequence.go.

const (
	// hintLasts covers what ffmpeg has been handed, and has yet to tell of.
	hintLasts = 2 * time.Second
	// untold is how many packets that is as it logs: one each in its parser and its filter.
	untold = 2
	// remindOfLoss is how often our log speaks of losses that go on.
	remindOfLoss = 30 * time.Second
)

var errUnmended = errors.New("its pictures need a keyframe, and it sent none")

// flagsOf reads a line of the framecrc muxer, which names a packet's flags unless it is just a keyframe.
func flagsOf(line string) (key, corrupt bool) {
	flags := 1
	if _, named, ok := strings.Cut(line, "F=0x"); ok {
		fmt.Sscanf(named, "%x", &flags)
	}
	return flags&1 != 0, flags&2 != 0
}

// heedPacket takes a packet's line and timestamp, and whether more than the usual time lies between it and the next.
func (d *decoder) heedPacket(line string, pts time.Duration, gap bool) {
	key, corrupt := flagsOf(line)
	if key {
		d.awaitKeyframe()
	}
	tapped := d.tap.Heard().Lost
	d.mu.Lock()
	defer d.mu.Unlock()
	d.damage.Packet(pts, key, d.gradual.Load())
	if key {
		d.keyframeAt = time.Now()
	}
	if corrupt { // the parser puts the flag on the packet before the damaged one
		d.damage.Lost(1)
	} else if gap && min(time.Since(tapped), time.Since(d.hintedAt)) < hintLasts {
		d.damage.Lost(0)
	}
}

// torn reports whether a picture of pushed RTSP may be the one in which packets have just gone missing. The gap after it is heard of too late.
func (d *decoder) torn() bool {
	return d.source.Listen && strings.HasPrefix(d.source.Name, "rtsp") && time.Since(d.tap.Heard().Lost) < time.Second/2
}

// joinedMidway takes all that came before a connection's first packet for lost.
func (d *decoder) joinedMidway() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.midway = true
	d.damage.Lost(0)
}

// awaitKeyframe lets the next packet's bytes be read, which say what kind of keyframe it is.
// ffmpeg has written them already, but in a burst their reader may be behind.
func (d *decoder) awaitKeyframe() {
	d.mu.Lock()
	before := int64(d.holding.Packets())
	d.mu.Unlock()
	for end := time.Now().Add(time.Second); int64(d.packets.Load()) <= before && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
}

// lossLog takes ffmpeg's warnings.
type lossLog struct{ *decoder }

func (l lossLog) Write(text []byte) (int, error) {
	says := func(words string) bool { return bytes.Contains(text, []byte(words)) }
	if says("RTP: missed") || l.untimed.Load() && (says("error while decoding MB") || says("Could not find ref")) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.damage.Lost(untold)
	}
	return len(text), nil
}

// dropLog takes ffmpeg's standard error, where libsrt says that it has given packets up. They may be the sound's.
type dropLog struct{ *decoder }

func (l dropLog) Write(text []byte) (int, error) {
	if bytes.Contains(text, []byte("RCV-DROPPED")) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.hintedAt = time.Now()
	}
	return len(text), nil
}

// refreshesGradually reports whether a keyframe is H.264's recovery point, and no IDR picture.
func refreshesGradually(keyframe []byte) bool {
	isH264, prefixed := false, hasRecord(keyframe)
	if prefixed {
		sps := findSPS(keyframe)
		isH264, keyframe = len(sps) > 0 && h264.NALUType(sps[0]&0x1f) == h264.NALUTypeSPS, afterRecord("h264", keyframe)
	}
	for unit := range nalUnits(keyframe, prefixed) {
		if len(unit) == 0 {
			continue
		}
		switch h264.NALUType(unit[0] & 0x1f) {
		case h264.NALUTypeSPS:
			isH264 = true
		case h264.NALUTypeIDR:
			return false
		case h264.NALUTypeNonIDR:
			return isH264
		}
	}
	return false
}

// reviewLoss takes a picture that may be damaged. It returns an error if only a new connection would bring a keyframe.
func (d *dater) reviewLoss(p picture) error {
	d.source.mu.Lock()
	d.source.midway = d.source.midway && p.damaged
	midway, keyframeAt := d.source.midway, d.source.keyframeAt
	d.source.mu.Unlock()
	switch {
	case !p.damaged:
		d.wholeAt = p.arrived
		return nil
	case p.arrived.Sub(d.lossSaidAt) < remindOfLoss, midway && p.arrived.Sub(d.wholeAt) < sourcePatience:
	case midway:
		d.lossSaidAt = p.arrived
		d.Log.Warn("the source was joined between keyframes, so its pictures are not sent until its next", "try", "a keyframe every second at the source")
	default:
		d.lossSaidAt = p.arrived
		d.Log.Warn("the source's link has lost packets, so its pictures are not sent until its next keyframe",
			"try", "a keyframe every second at the source, a longer SRT latency, or RTMP or RTSP")
	}
	if min(p.arrived.Sub(d.wholeAt), p.arrived.Sub(keyframeAt)) > connectPatience && d.meter.MayHangUp() {
		return errUnmended
	}
	return nil
}
