package overview

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/relay"
)

// Fleet is the whole of a cluster of which a page shows part, by its relays' beats.
type Fleet struct {
	Relays  int `json:"relays"`
	Ready   int `json:"ready"`
	Viewers int `json:"viewers"`
	Cameras int `json:"cameras"`
}

// PartOf makes the view a page of a fleet.
func (c *Cluster) PartOf(fleet []relay.Load) {
	c.Fleet, c.Zones = &Fleet{Relays: len(fleet)}, Zones(fleet)
	for _, r := range fleet {
		if c.Fleet.Viewers, c.Fleet.Cameras = c.Fleet.Viewers+r.Viewers, c.Fleet.Cameras+r.Cameras; r.Ready {
			c.Fleet.Ready++
		}
	}
}

// Omitted adds up the cameras that a view leaves out. One that has gone counts while viewers wait for it.
type Omitted struct {
	Cameras int                  `json:"cameras"`
	Viewers [media.MaxLayers]int `json:"viewers"` // on each layer
}

func (o Omitted) plus(more Omitted) Omitted {
	return Omitted{o.Cameras + more.Cameras, add(o.Viewers, more.Viewers)}
}

// KeepCameras keeps the n that are most watched, and the n that are most delayed.
func (c *Cluster) KeepCameras(n int) {
	kept := map[string]bool{}
	keep := func(cameras []Camera, by func(Camera) int64) {
		slices.SortStableFunc(cameras, func(a, b Camera) int { return cmp.Compare(by(b), by(a)) })
		for _, camera := range cameras[:min(n, len(cameras))] {
			kept[camera.Name] = true
		}
	}
	keep(slices.Clone(c.Cameras), func(c Camera) int64 { return int64(total(c.Viewers)) })
	keep(slices.DeleteFunc(slices.Clone(c.Cameras), func(c Camera) bool { return c.Cause == "" }), func(c Camera) int64 { return c.AgeMs })
	for _, camera := range c.Cameras {
		if !kept[camera.Name] && (camera.Relay != "" || total(camera.Viewers) > 0) {
			c.Omitted = c.Omitted.plus(Omitted{1, camera.Viewers})
		}
	}
	c.Cameras = slices.DeleteFunc(c.Cameras, func(c Camera) bool { return !kept[c.Name] })
}
