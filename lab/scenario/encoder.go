package scenario

import (
	"time"

	"github.com/steadycast/steadycast/lab/encoder"
)

// stillShare is what the ideal encoder makes of a still scene, unless the file says otherwise.
const stillShare = 0.1

// useEncoder gives a camera the real encoder that its group names, if it does.
func (c *Camera) useEncoder(group node, duration time.Duration) {
	const ideal = "ideal"
	name := choice(group.get("encoder"), ideal, append([]encoder.Name{ideal}, encoder.Names...)...)
	if name == ideal {
		return
	}
	sizes := []node{group.get("frame_spread"), group.get("keyframe_ratio")}
	for _, spell := range group.get("still").items() {
		sizes = append(sizes, spell.get("share"))
	}
	for _, n := range sizes {
		n.require(!n.present(), "is for the ideal encoder, and %s has sizes of its own; take out one of the two", name)
	}
	if group.doc.mistake != nil {
		return
	}
	// A smaller keyframe makes more time feasible, so of two scenes the stricter is taken.
	base := name.Model(c.Layers[0])
	c.Encoder, c.FrameSpread, c.KeyframeRatio = name, 0, base.KeyframeRatio(c.Motion(0) < 1)
	for _, s := range c.Still {
		for _, at := range []time.Duration{s.At, s.At + s.For} {
			if at < duration {
				c.KeyframeRatio = min(c.KeyframeRatio, base.KeyframeRatio(c.Motion(at) < 1))
			}
		}
	}
}

// stillOf returns the spells in which a camera's scene is at rest.
func stillOf(group node, d dice, duration time.Duration) (spells []Still) {
	for _, item := range group.get("still").items() {
		item.keys("at", "for", "share")
		spells = append(spells, Still{
			At:    d.duration(item.need("at", "10s"), span, 0),
			For:   d.duration(item.need("for", "20s"), period, 0),
			Share: d.draw(item.get("share"), share, stillShare),
		})
	}
	scene := choice(group.get("scene"), "moving", "moving", "still", "mixed")
	group.get("scene").require(scene == "moving" || len(spells) == 0, "and still both say when the scene rests; take out one of the two")
	switch scene {
	case "still":
		return []Still{{For: duration, Share: stillShare}}
	case "mixed":
		random := d.of("scene").rand()
		spell := func() time.Duration { return 10*time.Second + time.Duration(random.Int64N(int64(30*time.Second))) }
		for at := time.Duration(random.IntN(2)) * spell(); at < duration; {
			rest := spell()
			spells, at = append(spells, Still{At: at, For: rest, Share: stillShare}), at+rest+spell()
		}
	}
	return spells
}
