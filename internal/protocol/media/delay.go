package media

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// SourceDelay is what a picture's age is made of when its publisher gets it.
// Capture times already include it. It travels beside them so that, when the
// source is to blame, people can be told what to change.
type SourceDelay struct {
	// Backlog is how far the source has fallen behind its own timestamps.
	Backlog time.Duration `json:"backlog,omitempty"`
	// RoundTrip is the source's connection's. It bounds the delay one way, which cannot be seen.
	RoundTrip time.Duration `json:"round_trip,omitempty"`
	// Latency is what the two ends of an SRT connection agreed to hold back.
	Latency time.Duration `json:"latency,omitempty"`
	// Reordering is how long the source's encoder and our decoder hold pictures back: for B-frames, or to look ahead.
	Reordering time.Duration `json:"reordering,omitempty"`
	// Reported is what the source's own clock shows beyond the other parts.
	Reported time.Duration `json:"reported,omitempty"`
	// Declared is what the operator says came before.
	Declared time.Duration `json:"declared,omitempty"`
	// Decoding is finding the end of a frame, and decoding it.
	Decoding time.Duration `json:"decoding,omitempty"`

	// Overloaded says that most of Backlog grew while the publisher's own decoder had no time to spare.
	Overloaded bool `json:"overloaded,omitempty"`
	// Waited says that most of Reordering is known only as a wait in that decoder, which a slow one causes too.
	Waited bool `json:"waited,omitempty"`

	// Unexplained and Uplink come after all that, and are no part of the Total. The sender sets them, in a delay that was explained
	// to it: how much older the last frame was when it was written, and the round trip to the relay with its queue.
	Unexplained time.Duration `json:"unexplained,omitempty"`
	Uplink      time.Duration `json:"uplink,omitempty"`
	// Stale is set by the sender: the last frame was too old to cross its uplink by the time it was encoded.
	Stale bool `json:"stale,omitempty"`

	// Doubted is no delay. It says that pictures come, and none is sent because they are not known to be whole.
	Doubted bool `json:"doubted,omitempty"`
}

// delayPart is one part of a SourceDelay, in words.
type delayPart struct {
	length        time.Duration
	cause, remedy string // the length goes where the cause has %v
}

func (d SourceDelay) parts() [9]delayPart {
	backlog := delayPart{d.Backlog, "the source's timestamps are %v behind", "lower the source's bitrate, mend its link or its clock, or restart it"}
	if d.Overloaded {
		backlog = delayPart{d.Backlog, "steadycast camera decodes too slowly, and is up to %v behind", "send smaller pictures or fewer, or give steadycast camera a faster core"}
	}
	reordering := delayPart{d.Reordering, "the source's frame threads, B-frames or lookahead cost %v", "turn off B-frames and lookahead in the source's encoder, as with -tune zerolatency -bf 0, and give x265 frame-threads=1"}
	if d.Waited {
		reordering.cause = "pictures wait %v in the decoder, either for the source's B-frames or for want of CPU"
		reordering.remedy += ", or give steadycast camera a faster core"
	}
	return [...]delayPart{
		backlog,
		{d.RoundTrip, "the source's link has a round trip of up to %v", "run steadycast camera nearer the source"},
		{d.Latency, "RIST or SRT holds pictures back for %v", "lower SRT's latency at both ends, as in ?latency=40000, or RIST's, as in ?buffer=100"},
		reordering,
		{d.Reported, "by its own clock the source sends pictures %v late", "put the source in its low-latency mode, and with --source-clock check that its clock is right"},
		{d.Declared, "--source-delay says that pictures come %v old", "shorten the way from the lens, then lower --source-delay"},
		{d.Decoding, "receiving and decoding a picture takes %v", "raise the source's frame rate, or send RTMP"},
		{d.Unexplained, "pictures lose %v before they are sent, for a cause that is not known", "check the CPU of the computer that encodes them, and the source's link"},
		{d.Uplink, "the camera's uplink takes %v to the relay and back", "use a nearer relay, or a quicker uplink"},
	}
}

// Total returns the sum of the parts.
func (d SourceDelay) Total() time.Duration {
	return d.Backlog + d.RoundTrip + d.Latency + d.Reordering + d.Reported + d.Declared + d.Decoding
}

// onward is the least that encoding, a relay and a viewer need between them.
const onward = 50 * time.Millisecond

// Late reports whether pictures have no chance of being on time when they set out.
func (d SourceDelay) Late() bool { return d.Stale || PastLive(d.Total()) }

// Withheld reports whether the camera is there, and sends no live picture because it is Late or Doubted.
func (d SourceDelay) Withheld() bool { return d.Doubted || d.Late() }

// WorthMending reports whether the source and its uplink take so much of the time that distant viewers will feel it.
func (d SourceDelay) WorthMending() bool { return d.Total()+d.Unexplained+d.Uplink >= Deadline/3 }

// Explain names the largest part, and what would shorten it. It goes on to the next largest while the rest would be late by themselves.
// Both are empty if the parts are too short to be anything's cause.
func (d SourceDelay) Explain() (cause, remedy string) {
	if !d.WorthMending() {
		return "", ""
	}
	parts, rest := d.parts(), d.Total()+d.Unexplained+d.Uplink
	ranked := parts[:]
	if d.Overloaded { // it comes first, since pictures that wait for the decoder swell other parts too
		ranked = parts[1:]
	}
	slices.SortStableFunc(ranked, func(a, b delayPart) int { return cmp.Compare(b.length, a.length) })
	var causes, remedies []string
	for _, p := range parts {
		causes, remedies = append(causes, strings.Replace(p.cause, "%v", p.length.Round(time.Millisecond).String(), 1)), append(remedies, p.remedy)
		if rest -= p.length; !PastLive(rest) {
			break
		}
	}
	return strings.Join(causes, ", and "), strings.Join(remedies, "; and ")
}

// Plausible reports whether d is safe to add up. It may have come from anybody.
func (d SourceDelay) Plausible() bool {
	const longest = 100_000 * time.Hour
	parts := d.parts()
	return !slices.ContainsFunc(parts[:], func(p delayPart) bool { return p.length < 0 || p.length > longest })
}

// AdoptDelay takes the publisher's account of its source. It stands for toldFor unless told again.
func (c *Camera) AdoptDelay(now units.Instant, d SourceDelay) { c.delay, c.delayAt = d, now }

// Delay returns the publisher's account of its source, which is zero if it gives none.
func (c *Camera) Delay(now units.Instant) SourceDelay {
	if now.Sub(c.delayAt) >= toldFor {
		return SourceDelay{}
	}
	return c.delay
}
