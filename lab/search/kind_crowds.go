package search

import "fmt"

// crowdKinds put many viewers behind one link, or one address.
var crowdKinds = []Kind{
	kind("crowds/small", "2 to 12 behind one queue", func(d *draft) {
		d.crowd(d.count(2, 12), d.anyRate(), d.plainQueue())
	}),
	kind("crowds/floor", "15 to 50 behind one queue", func(d *draft) {
		d.crowd(d.count(15, 50), d.fairShare(), d.plainQueue())
	}),
	kind("crowds/hundreds", "100 to 400 behind one queue", func(d *draft) {
		d.crowd(d.count(100, 400), d.scaled(380, 2000), d.plainQueue()).with("join: {at: 0s, over: 10s}")
	}),
	kind("crowds/no-address", "one queue, but an address each", func(d *draft) {
		d.crowd(d.dozens(), d.fairShare(), d.plainQueue(), "nat: false")
	}),
	kind("crowds/carrier-nat", "one address, but a link each", func(d *draft) {
		d.links = []group{{name: "carrier", link: []string{"shared: true"}}}
		d.camera.with("count: 2")
		d.watch("crowd", d.dozens(), assorted()...).behind = "carrier"
	}),
	kind("crowds/policer", "behind one policer", func(d *draft) {
		d.crowd(d.dozens(), d.fairShare(), d.buffer(100, 400, "policer"))
	}),
	kind("crowds/shaper", "behind one shaper", func(d *draft) {
		d.crowd(d.dozens(), d.fairShare(), d.shaper())
	}),
	kind("crowds/download", "one queue, shared with a CUBIC or BBR download", func(d *draft) {
		d.crowd(d.dozens(), 1.5*d.fairShare(), d.buffer(50, 150, "droptail", "droptail", "fq_codel"), d.download("cubic", "bbr"))
	}),
	kind("crowds/steps", "one queue, whose capacity changes", func(d *draft) {
		size := d.dozens()
		d.crowd(size, d.fairShare(), d.plainQueue(),
			fmt.Sprintf("steps: [{at: %.1fs, %s}]", d.between(35, 55), capacity(float64(size)*d.fairShare())))
	}),
	kind("crowds/real-encoders", "one queue, and the frames of real encoders", func(d *draft) {
		d.crowd(d.dozens(), 1.15*d.fairShare(), d.plainQueue())
		d.camera.with("encoder: %s", d.oneOf("x264", "libvpx", "chromium"))
	}),
	kind("crowds/starved-relay", "one queue, on a relay that is starved of CPU or reads reports late", func(d *draft) {
		d.crowd(d.dozens(), d.fairShare(), d.plainQueue())
		d.starve()
	}),
	kind("crowds/mass-join", "40 to 150 who all join within a second or three, behind one queue", func(d *draft) {
		d.crowd(d.count(40, 150), d.scaled(450, 2000), d.plainQueue()).with("join: {at: 2s, over: %.1fs}", d.between(1, 3))
	}),
}

// crowd puts viewers behind one link, with so many kbps for each, and in half the cases Wi-Fi after it.
func (d *draft) crowd(size int, each float64, keys ...string) *group {
	d.relays = 2 + d.IntN(3)
	d.camera.with("count: %d", 1+d.IntN(min(3+size/6, 12)))
	d.links = []group{{name: "uplink", link: append([]string{"shared: true", capacity(float64(size) * each), d.delay(3, 30)}, keys...)}}
	viewers := d.watch("crowd", size)
	if viewers.behind = "uplink"; d.IntN(2) == 0 {
		viewers.link = []string{"capacity: [20Mbps, 80Mbps]", "delay: 2ms", d.jitter(1, 4), fmt.Sprintf("batch: %.0fms", d.between(2, 8))}
	}
	return viewers
}

func (g generator) dozens() int { return g.count(8, 48) }

// fairShare draws a viewer's part of a link, from enough for the base layer to just enough for the top.
func (g generator) fairShare() float64 { return g.scaled(400, 5000) }

func (g generator) plainQueue() string {
	return g.buffer(80, 400, "droptail", "droptail", "codel", "fq_codel")
}

// starve slows the busiest relay for half a minute or more, at times from before the first climbs end.
func (d *draft) starve() {
	d.strike(d.between(5, 70), "relay: busiest, for: %.0fs, %s", d.between(30, 50), d.oneOf(
		fmt.Sprintf("do: stall, each: %.0fms, every: %.1fs", d.between(50, 150), d.between(0.5, 2)),
		fmt.Sprintf("do: slow_feedback, lag: %.0fms", d.between(100, 350))))
}
