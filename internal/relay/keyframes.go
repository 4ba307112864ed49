package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// A relay decodes nothing, so of a publisher that makes no stills the only pictures that it has are keyframes.

const (
	// Keyframes are kept no closer than keptEvery, and one so near to the frame that is wanted will do.
	keptEvery = time.Second
	// They take at most cameraKeeps bytes, and an equal share of relayKeeps. The newest is kept regardless.
	cameraKeeps, relayKeeps = 8 << 20, 256 << 20
	// keyframePatience is how long a still waits for one that has been asked for.
	keyframePatience = 3 * time.Second
)

// keyframes are those of a camera's best layer, in its last minute.
type keyframes struct {
	kept     []*media.Frame
	bytes    int
	examined [media.MaxLayers]media.Index // one past the start of the last that was kept or passed over

	wantedUntil units.Instant // of a steered publisher, which as a rule makes its own stills
	demand      feed.Demand   // for a fresh one, while it has Layers
	demandUntil units.Instant
}

// keepKeyframes is called as video arrives.
func (c *camera) keepKeyframes(now units.Instant, grown media.LayerSet) {
	k, s := &c.stills.keyframes, c.publisher()
	if now >= k.demandUntil {
		c.demandKeyframe(media.NoLayer)
	}
	if s == nil || s.steered && now >= k.wantedUntil {
		k.kept, k.bytes = nil, 0
		return
	}
	for l := range media.Layer(media.MaxLayers) {
		track := &c.video.Tracks[l]
		if !grown.Has(l) || track.LastKeyframe() < k.examined[l] || arriving(track) {
			continue
		}
		if k.examined[l] = track.LastKeyframe() + 1; l < c.bestLayer(now) {
			continue
		}
		if frame := c.lastKeyframe(l); frame != nil {
			k.add(frame, min(cameraKeeps, relayKeeps/max(c.r.outlookFrom(now).claimed, 1)))
			c.demandKeyframe(media.NoLayer)
		}
	}
}

func (c *camera) bestLayer(now units.Instant) media.Layer {
	best := media.NoLayer
	for l, rung := range c.video.Ladder(now) {
		if rung.Live || rung.Resting {
			best = media.Layer(l)
		}
	}
	return best
}

// arriving reports whether more of a track's last keyframe is to come.
func arriving(track *media.Track) bool {
	p := track.At(track.Head() - 1)
	return p != nil && p.Keyframe && !p.Last
}

// lastKeyframe returns a copy of a layer's, or nil unless it is whole.
func (c *camera) lastKeyframe(l media.Layer) *media.Frame {
	track := &c.video.Tracks[l]
	first := track.At(track.LastKeyframe())
	if first == nil || !first.First || !first.Keyframe {
		return nil
	}
	frame := &media.Frame{
		Codec: first.Codec, Layer: l, Keyframe: true, Timestamp: first.Timestamp, Captured: first.Captured,
		Origin: media.Origin{Run: c.video.Timeline, Basis: c.video.Basis},
	}
	for i := track.LastKeyframe(); i < track.Head(); i++ {
		p := track.At(i)
		data, err := codec.Join(frame.Data, frame.Codec, p.Payload)
		if frame.Data = data; err != nil || p.Timestamp != frame.Timestamp {
			break
		}
		if p.Last {
			frame.Rotation = p.Rotation
			return frame
		}
	}
	return nil
}

func (k *keyframes) add(frame *media.Frame, most int) {
	drop := func(i int) {
		k.bytes -= len(k.kept[i].Data)
		k.kept = slices.Delete(k.kept, i, i+1)
	}
	if n := len(k.kept); n >= 2 && frame.Captured.Sub(k.kept[n-2].Captured) < keptEvery {
		drop(n - 1)
	}
	k.kept, k.bytes = append(k.kept, frame), k.bytes+len(frame.Data)
	for len(k.kept) > 1 && (k.bytes > most || k.kept[0].Origin.Run != frame.Origin.Run || frame.Captured.Sub(k.kept[0].Captured) > still.Kept) {
		drop(0)
	}
}

// demandKeyframe asks for one as a viewer who joins would, and so within the camera's ration. NoLayer takes that back.
func (c *camera) demandKeyframe(l media.Layer) {
	c.demandKeyframeAs(feed.Demand{Layers: media.LayerSet(0).With(l), Keyframe: l})
}

func (c *camera) demandKeyframeAs(demand feed.Demand) {
	k := &c.stills.keyframes
	if k.demand.Layers != 0 {
		c.count(k.demand, -1)
	}
	k.demand = demand
	if demand.Keyframe != media.NoLayer {
		c.count(k.demand, +1)
	}
}

// nearestKeyframe answers a call, unless a fresh keyframe would be nearer and may yet come.
func (c *camera) nearestKeyframe(now units.Instant, call *StillCall) StillNews {
	k, wanted := &c.stills.keyframes, call.began
	if k.wantedUntil = now.Add(10 * still.Kept); call.Ask.Run != 0 {
		wanted = c.video.Clock.Captured(now, call.Ask.Timestamp)
	}
	if age := call.began.Sub(wanted); age > still.Kept || age < -keptEvery {
		return StillNews{Refused: still.Gone}
	}
	var nearest *media.Frame
	distance := still.Kept
	for _, frame := range k.kept {
		if d := frame.Captured.Sub(wanted).Abs(); (d < distance || call.Ask.Run == 0 && d < still.Kept) && frame.Origin.Run == c.video.Timeline {
			nearest, distance = frame, d
		}
	}
	stale := call.Ask.Run == 0 && (nearest == nil || wanted.Sub(nearest.Captured) > media.Deadline)
	if (stale || distance > max(keptEvery, now.Sub(wanted))) && now.Sub(call.began) < keyframePatience {
		k.demandUntil = now.Add(repeatAskEvery)
		c.demandKeyframe(c.bestLayer(now))
		c.wake(now)
		return StillNews{}
	}
	if nearest == nil {
		return StillNews{Refused: still.Gone}
	}
	return StillNews{Keyframe: nearest, Offset: nearest.Captured.Sub(wanted)}
}

// awaited is where a keyframe is looked for: on a layer of one timeline, from a packet on.
type awaited struct {
	timeline uint32
	layer    media.Layer
	from     media.Index
}

// nextSmallKeyframe answers a call for a preview. It asks for a keyframe as the viewer will that follows it.
func (c *camera) nextSmallKeyframe(now units.Instant, call *StillCall) StillNews {
	ladder := c.video.Ladder(now)
	layer := max(ladder.Highest(media.Base), media.Base)
	track := &c.video.Tracks[layer]
	if call.next.timeline != c.video.Timeline || call.next.layer != layer {
		call.next = awaited{c.video.Timeline, layer, track.Head()}
	}
	if frame := c.lastKeyframe(layer); frame != nil && track.LastKeyframe() >= call.next.from {
		c.demandKeyframe(media.NoLayer)
		return StillNews{Keyframe: frame, Offset: frame.Captured.Sub(now)}
	}
	if now.Sub(call.began) >= keyframePatience {
		return StillNews{Refused: still.Gone}
	}
	c.stills.demandUntil = now.Add(repeatAskEvery)
	c.demandKeyframeAs(feed.Demand{Layers: media.LayerSet(0).With(layer), Keyframe: layer, Urgent: true})
	c.wake(now)
	return StillNews{}
}
