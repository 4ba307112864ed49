package search

import (
	"fmt"
	"time"
)

// faultKinds keep to ordinary links, and strike the relays. Enough relays are always left to serve everyone.
var faultKinds = []Kind{
	kind("faults/lone", "one relay is killed, paused or cut off", func(d *draft) {
		d.strike(d.cluster(), "relay: busiest, %s", d.outage())
	}),
	kind("faults/cameras-relay", "the relay that a camera publishes to is lost, while others pull from it", func(d *draft) {
		d.settings = []string{"relay_capacity: 6"}
		d.strike(d.cluster(), `relay: "camera:cam-0", %s`, d.outage())
	}),
	kind("faults/together", "two of the four relays are lost at once, at times a viewer's relay and its standby", func(d *draft) {
		at := d.cluster()
		d.strike(at, "relay: busiest, %s", d.outage())
		d.strike(at, "relay: random, %s", d.outage())
	}),
	kind("faults/in-turn", "the relay that took over is lost within seconds", func(d *draft) {
		at := d.cluster()
		d.strike(at, "relay: busiest, %s", d.outage())
		d.strike(at+d.scaled(1, 6), "relay: busiest, %s", d.outage())
	}),
	kind("faults/control-down", "a relay is lost while NATS is down", func(d *draft) {
		at := d.cluster()
		d.strike(at-d.scaled(0.5, 20), "do: control_down, for: 50s")
		d.strike(at, "relay: busiest, %s", d.outage())
	}),
	kind("faults/drain", "two relays are drained, one after the other", func(d *draft) {
		at := d.cluster()
		d.strike(at, "do: drain, relay: busiest, for: 10s")
		d.strike(at+d.between(5, 20), "do: drain, relay: busiest, for: 10s")
	}),
	kind("faults/during-drain", "a relay is lost within seconds of another's drain", func(d *draft) {
		at := d.cluster()
		d.strike(at, "do: drain, relay: busiest, for: 20s")
		d.strike(at+d.scaled(0.5, 5), "relay: random, %s", d.outage())
	}),
	kind("faults/brief", "relays are paused or cut off again and again, for about as long as it takes to notice", func(d *draft) {
		for at := d.cluster(); at < 90; at += d.between(5, 15) {
			d.strike(at, "relay: busiest, for: %.2fs, do: %s", d.scaled(0.3, 2), d.oneOf("pause", "isolate"))
		}
	}),
	kind("faults/new-address", "a relay is lost among nearby viewers who change address and camera", func(d *draft) {
		d.strike(d.cluster(), "relay: busiest, %s", d.outage())
		d.watch("roaming", 4, "capacity: [800kbps, 6Mbps]", "delay: [10ms, 35ms]").with("rebind_every: 60s, hop_every: 60s")
	}),
	kind("faults/during-joins", "a relay is lost while viewers join and first climb", func(d *draft) {
		d.cluster()
		d.strike(d.scaled(1.5, 10), "relay: busiest, %s", d.outage())
	}),
	kind("faults/starved-relay", "a relay is starved of CPU, or reads reports late", func(d *draft) {
		d.cluster()
		d.starve()
	}),
	kind("faults/bad-link", "a relay is lost, and two viewers among good ones have very bad links", func(d *draft) {
		d.strike(d.cluster(), "relay: busiest, %s", d.outage())
		d.watch("bad", 2, d.awful()...).camera = mostWatched
	}),
	kind("faults/crowd", "a relay is lost whose viewers share one queue", func(d *draft) {
		d.crowd(d.dozens(), d.fairShare(), d.plainQueue())
		d.relays = 4
		d.strike(d.between(40, 70), "relay: busiest, %s", d.outage())
	}),
	kind("faults/mass-join", "50 to 200 join one camera within a second or three, and spill over the relays", func(d *draft) {
		d.cluster()
		size := d.count(50, 200)
		d.settings = []string{fmt.Sprintf("relay_capacity: %d", size/2+12)}
		rush := d.watch("rush", size, "capacity: [450kbps, 2Mbps]", "delay: [5ms, 60ms]")
		rush.with("join: {at: %.1fs, over: %.1fs}", d.between(32, 36), d.between(1, 3)).camera = mostWatched
	}),
}

// mostWatched has a whole group watch the first camera.
const mostWatched = "cam, zipf: 10"

// cluster makes four relays, and a few viewers on wired links and on cellular ones. It returns a time at which their links have become steady.
func (d *draft) cluster() (steady float64) {
	d.relays, d.duration = 4, 100*time.Second
	d.camera.with("count: 2")
	d.maybe(&d.camera.link, 0.5, "%s", d.loss(0.05, 0.3))
	d.watch("wired", 6, assorted()...)
	d.watch("cellular", 6, "capacity: [500kbps, 6Mbps]", "delay: [25ms, 70ms]", d.jitter(2, 6), "batch: 8ms", d.loss(0.2, 1.5))
	return d.between(40, 60)
}

// outage draws a fault that stops a relay's video for longer than a viewer may wait.
func (g generator) outage() string {
	cut := "do: isolate, from: " + g.oneOf("all", "all", "viewers", "cameras") + ", direction: " + g.oneOf("both", "inbound", "outbound")
	return fmt.Sprintf("for: %.1fs, %s", g.between(8, 20), g.oneOf("do: kill", "do: pause", cut))
}
