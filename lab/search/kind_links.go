package search

import "fmt"

// linkKinds put the whole difficulty on the viewer's own link.
var linkKinds = []Kind{
	kind("links/clean", "any capacity, behind a drop-tail queue or CoDel", func(d *draft) {
		d.link(capacity(d.anyRate()), d.delay(5, 60), d.buffer(50, 600, "droptail", "droptail", "codel", "fq_codel"))
	}),
	kind("links/thin", "little more than the base layer needs, and a new camera every half minute", func(d *draft) {
		d.camera.with("count: 2")
		d.watch("view", copies, capacity(d.between(345, 450)), d.delay(40, 100), d.jitter(1, 5), d.buffer(150, 600, "droptail", "codel")).with("hop_every: 30s")
	}),
	kind("links/steps", "capacity that changes twice", func(d *draft) {
		d.link(capacity(d.anyRate()), d.delay(5, 60), d.buffer(50, 600, "droptail", "codel"), fmt.Sprintf(
			"steps: [{at: %.1fs, %s}, {at: %.1fs, %s}]", d.between(15, 35), capacity(d.anyRate()), d.between(45, 65), capacity(d.anyRate())))
	}),
	kind("links/policer", "a token bucket that drops, with no queue to warn of it", func(d *draft) {
		d.link(capacity(d.anyRate()), d.delay(5, 60), d.buffer(80, 600, "policer"))
	}),
	kind("links/shaper", "a token bucket with a queue, which lets a burst pass unspaced", func(d *draft) {
		d.link(capacity(d.anyRate()), d.delay(5, 60), d.shaper())
	}),
	kind("links/wireless", "jitter, delivery in batches and a little loss, as on Wi-Fi or LTE", func(d *draft) {
		d.link(capacity(1.25*d.anyRate()), d.delay(10, 50), d.jitter(3, 12), fmt.Sprintf("batch: %.0fms", d.between(2, 12)), d.loss(0.05, 0.5))
	}),
	kind("links/reordering", "jitter that reorders packets", func(d *draft) {
		d.link(capacity(1.25*d.anyRate()), d.delay(40, 70), d.jitter(4, 12), "jitter_reorders: true")
	}),
	kind("links/lossy", "1 to 2% loss, near enough for repair", func(d *draft) {
		d.link(capacity(1.25*d.anyRate()), d.delay(20, 60), d.loss(1, 2))
	}),
	kind("links/far", "80 to 150 ms one way", func(d *draft) {
		d.link(capacity(d.anyRate()), d.delay(80, 150), d.jitter(1, 3))
	}),
	kind("links/far-lossy", "70 to 100 ms one way and up to 2% loss, where repair comes late", func(d *draft) {
		d.link(capacity(d.roomyRate()), d.delay(70, 100), d.jitter(1, 3), d.loss(0.5, 2))
	}),
	kind("links/antipodes", "150 to 200 ms one way: frames can be on time, though a join's round trips may not fit in 2 s", func(d *draft) {
		d.link(capacity(d.scaled(8000, 20_000)), d.delay(150, 200), d.jitter(1, 3))
	}),
	kind("links/asymmetric", "a way back that is up to twice as long as the video's, or half as long", func(d *draft) {
		there := d.scaled(40, 100)
		d.link(capacity(d.anyRate()), fmt.Sprintf("delay: %.0fms", there), "reverse: {"+d.delay(there/2+1, 2*there)+"}")
	}),
	kind("links/thin-return", "a way back of 40 to 160 kbps, in half the cases partly taken", func(d *draft) {
		rate := d.scaled(40, 160)
		back := capacity(rate) + d.oneOf("", fmt.Sprintf(", cross: [{kind: cbr, rate: %.0fkbps}]", 1+(rate-40)*d.between(0.5, 1)))
		d.link(capacity(d.anyRate()), d.delay(10, 50), "reverse: {"+back+"}")
	}),
	kind("links/lossy-return", "a way back that loses 2 to 20%", func(d *draft) {
		d.link(capacity(d.anyRate()), d.delay(10, 50), "reverse: {"+d.loss(2, 20)+"}")
	}),
	kind("links/busy-return", "a way back whose queue an upload keeps full", func(d *draft) {
		back := capacity(d.scaled(500, 3000)) + ", " + d.buffer(50, 200, "droptail") + ", " + d.download("cubic", "bbr")
		d.link(capacity(d.anyRate()), d.delay(10, 40), "reverse: {"+back+"}")
	}),
	kind("links/reno", "beside a Reno download", besideDownload("reno")),
	kind("links/cubic", "beside a CUBIC download", besideDownload("cubic")),
	kind("links/bbr", "beside a BBR download", besideDownload("bbr")),
	kind("links/hotel", "a shaped link with Wi-Fi, other guests' streams and their browsing", func(d *draft) {
		ours := 1.5 * d.anyRate()
		streams, browsing := ours*d.between(0.1, 1), ours*d.between(0.1, 0.5)
		d.link(capacity(ours+streams), d.delay(10, 50), d.shaper(), d.jitter(1, 5), "batch: 4ms", d.loss(0.05, 0.5), fmt.Sprintf(
			"cross: [{kind: cbr, rate: %.0fkbps}, {kind: onoff, rate: %.0fkbps, burst: %.1fs, idle: %.1fs}]",
			streams, browsing, d.scaled(0.3, 3), d.scaled(3, 15)))
	}),
}

// besideDownload keeps the buffer to 200 ms, so that a keyframe can be on time behind a full one.
func besideDownload(flavour string) func(*draft) {
	return func(d *draft) {
		d.link(capacity(2*d.scaled(600, 6000)), d.delay(10, 30), d.buffer(50, 200, "droptail", "droptail", "droptail", "codel"), d.download(flavour))
	}
}
