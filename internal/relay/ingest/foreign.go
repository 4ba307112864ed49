package ingest

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/reorder"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	surveyEvery = 100 * time.Millisecond
	// ancient is an age that timestamps can still tell from the future.
	ancient = time.Hour
)

// foreign is what is worked out about a publisher that speaks plain WHIP, such
// as a browser, OBS or ffmpeg. Its video is put on a timeline of this relay's
// making, which read zero when this relay's clock read epoch.
type foreign struct {
	epoch    units.Instant
	zero     media.Timestamp
	surveyAt units.Instant
	ranking  ranking
	trip     trip
	discount discount

	debts    []debt        // of the sessions before
	lapsesAt units.Instant // when those that are doubted do
}

// stranger is what is worked out about one of its streams.
type stranger struct {
	since    units.Instant // its first video
	seq      uint16        // of its newest video
	timebase timebase
	meter    media.Meter
	size     pictureSize
	compared bool          // with the streams that began before it
	doubted  time.Duration // the part of its backlog that will lapse
	origin   origin
	carried  carried
	sets     setsRequest
	stall    stall
	wanted   units.Instant // since when a keyframe has been, or zero

	stampedAt units.Instant // when a frame was last given a timestamp
	withheld  bool          // that frame
}

// adoptClock gives the session a timeline, which starts anywhere. Were it near the camera's last, a viewer would
// take it for that, and date it by a bound that is too low: by a path between relays, by drift, or by earlier restarts.
func (s *Session) adoptClock(now units.Instant) {
	f := s.foreign
	if !s.time.Known() || s.camera.Timeline != s.timeline {
		f.epoch, f.zero, s.timeline = now, media.Timestamp(s.Rand.Uint32()), s.Rand.Uint32()|1
		s.forgetOutput()
	}
	s.setClock(now)
}

func (s *Session) forgetOutput() {
	for i := range s.streams {
		s.streams[i].stranger.timebase.forgetOutput()
	}
}

func (s *Session) setClock(now units.Instant) {
	s.time.Clock = media.Clock{}
	s.time.Learn(now, s.foreign.read(now))
}

func (f *foreign) read(at units.Instant) media.Timestamp {
	return f.zero.Add(at.Sub(f.epoch))
}

// sawPacket takes any RTP packet, and returns the arrival time to report for it.
func (f *foreign) sawPacket(arrived units.Instant, p *wire.Packet, size units.Bytes) units.Instant {
	if !p.SendTime.Stated {
		return arrived
	}
	f.trip.departures.sawPacket(arrived, p.SendTime)
	return f.discount.reported(arrived, f.trip.departures.left, size)
}

// observe learns from a packet's arrival, and returns when it expires.
func (s *Session) observe(st *stream, p *reorder.Packet) units.Instant {
	f, x := s.foreign, st.stranger
	if f.trip.hear(p.Arrived, st, p.Seq, x.timebase.clock.Standing()) {
		s.time.RTT = min(f.trip.rtt.Value(), media.Deadline)
	}
	if len(p.Payload) > 0 && !p.Repair {
		if !s.described {
			s.described, s.codec = true, p.Codec
		}
		first := x.since == 0
		newest := first || int16(p.Seq-x.seq) > 0 || p.Arrived.Sub(st.heard) > quiet
		if first {
			x.since, x.wanted = p.Arrived, p.Arrived
			f.surveyAt = 0
		}
		if newest {
			x.seq = p.Seq
			if x.timebase.resumes(p.Timestamp) {
				f.trip.abandon(st)
			}
			if behind, isNew := x.timebase.sawFrame(p.Arrived, p.Timestamp, f.trip.departures.left); isNew {
				f.trip.departures.sawFrame(p.Arrived, behind)
			}
			if first {
				x.origin = origin{timestamp: x.timebase.newest().timestamp, baseline: x.timebase.clock.Baseline()}
				f.carryOn(x)
			}
			f.allowForTrip(p.Arrived, x)
			f.lapse(p.Arrived, x)
			x.stall.sawFrame(p.Arrived, x.timebase.captured(p.Timestamp, f.trip.least()))
			if !x.compared && x.timebase.clock.Steady() {
				s.inheritBacklog(p.Arrived, x)
			}
		}
	}
	if x.since == 0 {
		return p.Arrived.Add(media.Deadline)
	}
	return min(p.Arrived, x.timebase.captured(p.Timestamp, f.trip.most())).Add(media.Deadline)
}

// inheritBacklog makes a new stream as late as the least late of the others. Its own
// frames cannot show a queue that stood before the first of them.
func (s *Session) inheritBacklog(now units.Instant, x *stranger) {
	var standing []time.Duration
	var doubted time.Duration
	for i := range s.streams {
		if st := &s.streams[i]; st.stranger.compared && now.Sub(st.heard) < quiet {
			standing, doubted = append(standing, st.stranger.timebase.clock.Standing()), max(doubted, st.stranger.doubted)
		}
	}
	if x.compared = true; len(standing) > 0 {
		if owed := slices.Min(standing) - x.timebase.clock.Standing(); owed > backlog.Noise {
			x.timebase.clock.Owe(owed)
			x.doubted += min(owed, doubted)
		}
	}
}

// restamp moves a piece from its stream's own timestamps to the timeline's. It
// returns false if the timestamp, which cannot go back, would hide the frame's age.
func (s *Session) restamp(now, arrived units.Instant, st *stream, p *codec.Piece) bool {
	f, x := s.foreign, st.stranger
	if p.First {
		if now.Sub(x.stampedAt) > forgotten { // long before its last timestamp could pass for one from the future
			x.timebase.forgetOutput()
		}
		p.Follows, x.stampedAt = x.timebase.last, now
		age := max(0, now.Sub(x.timebase.captured(p.Timestamp, f.trip.most())))
		ideal := f.read(now.Add(-min(age, ancient)))
		x.timebase.next(p.Timestamp, ideal, f.read(arrived))
		hidden := x.timebase.last.Sub(ideal)
		x.withheld = hidden > usualEncoding || age > media.Deadline && age-hidden <= media.Deadline ||
			x.timebase.last.Sub(f.read(arrived)) > time.Millisecond
	}
	if p.Timestamp = x.timebase.last; p.Keyframe && p.Last {
		x.wanted, x.sets.ignored = 0, 0
	}
	if p.Keyframe && p.First {
		x.size.note(now, p, st.framer.SPS())
	}
	x.meter.Add(now, p.Timestamp, units.Bytes(len(p.Payload)), p.Keyframe)
	if st.layer == media.NoLayer && len(s.streams) == 1 {
		st.layer = media.Base // there is nothing to compare, so no frame need wait
	}
	return !x.withheld
}

// survey does the periodic work for a foreign publisher.
func (s *Session) survey(now units.Instant) units.Instant {
	f := s.foreign
	if !s.described {
		return units.Never
	}
	if f.trip.departures.known() { // a browser forgets a packet once it has been told of its arrival
		s.askForEcho(now, s.reported)
	}
	if now < f.surveyAt {
		return f.surveyAt
	}
	f.surveyAt = now.Add(surveyEvery)
	if watch := s.Terms.Stopwatch; watch != nil {
		f.trip.handshake = watch.Quickest()
	}
	if s.claimed && !s.time.Known() { // a timestamp from the future has cost it, though the clock is our own
		s.forgetOutput()
		s.setClock(now)
	}
	if s.writing(now) {
		s.setClock(now)
		s.camera.Clock = s.time.Clock
		s.stamped(f.read(now.Add(-time.Second))) // or a long silence would put it in the future
		s.rank(now)
		s.camera.AdoptDelay(now, s.lateness(now))
	}
	if !f.trip.departures.known() {
		s.askForEcho(now, 0)
	}
	return f.surveyAt
}

// askForEcho asks for the newest packet again, if that is due and its frame began to arrive after since.
func (s *Session) askForEcho(now, since units.Instant) {
	t := &s.foreign.trip
	if now.Sub(t.askedAt) < echoEvery {
		return
	}
	if st := s.lowestArriving(now); st != nil && st.stranger.timebase.arrived > since {
		t.ask(now, st, st.stranger.seq)
		s.send(wire.AppendNACK(s.datagram[:0], st.ssrc, []uint16{st.stranger.seq}))
	}
}

// lowestArriving returns the stream of the lowest layer that is being sent, or nil.
func (s *Session) lowestArriving(now units.Instant) (lowest *stream) {
	for i := range s.streams {
		st := &s.streams[i]
		arriving := st.layer != media.NoLayer && now.Sub(st.heard) < quiet
		if arriving && (lowest == nil || st.layer < lowest.layer) {
			lowest = st
		}
	}
	return lowest
}

// lateness returns what the frames' age is made of, if none can be on time. The sender
// cannot be told, so its viewers and the operator must be, or nobody would know to restart it.
func (s *Session) lateness(now units.Instant) (least media.SourceDelay) {
	for i := range s.streams {
		st := &s.streams[i]
		if st.stranger.since == 0 || now.Sub(st.heard) >= quiet {
			continue
		}
		b := &st.stranger.timebase
		delay := media.SourceDelay{Backlog: b.clock.Standing(), RoundTrip: s.foreign.trip.most(), Reported: b.encoding()}
		// One that has yet to keep pace is sending a backlog, of at least what it has made up.
		if x, madeUp := st.stranger, st.stranger.origin.baseline-b.clock.Baseline(); !x.compared && now.Sub(x.since) > quiet && madeUp > backlog.Noise {
			delay.Backlog, delay.Stale = max(delay.Backlog, madeUp), true
		}
		if !delay.Late() {
			return media.SourceDelay{}
		}
		if !least.Late() || delay.Total() < least.Total() {
			least = delay
		}
	}
	return least
}

// settableTime returns a report's time of day if setting that could move its timestamp, and otherwise zero.
// A browser's timestamps do not follow its time of day, so a report of its own that seems to show a setting was only held up.
func (f *foreign) settableTime(report wire.SenderReport) uint64 {
	if f.trip.departures.known() {
		return 0
	}
	return report.NTP
}

// receiveSenderReports learns each stream's clock, and answers so that the
// sender learns the round trip, by which it times its repairs.
func (s *Session) receiveSenderReports(now, arrived units.Instant, datagram []byte) {
	for kind, packet := range wire.Compound(datagram) {
		if kind != wire.KindSenderReport {
			continue
		}
		report, err := wire.ParseSenderReport(packet)
		for i := range s.streams {
			if st := &s.streams[i]; err == nil && st.ssrc == report.SSRC && st.stranger.since != 0 {
				b := &st.stranger.timebase
				b.standstill.sawReport(&b.clock, arrived.Sub(0), report)
				b.sawClock(arrived, report.Timestamp, s.foreign.settableTime(report))
				s.send(wire.ReceiverReport{
					SSRC: st.ssrc, HighestSeq: uint32(st.stranger.seq),
					LastSR: uint32(report.NTP >> 16), SinceLastSR: uint32(now.Sub(arrived) << 16 / time.Second),
				}.Append(s.datagram[:0]))
			}
		}
	}
}
