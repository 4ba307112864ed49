package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// afterSpell is the calm that follows a spell. It outlasts the longest that anything is remembered on purpose.
const afterSpell = 7 * time.Minute

// Spell makes up a bad spell of any kind, and calm after it. What no scenario can say is in the
// plan's comments, each a word and its times, for the recovery test of package sim to act out:
//
//	# calm AT            nothing goes wrong, and nobody changes address, from then on
//	# uptime FOR         the relays have been up for so long
//	# quit AT FOR        the encoder says goodbye, and another starts
//	# unplug AT FOR      the same without a word
//	# sleep AT FOR       every viewer's process is frozen
//
// Random loss and jitter cannot come and go in a scenario, so they are mild and stay. Distances
// stay within what needs no --max-asymmetry, and a link has at most five viewers: crowds have their own search.
func Spell(seed uint64) Plan {
	s := &spell{generator: generator{rand.New(rand.NewPCG(seed, 0x5be11))}}
	s.Plan = Plan{seed: uint64(s.Uint32()), relays: []int{1, 1, 2, 3, 4}[s.IntN(5)]}
	s.from = s.between(3, 30)
	s.until = s.from + s.scaled(2, 60)

	// Each place is hit now and then, and one of them for certain.
	const viewers, uplink, encoder, relays, backbone, sleep, places = 0, 1, 2, 3, 4, 5, 6
	certain := []int{viewers, viewers, viewers, uplink, uplink, encoder, relays, relays, backbone, sleep}[s.IntN(10)]
	var hit [places]bool
	for place := range hit {
		hit[place] = place == certain || s.IntN(6) == 0
	}
	if hit[backbone] {
		s.relays = max(s.relays, 2)
	}
	layers := s.film(hit[uplink], hit[encoder])
	seats := s.watch(layers, hit[viewers])
	s.cluster(layers, seats, hit[relays], hit[backbone])
	if hit[sleep] {
		at, lasts := s.span()
		s.note("sleep %.3fs %.3fs", at, lasts)
	}
	if s.IntN(2) == 0 {
		s.note("uptime %v", s.uptime())
	}
	s.note("calm %.3fs", s.until)
	s.duration = time.Duration(s.until)*time.Second + afterSpell
	return s.Plan
}

// spell is a plan in the making, in which all trouble lies between two times.
type spell struct {
	generator
	Plan
	from, until float64
}

func (s *spell) note(format string, args ...any) {
	s.settings = append(s.settings, "# "+fmt.Sprintf(format, args...))
}

// span draws a part of the spell. Half of all last to its end.
func (s *spell) span() (at, lasts float64) {
	lasts = s.scaled(0.2, s.until-s.from)
	if s.IntN(2) == 0 {
		return s.until - lasts, lasts
	}
	return s.between(s.from, s.until-lasts), lasts
}

// turns cuts the spell into a few parts, and calls do with the start of each and how long its trouble lasts.
func (s *spell) turns(do func(at, lasts float64)) {
	count := []int{1, 1, 1, 2, 3, 6}[s.IntN(6)]
	each := (s.until - s.from) / float64(count)
	for i := range count {
		lasts := each * s.between(0.1, 0.95)
		do(s.from+float64(i+1)*each-lasts, lasts)
	}
}

func (s *spell) film(badUplink, restarts bool) []float64 {
	camera, layers := s.encoder("cam")
	if s.IntN(5) == 0 {
		camera, layers = group{name: "cam"}, usualLayers
		camera.with("encoder: %s", s.oneOf("x264", "libvpx", "chromium", "agent-x264, declares_layers: true", "agent-libvpx, declares_layers: true"))
	}
	if !strings.Contains(strings.Join(camera.traits, ""), "keyframe_every") {
		s.maybe(&camera.traits, 0.5, "keyframe_every: %.1fs", s.scaled(0.6, 300))
	}
	at, lasts := s.span()
	s.maybe(&camera.traits, 0.1, "still: [{at: %.3fs, for: %.3fs}]", at, lasts)
	rate := carrying(layers) * s.scaled(1.2, 4)
	if s.IntN(5) == 0 {
		rate = carrying(layers[:1+s.IntN(len(layers))]) * s.scaled(1.1, 1.8)
	}
	camera.link = s.link(rate, wire(layers[0]), 40, badUplink)
	s.cameras = []group{camera}
	if restarts {
		s.turns(func(at, lasts float64) { s.note("%s %.3fs %.3fs", s.oneOf("quit", "unplug"), at, lasts) })
	}
	return layers
}

// watch adds the viewers, and returns how many there are.
func (s *spell) watch(layers []float64, bad bool) (seats int) {
	for i := range 2 {
		v, count := group{name: fmt.Sprintf("view%c", 'a'+i), camera: "cam"}, 1
		if i == 1 && s.IntN(8) == 0 {
			count = 2 + s.IntN(4)
			v.with("count: %d", count).link = []string{"shared: true"}
		}
		rate := wire(layers[s.IntN(len(layers))]) * s.scaled(1.25, 3)
		v.link = append(v.link, s.link(rate*float64(count), wire(layers[0]), 70, bad)...)
		at, over := []float64{1, 1, 1, s.between(1, s.until-1)}[s.IntN(4)], 1.0
		if count == 3 || count == 5 { // these come one by one
			over = s.until - at
		}
		v.with("join: {at: %.1fs, over: %.3gs}", at, over)
		s.maybe(&v.traits, 0.3, "carrier: websocket")
		s.maybe(&v.traits, 0.1, "rebind_every: %.0fs", s.scaled(5, 40))
		s.maybe(&v.traits, 0.1, "reports_per_second: %s", s.oneOf("5", "10", "50"))
		s.clock(&v.traits)
		s.viewers, seats = append(s.viewers, v), seats+count
	}
	return seats
}

// link draws a link that has so much capacity in the calm.
func (s *spell) link(rate, base, farthest float64, bad bool) []string {
	delay := s.scaled(3, farthest)
	keys := []string{fmt.Sprintf("delay: %.0fms", delay)}
	s.maybe(&keys, 0.8, "%s", s.oneOf(
		s.buffer(50, 2000, "droptail"), s.buffer(15, 100, "droptail"), s.buffer(100, 1000, "codel", "fq_codel"), s.buffer(80, 600, "policer"), s.shaper()))
	s.maybe(&keys, 0.25, "%s", s.jitter(1, 8))
	s.maybe(&keys, 0.1, "batch: %.0fms", s.between(2, 12))
	s.maybe(&keys, 0.15, "%s", s.loss(0.05, 0.5))
	if !bad {
		return append(keys, capacity(rate))
	}
	// The link need not come back as it was.
	keys = append(keys, capacity(rate*[]float64{1, 1, 1, s.scaled(0.3, 3)}[s.IntN(4)]))
	steps := []string{fmt.Sprintf("{at: %.3fs, %s}", s.until, capacity(rate))}
	for _, trouble := range s.Perm(8)[:1+s.IntN(2)] {
		at, lasts := s.span()
		switch {
		case trouble < 3 && len(steps) == 1:
			steps = s.dips(0.1*base, rate)
		case trouble == 3:
			keys = append(keys, s.outages())
		case trouble == 4:
			flow := s.oneOf(fmt.Sprintf("kind: tcp, flows: %d, flavour: %s", 1+s.IntN(4), s.oneOf("reno", "cubic", "bbr")),
				fmt.Sprintf("kind: cbr, rate: %.0fkbps", rate*s.between(0.3, 1.5)),
				fmt.Sprintf("kind: onoff, rate: %.0fkbps, burst: %.1fs, idle: %.1fs", rate*s.between(0.5, 2), s.scaled(0.2, 3), s.scaled(0.5, 5)))
			keys = append(keys, fmt.Sprintf("cross: [{%s, from: %.3fs, until: %.3fs}]", flow, s.from, s.until))
		case trouble == 5:
			keys = append(keys, fmt.Sprintf("routes: [{at: %.3fs, %s}, {at: %.3fs, %s}]", at, s.delay(20, 600), at+lasts,
				s.oneOf(fmt.Sprintf("delay: %.0fms", delay), s.delay(3, farthest))))
		case trouble == 6:
			back := s.scaled(500, 5000)
			keys = append(keys, fmt.Sprintf("reverse: {%s, steps: [{at: %.3fs, %s}, {at: %.3fs, %s}]}", capacity(back), at, capacity(s.scaled(2, 60)), at+lasts, capacity(back)))
		case len(steps) == 1:
			steps = s.dips(0.1*base, base)
			steps[len(steps)-1] = fmt.Sprintf("{at: %.3fs, %s}", s.until, capacity(rate))
		}
	}
	return append(keys, "steps: ["+strings.Join(steps, ", ")+"]")
}

// dips draws steps that fall as far as least, and each time come back to rate.
func (s *spell) dips(least, rate float64) (steps []string) {
	s.turns(func(at, lasts float64) {
		steps = append(steps, fmt.Sprintf("{at: %.3fs, %s}", at, capacity(s.scaled(least, rate))), fmt.Sprintf("{at: %.3fs, %s}", at+lasts, capacity(rate)))
	})
	return steps
}

func (s *spell) outages() string {
	var outages []string
	s.turns(func(at, lasts float64) { outages = append(outages, fmt.Sprintf("{at: %.3fs, for: %.3fs}", at, lasts)) })
	return "outages: [" + strings.Join(outages, ", ") + "]"
}

// cluster draws what happens to the relays and between them. Any number of them may be down at once.
func (s *spell) cluster(layers []float64, seats int, faults, badBackbone bool) {
	if s.relays > 1 && (badBackbone || s.IntN(2) == 0) {
		// The viewers cannot all sit at the camera's relay.
		s.settings = append(s.settings, fmt.Sprintf("relay_capacity: %d", max(1, seats-1)))
	}
	backbone := []string{s.delay(1, 15)}
	if rate := carrying(layers) * s.scaled(3, 30); badBackbone {
		dips := fmt.Sprintf("%s, %s, steps: [%s]", capacity(rate), s.buffer(20, 300, "droptail", "codel"), strings.Join(s.dips(0.1*layers[0], rate), ", "))
		backbone = append(backbone, s.oneOf(dips, s.outages()))
	}
	s.settings = append(s.settings, "backbone: {"+strings.Join(backbone, ", ")+"}")
	for i := 1 + s.IntN(4); faults && i > 0; i-- {
		at, lasts := s.span()
		s.faults = append(s.faults, fmt.Sprintf("at: %.3fs, for: %.3fs, %s", at, lasts, s.relayFault()))
	}
	at, lasts := s.span()
	s.maybe(&s.faults, 0.4, "do: control_down, %s", s.oneOf("at: 0s", fmt.Sprintf("at: %.3fs", at), fmt.Sprintf("at: %.3fs, for: %.3fs", at, lasts)))
}

// uptime draws one of the ages that relays are promised to work at, or one at which a clock comes round during the case.
func (s *spell) uptime() time.Duration {
	const day, reference, stamp = 24 * time.Hour, (1 << 24) * 64 * time.Millisecond, (1 << 32) * time.Millisecond
	ahead := time.Duration(s.between(0, s.until+30)) * time.Second
	return []time.Duration{time.Hour, 7 * day, 13 * day, 50 * day, reference/2 - ahead, reference - ahead, stamp - ahead}[s.IntN(7)]
}
