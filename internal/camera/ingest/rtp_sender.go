package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pion/rtp"
)

// leastSilence is how long a sender must have stopped for, before another with the same format is taken for its restart.
const leastSilence = 300 * time.Millisecond

// oneSender keeps a port's video to one SSRC, since a second camera that is pointed there would be shown and recorded as the first.
// The other's packets are kept until it is known whether it runs beside the first or in its place. It does no I/O.
type oneSender struct {
	kind   uint8 // the video's payload type
	beside func()

	ssrc      uint32
	heard     time.Time
	stamp     uint32
	pauses    pauses
	contested bool    // another has run beside it
	rival     uint32  // the last that did
	others    []piece // since it was heard, with the times that they came
	bytes     int
}

// pauses are those before a sender's last pictures, which are enough to span several of its bursts.
type pauses struct {
	last [256]time.Duration
	next uint8
}

func (p *pauses) add(pause time.Duration) {
	p.last[p.next] = pause
	p.next++
}

// usual returns the second longest, which one stall does not move.
func (p *pauses) usual() (second time.Duration) {
	var longest time.Duration
	for _, pause := range p.last {
		longest, second = max(longest, pause), max(second, min(longest, pause))
	}
	return second
}

// take returns the datagrams that are now to be read, which are its caller's to keep.
func (o *oneSender) take(p piece) []piece {
	var h rtp.Header
	p.data, p.came = bytes.Clone(p.data), cmp.Or(p.arrived, time.Now()).Add(-p.unread)
	if _, err := h.Unmarshal(p.data); err != nil || isRTCP(p.data) || h.PayloadType != o.kind {
		return []piece{p}
	}
	silence := p.came.Sub(cmp.Or(o.heard, p.came))
	if o.heard.IsZero() || h.SSRC == o.ssrc {
		if len(o.others) > 0 {
			o.contested, o.rival = true, ssrcOf(o.others[0])
			o.beside()
		}
		if h.Timestamp != o.stamp {
			o.pauses.add(silence)
		}
		o.ssrc, o.heard, o.stamp, o.others, o.bytes = h.SSRC, p.came, h.Timestamp, nil, 0
		return []piece{p}
	}
	o.others, o.bytes = append(o.others, p), o.bytes+len(p.data)+datagramOverhead
	patience := min(max(leastSilence, 2*o.pauses.usual()), senderPatience)
	if o.contested {
		patience = senderPatience
	}
	if silence < patience && o.bytes < mostUnread {
		return nil
	}
	next := h.SSRC
	restart := slices.IndexFunc(o.others, func(other piece) bool { return ssrcOf(other) != o.rival })
	if o.contested && restart >= 0 {
		next = ssrcOf(o.others[restart])
	}
	taken := slices.DeleteFunc(o.others, func(other piece) bool { return ssrcOf(other) != next })
	*o = oneSender{kind: o.kind, beside: o.beside, ssrc: next, heard: p.came, contested: o.contested && next != o.rival, rival: o.rival}
	return taken
}

func ssrcOf(p piece) uint32 { return binary.BigEndian.Uint32(p.data[8:]) }

// rest returns what waits at the end, unless that ran beside the video.
func (o *oneSender) rest() []piece {
	if o.contested {
		return nil
	}
	return o.others
}
