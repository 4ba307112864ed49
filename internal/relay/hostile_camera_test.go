package relay_test

import (
	"bytes"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

var cameraStreams = []session.Stream{{SSRC: 10, RTX: 11}, {SSRC: 12, RTX: 13}, {SSRC: 14, RTX: 15}}

// A lying camera is in one of these moods for a few seconds at a time. Some are honest.
const (
	misdates = 1 + iota
	claimsDelay
	skipsBase
	skipsFrames
	withholdsKeyframes
	sendsOnlyKeyframes
	firstMangling, lastMangling   = 7, 10
	firstBadParity, lastBadParity = 9, 11
	claimsDisplaced               = 12
	cameraMoods                   = 14
)

// camera is a publisher that follows the protocol well enough to get deep into a relay.
type camera struct {
	*world
	relay        *node
	name         string
	id           session.ID
	terms        session.Terms
	delay        time.Duration
	steered, bad bool
	mood         int

	codec    media.Codec
	layers   int
	rates    [media.MaxLayers]units.Bitrate // what it sends
	rungs    media.Ladder                   // and what it says
	interval time.Duration
	asked    [media.MaxLayers]bool // for a keyframe
	frames   int

	began       units.Instant
	zero, stamp media.Timestamp
	skew, step  time.Duration // of the clock that it tells, and between stamps if they do not follow that
	timeline    uint32
	epoch       control.Epoch
	serial      uint32

	seqs, rtxSeqs [media.MaxLayers]uint16
	transportSeq  uint16
	splitter      codec.Splitter
	lastSecond    [media.MaxLayers][]sentFrame
}

// startCamera starts one, which another may replace on either relay.
func (w *world) startCamera(n *node, name string, bad bool) *camera {
	c := &camera{
		world: w, relay: n, name: name, bad: bad, terms: session.TunnelTerms(), began: w.now, interval: 33 * milli,
		steered: w.chance(0.6) || w.calm, codec: pick(w, media.VP8, media.H264), layers: pick(w, 3, 3, 3, 2, 1),
		zero: media.Timestamp(w.Uint32()), timeline: w.Uint32(), epoch: control.Epoch(1 + w.IntN(3)), delay: pick(w, milli, 20*milli, 80*milli),
		rates: [...]units.Bitrate{300 * units.Kbps, 1200 * units.Kbps, 3500 * units.Kbps}, asked: [...]bool{true, true, true},
	}
	c.terms.Formats[1-c.codec], c.terms.Streams = session.Format{}, cameraStreams[:c.layers]
	for l := range c.layers {
		c.rungs[l] = media.Rung{Live: true, Rate: c.rates[l], Keyframe: 4 * c.rates[l].In(c.interval), Interval: c.interval, Doubt: 0.02}
	}
	request := session.Request{Role: session.Publish, Camera: name, Steered: c.steered, Insist: true, Codec: c.codec, Layers: c.layers}
	if bad { // any run, of any age
		request.Run, request.Age = c.timeline%3, time.Duration(c.zero)<<7>>(c.timeline%40)*milli
	}
	c.id = n.open(request, c.terms, func(d []byte) { w.after(c.delay, func() { c.receive(d) }) })
	if bad && w.chance(0.3) {
		c.rungs[w.IntN(3)].Rate, c.mood = units.Bitrate(w.IntN(3)), w.IntN(cameraMoods)
	}
	if c.tick(); !w.calm && w.chance(0.5) {
		w.after(w.within(40*time.Second), func() {
			if w.startCamera(pick(w, w.nodes...), name, bad); w.chance(0.7) {
				n.hangUp(c.id)
			}
		})
	}
	return c
}

func (c *camera) clock() media.Timestamp { return c.zero.Add(c.now.Sub(c.began)) }

func (c *camera) send(datagram []byte) { c.after(c.delay, func() { c.relay.deliver(c.id, datagram) }) }

func (c *camera) receive(datagram []byte) {
	if kind, body, _ := control.Parse(datagram); kind == control.KindPing {
		ping, _ := control.ParsePing(body)
		pong := control.Pong{Sent: 1, Epoch: c.epoch, Echo: ping.Sent, Clock: c.clock().Add(c.skew), HasClock: true}
		if c.mood == misdates {
			pong.WayBack, pong.Clock = time.Duration(c.odd())*milli, pong.Clock+media.Timestamp(c.odd())
		}
		c.send(pong.Append(nil))
	}
	for kind, packet := range wire.Compound(datagram) {
		if l := (int(wire.MediaSSRC(packet)) - int(cameraStreams[0].SSRC)) / 2; kind == wire.KindPLI && l >= 0 && l < media.MaxLayers {
			c.asked[l] = true
		}
	}
}

func (c *camera) tick() {
	if c.relay.ends[c.id] == nil {
		return
	}
	if !c.calm && c.chance(0.001) { // any camera may have an outage
		c.after(pick(c.world, 300*milli, time.Second, 4*time.Second, 12*time.Second), c.tick)
		return
	}
	if !c.calm && !c.bad && c.layers > 1 && c.chance(0.003) { // or shed a layer, and restore it
		c.rungs[c.layers-1].Live = !c.rungs[c.layers-1].Live
	}
	if c.frames++; c.bad && c.chance(0.015) {
		c.changeItsStory()
	}
	if c.steered && c.frames%10 < 2 {
		c.describe()
	}
	if c.stamp = c.stamp.Add(c.step); c.step == 0 {
		c.stamp = c.clock()
	}
	for l := range c.layers {
		if skips := !c.bad && !c.rungs[l].Live || c.mood == skipsBase && l == 0 || c.mood == skipsFrames && c.chance(0.5); !skips {
			c.sendFrame(l)
		}
	}
	c.after(c.interval, c.tick)
}

func (c *camera) changeItsStory() {
	w := c.world
	switch c.mood, c.frames = w.IntN(cameraMoods), 0; w.IntN(12) {
	case 0, 1, 2:
		c.lieInLadder()
	case 3:
		c.timeline, c.zero = w.Uint32(), media.Timestamp(w.Uint32())
	case 4:
		c.skew = pick(w, 0, 0, w.within(time.Second), -w.within(time.Second), 6*time.Hour)
	case 5:
		c.step = pick(w, 0, 0, 12*time.Microsecond, milli, time.Second, -33*milli)
	case 6:
		c.rates[w.IntN(3)] = pick(w, 300, 10_000, 300_000, 3_000_000, 12*units.Mbps)
	case 7:
		c.codec = 1 - c.codec
	case 8:
		c.epoch = control.Epoch(w.odd())
	case 9:
		c.interval = pick(w, 33*milli, 33*milli, 8*milli, 500*milli)
	}
}

func (c *camera) lieInLadder() {
	rate := func() units.Bitrate { return min(units.Bitrate(c.odd()), c.boast) }
	keyframe := func() units.Bytes { return min(units.Bytes(c.odd()), 64<<20) }
	switch r := &c.rungs[c.IntN(3)]; c.IntN(5) {
	case 0:
		r.Live = !r.Live
	case 1:
		r.Rate = rate()
		r.Unused = pick(c.world, 0, r.Rate, r.Rate/2)
	case 2:
		r.Keyframe = keyframe()
	case 3:
		r.Interval = min(time.Duration(c.odd()), 10*time.Second)
	case 4:
		for l := range c.rungs {
			c.rungs[l] = media.Rung{Rate: rate(), Live: c.chance(0.8), Keyframe: keyframe(), Interval: time.Duration(c.odd())}
		}
	}
}

func (c *camera) describe() {
	c.serial++
	ladder := control.Ladder{Serial: c.serial, Epoch: c.epoch, Codec: c.codec, Timeline: c.timeline, Rungs: c.rungs}
	if c.mood == claimsDelay {
		ladder.Source = media.SourceDelay{Backlog: time.Duration(c.odd()), Stale: c.chance(0.2)}
	}
	if c.mood == claimsDisplaced {
		ladder.Title = control.Title{Displaced: c.serial%8 < 4, YieldsTo: control.Run(c.serial % 3)}
	}
	c.send(control.AppendJSON(nil, control.KindLadder, ladder))
	c.send(control.AppendJSON(nil, control.KindStanding, control.Standing{Partner: pick(c.world, c.nodes...).name}))
	c.send(control.Ping{Sent: 1}.Append(nil))
}

// encode returns a frame whose first bytes are right.
func (c *camera) encode(l int) media.Frame {
	size := max(int(c.rates[l].In(min(c.interval, 33*milli))), 4)
	keyframe := c.asked[l] && c.mood != withholdsKeyframes || c.mood == sendsOnlyKeyframes || c.frames%300 == 0
	if c.asked[l] = false; keyframe {
		size *= 4
	}
	data := bytes.Repeat([]byte{0x81}, size+24)
	switch {
	case c.codec == media.VP8 && keyframe:
		data[0] = 0
	case c.codec == media.H264 && keyframe:
		copy(data, []byte{0, 0, 1, 0x67, 1, 0, 0, 1, 0x68, 1, 0, 0, 1, 0x65, 0x80})
	case c.codec == media.H264:
		copy(data, []byte{0, 0, 1, 0x41, 0x80})
	}
	return media.Frame{Codec: c.codec, Keyframe: keyframe, Timestamp: c.stamp, Data: data}
}

type sentFrame struct {
	at   units.Instant
	size units.Bytes
}

// meter notes how fast a layer really is. One that sends only keyframes can earn a deeper burst of padding.
func (c *camera) meter(l int, size units.Bytes) {
	c.lastSecond[l] = slices.DeleteFunc(append(c.lastSecond[l], sentFrame{c.now, size}), func(f sentFrame) bool { return c.now.Sub(f.at) > time.Second })
	var sum units.Bytes
	for _, f := range c.lastSecond[l] {
		sum += f.size
	}
	c.fastest[c.name] = max(c.fastest[c.name], sum)
}

func (c *camera) sendFrame(l int) {
	stream, format := cameraStreams[l], c.terms.Formats[0]
	if format.Media == 0 {
		format = c.terms.Formats[1]
	}
	var encoder parity.Encoder
	var packets int
	var size units.Bytes
	encoder.Begin(c.seqs[l])
	c.splitter.Split(c.encode(l), func(p media.Packet) {
		h := wire.Header{PayloadType: format.Media, Marker: p.Last, Seq: c.seqs[l], Timestamp: c.stamp, SSRC: stream.SSRC, TransportSeq: c.transportSeq}
		payload, sent := slices.Clone(p.Payload), true
		if packets++; packets < parity.MaxWindow {
			encoder.Add(parity.Packet{Seq: h.Seq, PayloadType: h.PayloadType, Marker: h.Marker, Timestamp: c.stamp, Payload: payload})
		}
		c.seqs[l]++
		c.transportSeq++
		if c.mood >= firstMangling && c.mood <= lastMangling && c.chance(0.1) {
			payload, sent = c.mangle(l, &h, payload)
		}
		if sent {
			size += units.Bytes(len(payload))
			c.send(append(h.Append(nil, c.terms.Extensions), payload...))
		}
	})
	c.meter(l, size)
	if c.mood >= firstBadParity && c.mood <= lastBadParity {
		payload := slices.Clone(encoder.Payload())
		if c.chance(0.5) {
			payload[c.IntN(min(len(payload), 12))] = byte(c.Uint32())
		}
		c.rtxSeqs[l]++
		h := wire.Header{PayloadType: pick(c.world, format.Parity, format.Parity, format.RTX), Seq: c.rtxSeqs[l], Timestamp: c.stamp, SSRC: stream.RTX, TransportSeq: c.transportSeq}
		c.transportSeq++
		c.send(append(h.Append(nil, c.terms.Extensions), payload...))
	}
	if c.frames%30 == 0 {
		c.send(wire.SenderReport{SSRC: stream.SSRC, Timestamp: c.clock().Add(c.skew)}.Append(nil))
	}
}

func (c *camera) mangle(l int, h *wire.Header, payload []byte) (_ []byte, sent bool) {
	switch w := c.world; w.IntN(10) {
	case 0:
		return nil, false
	case 1:
		h.Marker = !h.Marker
	case 2:
		payload = payload[:min(len(payload), w.IntN(6))]
	case 3:
		for i := range min(len(payload), 1+w.IntN(8)) {
			payload[i] = pick(w, 0, 0x10, 0x90, 0x80, 0xff, 24, 28, 7, 8, 9, 5, 1, 2, byte(w.Uint32()))
		}
	case 4:
		h.Timestamp += media.Timestamp(pick(w, 1, -1) * int(w.odd()))
	case 5:
		h.Seq += uint16(w.odd())
	case 6:
		c.seqs[l] += uint16(w.odd())
	case 7:
		c.transportSeq += uint16(w.odd())
	case 8:
		payload = append(payload, make([]byte, w.IntN(400))...)
	case 9:
		payload, h.Marker = nil, true
	}
	return payload, true
}
