package search

import "fmt"

// cameraKinds put the difficulty on the camera's side: its encoder, or its uplink.
var cameraKinds = []Kind{
	kind("cameras/late", "pictures that are 120 to 190 ms old when they leave the camera", func(d *draft) {
		d.camera.with("encode_delay: %.0fms", d.between(120, 190))
		d.camera.link = []string{capacity(12_000), d.delay(10, 20)}
		d.link(capacity(1.25*d.anyRate()), d.delay(25, 50), d.jitter(1, 3))
	}),
	kind("cameras/x264", "frame sizes recorded from x264", realEncoder("moving", "x264")),
	kind("cameras/libvpx", "frame sizes recorded from libvpx", realEncoder("moving", "libvpx")),
	kind("cameras/chromium", "frame sizes recorded from Chromium", realEncoder("moving", "chromium")),
	kind("cameras/agent", "frame sizes recorded from our own agent", func(d *draft) {
		realEncoder("moving", "agent-x264", "agent-libvpx")(d)
		d.camera.with("declares_layers: true")
	}),
	kind("cameras/changing-scene", "a real encoder, and a scene that rests and then moves", realEncoder("mixed", "x264", "libvpx")),
	kind("cameras/chromium-still", "Chromium on a still scene, which sends large frames after each keyframe", realEncoder("still", "chromium")),
	kind("cameras/own-keyframes", "an encoder that ignores requests for keyframes", func(d *draft) {
		d.camera.with("keyframes_on_request: false, keyframe_every: %.1fs", d.between(1, 4))
		d.link(capacity(d.anyRate()), d.delay(5, 50))
	}),
	kind("cameras/tight-uplink", "an uplink that carries only some layers, or barely all", func(d *draft) {
		d.uplink(capacity(d.tightUplink()), d.buffer(80, 400, "droptail", "droptail", "codel"))
	}),
	kind("cameras/shaped-uplink", "a tight uplink behind a shaper", func(d *draft) {
		d.uplink(capacity(d.tightUplink()), d.shaper())
	}),
	kind("cameras/cellular-uplink", "an uplink with jitter, batches and loss, whose capacity changes", func(d *draft) {
		d.uplink(capacity(1.2*d.tightUplink()), d.jitter(2, 6), "batch: 8ms", d.loss(0.1, 1),
			fmt.Sprintf("steps: [{at: %.1fs, %s}]", d.between(20, 60), capacity(1.2*d.tightUplink())))
	}),
	kind("cameras/upload", "an uplink shared with a CUBIC or BBR upload", func(d *draft) {
		d.uplink(capacity(3*d.tightUplink()), d.buffer(50, 150, "droptail"), d.download("cubic", "bbr"))
	}),
	kind("cameras/awful-viewer", "a tight uplink, and one viewer whose link makes it ask for keyframes", func(d *draft) {
		d.uplink(capacity(d.tightUplink()))
		d.watch("awful", 1, d.awful()...)
	}),
}

func realEncoder(scene string, encoders ...string) func(*draft) {
	return func(d *draft) {
		d.camera.with("encoder: %s, scene: %s", d.oneOf(encoders...), scene)
		d.link(capacity(1.15*d.anyRate()), d.delay(10, 50))
	}
}

// uplink replaces the camera's link, and has it watched over links that limit nothing.
func (d *draft) uplink(keys ...string) {
	d.camera.link = append(keys, d.delay(10, 40))
	d.watch("view", 2, fibre...)
}

// tightUplink draws a capacity that carries some of the layers with little to spare.
func (g generator) tightUplink() float64 {
	return carrying(usualLayers[:1+g.IntN(len(usualLayers))]) * g.scaled(1.1, 1.8)
}
