package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Bounds on what a file may ask for, so that a slip of the finger gets an
// error instead of all the memory.
const (
	maxClients = 500_000
	maxMoves   = 2_000_000
	maxPaths   = 4
)

// cameraGroup is a run of Scenario.Cameras.
type cameraGroup struct{ first, count int }

// members returns how many clients a group has.
func (r *resolver) members(group node) int {
	count := group.get("count").integer(0, maxClients, 1)
	group.get("count").require(len(r.Scenario.Cameras)+len(r.Scenario.Viewers)+count <= maxClients,
		"that makes over %d cameras and viewers", maxClients)
	if group.doc.mistake != nil {
		return 0
	}
	return count
}

// client draws what the ith camera or viewer of a group has in common with the other kind.
func (r *resolver) client(group node, kind string, in Place, i int) (Client, dice) {
	c := Client{Group: group.get("name").text, In: in}
	c.Name = fmt.Sprintf("%s-%d", c.Group, i)
	d := r.dice.of(kind).of(c.Name)
	clock := group.get("clock")
	clock.keys("offset", "drift_ppm")
	c.Clock = Clock{Offset: d.duration(clock.get("offset"), offset, 0), DriftPPM: d.draw(clock.get("drift_ppm"), drift, 0)}
	paths := pathsOf(group)
	c.Path, c.Seed = r.path(paths[0], d), d.seed
	for i, other := range paths[1:] {
		c.OtherPaths = append(c.OtherPaths, OtherPath{Path: r.path(other, d.of(fmt.Sprint("path ", i+1)))})
	}
	if metered := group.get("metered"); metered.boolean(false) {
		if metered.require(len(paths) > 1, "keeps the last of several paths for rescue; give paths, as in [[dish], [lte]]"); len(paths) > 1 {
			c.OtherPaths[len(paths)-2].Metered = true
		}
	}
	return c, d
}

// pathsOf returns a group's one path, or its several.
func pathsOf(group node) []node {
	one, several := group.get("path"), group.get("paths")
	several.require(!several.present() || !one.present(), "stands in for path; give one or the other")
	if paths := several.items(); len(paths) >= 1 && len(paths) <= maxPaths {
		return paths
	}
	several.require(!several.present(), "must be one to %d paths, as in [[lte], [dish]]", maxPaths)
	return []node{one}
}

// address gives each of a client's paths its public address. nearest returns the link of a path that is nearest the relay, if it has any.
func (r *resolver) address(c *Client, nearest func(path []int) []int) {
	c.Address = r.addresses.next(r.nat(nearest(c.Path)))
	for i, other := range c.OtherPaths {
		c.OtherPaths[i].Address = r.addresses.next(r.nat(nearest(other.Path)))
	}
}

func firstLink(path []int) []int { return path[:min(1, len(path))] }
func lastLink(path []int) []int  { return path[max(0, len(path)-1):] }

// nat returns the name of the link whose one public address a client shows,
// given the part of its path that is nearest the relay, or "" if it has its own.
func (r *resolver) nat(nearest []int) string {
	for _, index := range nearest {
		if link := r.Scenario.Links[index]; link.Shared && r.links.get(link.Name).get("nat").boolean(true) {
			return link.Name
		}
	}
	return ""
}

func (r *resolver) cameras(group node) {
	group.keys("name", "count", "path", "layers", "fps", "keep_every", "encoder", "scene", "frame_spread", "keyframe_ratio", "keyframe_every",
		"keyframes_on_request", "encode_delay", "still", "declares_layers", "adapts_rate", "all_layers", "passed", "clock", "in", "paths", "metered")
	s, in := r.Scenario, r.home(group)
	count := r.members(group)
	r.groups[group.get("name").text] = cameraGroup{len(s.Cameras), count}
	for i := range count {
		client, d := r.client(group, "camera", in, i)
		r.address(&client, lastLink)
		camera := Camera{
			Client:             client,
			Layers:             layersOf(group.get("layers"), d),
			FPS:                d.draw(group.get("fps"), frameRate, 30),
			FrameSpread:        d.draw(group.get("frame_spread"), share, 0.15),
			KeyframeRatio:      d.draw(group.get("keyframe_ratio"), multiplier, 4),
			KeyframeEvery:      d.duration(group.get("keyframe_every"), period, 10*time.Second),
			KeyframesOnRequest: group.get("keyframes_on_request").boolean(true),
			EncodeDelay:        d.duration(group.get("encode_delay"), span, 0),
			Still:              stillOf(group, d, s.Duration),
			DeclaresLayers:     group.get("declares_layers").boolean(false),
			Passed:             group.get("passed").boolean(false),
			AdaptsRate:         group.get("adapts_rate").boolean(false),
			AllLayers:          group.get("all_layers").boolean(false),
		}
		camera.KeepEvery = stridesOf(group.get("keep_every"), len(camera.Layers))
		camera.useEncoder(group, s.Duration)
		s.Cameras = append(s.Cameras, camera)
	}
}

func layersOf(n node, d dice) []units.Bitrate {
	if !n.present() {
		return []units.Bitrate{300 * units.Kbps, 1200 * units.Kbps, 3500 * units.Kbps}
	}
	var layers []units.Bitrate
	for i, item := range n.items() {
		layers = append(layers, units.Bitrate(math.Round(d.draw(item, layerRate, 0))))
		item.require(item.present(), "must be %s", rate.example)
		item.require(i == 0 || layers[i] > layers[i-1], "must be more than the layer before; list the lowest first")
	}
	n.require(len(layers) >= 1 && len(layers) <= media.MaxLayers, "has %d rates; give one to %d", len(layers), media.MaxLayers)
	return layers
}

// MaxStride is the most pictures that a camera may capture for each frame of a layer.
const MaxStride = 8

func stridesOf(n node, layers int) (strides []int) {
	for i, item := range n.items() {
		strides = append(strides, item.integer(1, MaxStride, 1))
		item.require(i == 0 || strides[i] <= strides[i-1], "must be no more than the layer before; a higher layer has no fewer frames")
	}
	n.require(!n.present() || len(strides) == layers, "has %d numbers; give one for each of the %d layers", len(strides), layers)
	return strides
}

func (r *resolver) viewers(group node) {
	group.keys("name", "count", "path", "watch", "join", "leave", "rebind_every", "hop_every", "reports_per_second", "clock",
		"client", "first_visit", "carrier", "one_connection", "in", "paths", "metered", "deadline")
	s, in := r.Scenario, r.home(group)
	favour := r.popularity(group.need("watch", "{cameras: cam}"))
	for i := range r.members(group) {
		client, d := r.client(group, "viewer", in, i)
		r.address(&client, firstLink)
		nat := r.nat(firstLink(client.Path))
		v := Viewer{Client: client, Leave: s.Duration, ReportsPerSecond: group.get("reports_per_second").integer(1, 1000, UsualReportsPerSecond)}
		v.Program, v.FirstVisit = choice(group.get("client"), Go, Go, Chromium, Firefox), group.get("first_visit").boolean(false)
		group.get("first_visit").require(!v.FirstVisit || v.InBrowser(), "is for a browser; add client: chromium")
		if choice(group.get("carrier"), UDP, UDP, WebSocket) == WebSocket {
			v.Carrier = WebSocket
		}
		v.OneConnection = group.get("one_connection").boolean(false)
		group.get("one_connection").require(!v.OneConnection || v.OverTCP(), "is for a WebSocket; add carrier: websocket")
		if limit := group.get("deadline").duration(deadline, liveDeadline); limit > liveDeadline {
			v.Deadline = limit
		}
		if leave := group.get("leave"); leave.present() {
			leave.need("at", "5m")
			v.Leave = min(v.Leave, moment(leave, d, 0))
		}
		join := moment(group.get("join"), d, 5*time.Second)
		if join < v.Leave {
			choices := d.of("watch").rand()
			v.Watches = []Watch{{join, favour.first + favour.pick(choices, -1)}}
			for _, at := range r.poisson(group.get("hop_every"), d, join, v.Leave) {
				if current := v.Watches[len(v.Watches)-1].Camera - favour.first; favour.count > 1 {
					v.Watches = append(v.Watches, Watch{at, favour.first + favour.pick(choices, current)})
				}
			}
		}
		for _, at := range r.poisson(group.get("rebind_every"), d, join, v.Leave) {
			v.Rebinds = append(v.Rebinds, Rebind{at, r.addresses.next(nat)})
		}
		s.Viewers = append(s.Viewers, v)
	}
}

// moment draws a time from {at, over}.
func moment(n node, d dice, over time.Duration) time.Duration {
	n.keys("at", "over")
	at, over := n.get("at").duration(span, 0), n.get("over").duration(span, over)
	return at + time.Duration(d.of(n.name).rand().Float64()*float64(over))
}

// poisson draws times that lie a mean of n apart, or none if n is absent.
func (r *resolver) poisson(n node, d dice, from, until time.Duration) (times []time.Duration) {
	mean, random := n.duration(period, 0), d.of(n.name).rand()
	for at := from; mean > 0 && n.doc.mistake == nil; r.moves++ {
		if at += 1 + time.Duration(random.ExpFloat64()*float64(mean)); at >= until {
			break
		}
		n.require(r.moves < maxMoves, "that makes over %d hops and rebinds; make it longer", maxMoves)
		times = append(times, at)
	}
	return times
}

// popularity is a Zipf distribution over a group of cameras.
type popularity struct {
	cameraGroup
	upTo []float64 // the weight of each camera and all before it
}

func (r *resolver) popularity(watch node) popularity {
	watch.keys("cameras", "zipf")
	name := watch.need("cameras", "cam")
	group, known := r.groups[name.word("")]
	name.require(known, "there is no camera group %q; the groups are %s", name.text,
		cmp.Or(strings.Join(slices.Sorted(maps.Keys(r.groups)), ", "), "none"))
	name.require(group.count > 0, "the group %q has no cameras", name.text)
	p, exponent, sum := popularity{cameraGroup: group}, number(0, 10).read(watch.get("zipf"), 0), 0.0
	for rank := range group.count {
		sum += math.Pow(float64(rank+1), -exponent)
		p.upTo = append(p.upTo, sum)
	}
	return p
}

// pick draws a camera's rank, other than the one given.
func (p popularity) pick(random *rand.Rand, except int) int {
	for {
		if rank := sort.SearchFloat64s(p.upTo, random.Float64()*p.upTo[p.count-1]); rank != except {
			return rank
		}
	}
}
