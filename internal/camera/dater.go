package camera

import (
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// How long a late source has to catch up. One that pushes has longer, since
	// only it can connect again, and some never do.
	pulledPatience, pushedPatience = 5 * time.Second, 30 * time.Second
	explainEvery                   = time.Second
	// undatedFor is how long pictures may go undated before the log says why.
	undatedFor = 12 * time.Second
)

// verdict is what the log last said of the source.
type verdict uint8

const (
	unsaid verdict = iota
	live
	late
	undated
)

// dater puts together what a connection, its decoder and the operator know of
// the pictures' age, and tells the log and the relay what comes of it.
type dater struct {
	Config
	meter    age.Meter
	recovery age.Recovery

	source   *decoder
	opening  *verify.Opening // the last that was heeded
	encoder  verify.Opening
	interval time.Duration
	report   tap.Report // the last that was heeded
	newest   time.Time  // the last date given

	jumpedAt, amendedAt time.Time // when the timestamps last did, and the encoder's SPS last was
	namedAt             time.Time // when its encoder last named its settings

	last, onTime picture // without their pixels: the last of all, and the last with no backlog
	// Since the timestamps jumped: their steps, until there are enough to give the interval.
	steps               []time.Duration
	measuring, measured bool
	lately              [3]time.Duration // the last steps before that
	slowed              time.Duration    // see slowedBy

	wholeAt, lossSaidAt time.Time // when a picture last was undamaged, and the log last spoke of a loss

	// Of a source with no timestamps: whether a count has failed, for how long this one has not fitted, and its most backlog meanwhile.
	uneven            bool
	misfitted, misfit time.Duration

	// The last picture's backlog, the part that our decoder caused, and what it may have added that no timestamp shows.
	backlog, own, unseen time.Duration
	listed               time.Duration // see ingest.Unit
	segments             segments
	queued               [3]time.Duration // see countQueue
	stays                stays
	catchUp              catchUp

	clockIsWrong   bool
	said           verdict
	saidOverloaded bool
	untold         bool // the log has yet to be told of said, since no relay is reached
	sureAt         time.Time
	explainedAt    time.Time
}

// connect starts on a new connection, whose first pictures have been read.
func (d *dater) connect(src *decoder, interval time.Duration, first []picture) {
	was, same := d.interval, d.source != nil && d.source.tap == src.tap
	// A port or a pipe has no connection to end, so a silence stands for that.
	if s := src.source; (!s.Remote() || s.Listens() && !s.Pushed()) && first[0].arrived.Sub(d.last.arrived) >= source.SourcePatience {
		same = false
	}
	d.source, d.interval, d.report = src, interval, tap.Report{}
	d.last, d.onTime, d.measuring, d.wholeAt = picture{}, picture{}, false, first[0].arrived
	if src.source.Resumed && same {
		d.recovery.Reconnect()
	} else {
		d.reconnect(first[0].arrived)
	}
	for i := range first {
		d.date(&first[i])
	}
	// If the source had slowed, its longer wait in our decoder has come over with the backlog: see followRate.
	longer := src.source.Decoding(interval) - src.source.Decoding(was)
	if was > 0 && longer > backlog.Noise && d.meter.Delay().Backlog >= longer-backlog.Noise {
		d.interval = was
	}
}

func (d *dater) reconnect(now time.Time) {
	d.said, d.untold, d.sureAt, d.misfitted, d.stays = unsaid, false, now, 0, stays{}
	d.meter.Reconnect()
	d.recovery.Reconnect()
}

// date fills in when a picture was captured, or returns false if it must be dropped.
func (d *dater) date(p *picture) (ok bool) {
	followed := d.follow(*p)
	heard := d.source.tap.Heard()
	arrived := d.segments.arrival(*p)
	d.meter.Reporting, d.meter.Large, d.listed = heard.Reporting, p.large, d.listedFor(*p)
	p.captured, ok = d.meter.Date(arrived, p.stamp+time.Duration(heard.Origin)*time.Second/container.TicksPerSecond, media.SourceDelay{
		RoundTrip: heard.RoundTrip, Latency: heard.Latency, Reordering: time.Duration(d.held(*p)) * d.interval,
		Declared: d.Source.Delay, Decoding: d.decoding(*p), Waited: 2*p.held > d.held(*p),
	})
	p.captured, heard.Report = p.captured.Add(-d.listed), d.reportFor(*p, arrived, heard)
	d.source.source.Observers.Telemetry.Link(heard.RoundTrip + heard.Latency)
	d.source.source.Observers.Telemetry.Upstream(d.upstream(*p))
	if d.segments.are {
		d.own, d.unseen = 0, p.arrived.Sub(p.unit.Arrived)
	} else {
		d.blame(*p)
		d.countQueue(p)
		d.countCatchUp(p)
		d.followStay(p)
	}
	if followed && d.meter.OnTime() {
		d.onTime = d.last
	}
	if ok = ok && !heard.Pending; heard.Report != d.report && !heard.Report.Arrived.IsZero() && d.meter.Steady() {
		before := d.meter.Delay().Total()
		if date := heard.Date; !date.Says.IsZero() {
			d.meter.Dated(date.Arrived.Sub(date.Says))
		}
		d.heed(heard.Report, heard.Origin.Add(p.stamp))
		// It is not just dropped: a clock that drifts makes each report say a little more.
		p.captured = p.captured.Add(-max(0, d.meter.Delay().Total()-before))
	}
	if unproved := d.Source.Synchronised && d.Source.Web() && p.unit.Reported.IsZero(); unproved { // as after a discontinuity with no date
		return false
	}
	if !ok || !followed || d.stays.unsettled() || !p.captured.After(d.newest) {
		return false
	}
	d.newest = p.captured
	return true
}

// listedFor returns how long a picture may have waited in a playlist, unless its source's clock shows that.
func (d *dater) listedFor(p picture) time.Duration {
	if d.Source.Synchronised {
		return 0
	}
	return p.unit.Listed
}

// reportFor returns the report by which a picture is dated. By HTTP each picture has its own time, which
// is taken as a report that came when the picture would have, had it not been behind.
func (d *dater) reportFor(p picture, arrived time.Time, heard tap.Heard) tap.Report {
	if heard.Reporting || p.unit.Reported.IsZero() {
		return heard.Report
	}
	if arrived = arrived.Add(-d.meter.Backlog()); d.Source.Synchronised { // only its true arrival can disprove a clock
		arrived = p.unit.Arrived
	}
	return tap.Report{Arrived: arrived, RTP: heard.Origin.Add(p.stamp), Wall: p.unit.Reported}
}

// quickest returns the age of a picture with no backlog.
func (d *dater) quickest() time.Duration { return d.meter.Least() - d.meter.Backlog() }

// heldHere returns how long even the quickest picture has waited at our end, in the link and in ffmpeg.
func (d *dater) heldHere(p picture) time.Duration {
	held := d.source.tap.Heard().Latency + time.Duration(d.source.Reordered()+p.held)*d.interval
	if d.source.Untimed.Load() { // a reencoder goes by when each of those began
		return held
	}
	return held + d.source.source.Decoding(d.interval)
}

// mayHangUp reports whether a new connection would neither hide a backlog, nor cost the recording what is queued.
// Only a connection that we both dial and read can be replaced while it is still read.
func (d *dater) mayHangUp() bool {
	if d.segments.are { // a playlist keeps no queue that a new connection would drop
		return false
	}
	if d.Recorder != nil && d.Source.Streamed() {
		return d.meter.MayHangUp() && d.Source.HasUnits() && !d.Source.Listens() && d.source.source.Format == nil && !d.source.Untimed.Load()
	}
	return d.meter.MayHangUp()
}

// rateChanged takes the last picture's timestamp, and reports whether the source's frame rate needs other encoders.
func (d *dater) rateChanged(pace *frameRate, stamp time.Duration) bool {
	if d.measured {
		if d.measured = false; pace.startsAnew(1 / usualStep(d.steps).Seconds()) {
			return true
		}
	}
	if !pace.changed(stamp) {
		return false
	}
	d.followRate(pace.rate)
	return true
}

// followRate takes a new frame rate. What is held back is so many pictures, and so less time at a faster one.
// A slower one's longer wait has shown as backlog already, and would be counted twice.
func (d *dater) followRate(rate float64) {
	d.interval = min(d.interval, time.Duration(float64(time.Second)/rate))
}

// heed dates a picture by a sender report. The report says what the pictures'
// clock read when it left, which was before it arrived, whatever any wall clock says.
func (d *dater) heed(r tap.Report, picture media.Timestamp) {
	left := r.Arrived
	if slow := r.Arrived.Sub(r.Wall); d.Source.Synchronised {
		left = left.Add(-max(0, slow))
		if r.FromTheFuture() && !d.clockIsWrong {
			d.Log.Warn("the source's clock is ahead of ours, so it proves no age, and the picture is not called LIVE",
				"by", -slow.Round(time.Millisecond), "try", "keep both clocks by NTP, and start the agent again")
			if d.clockIsWrong = true; d.WrongClock != nil {
				d.WrongClock()
			}
		}
	} else if slow > media.Deadline && slow < time.Minute && d.report == (tap.Report{}) {
		d.Log.Warn("the source's clock is slow, or its pictures are older than they seem; if its clock is right, give --source-clock", "by", slow.Round(time.Millisecond))
	}
	d.report = r
	d.meter.Compare(r.Wall.Add(picture.Sub(r.RTP)))
	d.meter.Report(left.Add(picture.Sub(r.RTP)))
}

// review says what has changed, and returns errLate if the connection is to be
// given up. The last picture was so old when it had been encoded.
func (d *dater) review(now time.Time, encoded time.Duration) error {
	delay, verdict := d.delay(), d.said
	if d.meter.Sure() {
		d.sureAt = now
	}
	switch {
	case delay.Late():
		verdict = late
	case d.meter.Sure():
		verdict = live
	case now.Sub(d.sureAt) > undatedFor:
		verdict = undated
	}
	if d.Explain != nil && (delay.Late() || d.meter.Sure()) && (verdict != d.said || now.Sub(d.explainedAt) >= explainEvery) {
		d.explainedAt = now
		d.Explain(delay)
	}
	if verdict != d.said || verdict == late && delay.Overloaded != d.saidOverloaded {
		d.said, d.saidOverloaded = verdict, delay.Overloaded
		d.untold = true
	}
	if d.untold && !d.awaitsRelay(delay) {
		d.untold = false
		if d.segments.mayLog(now) {
			d.say(delay)
		}
	}
	if (d.mayHangUp() || !d.Source.Streamed()) && d.recovery.HangUp(now, d.curable(delay), encoded) {
		d.Log.Warn("hanging up on the source, to connect afresh without its backlog", "age", delay.Total().Round(time.Millisecond))
		return source.ErrLate
	}
	return nil
}

// awaitsRelay reports whether the log would say that pictures are sent, while they can reach no relay.
func (d *dater) awaitsRelay(delay media.SourceDelay) bool {
	sent := d.said == live || d.said == late && !d.tooOld(delay.Total())
	return sent && d.Connected != nil && !d.Connected()
}

func (d *dater) say(delay media.SourceDelay) {
	total := delay.Total().Round(time.Millisecond)
	cause, remedy := delay.Explain()
	if d.segments.are && !delay.Overloaded {
		cause, remedy = "a playlist's pictures wait until their segment is complete", "a delayed picture, shorter segments, or RTSP, RTMP or SRT"
	}
	switch {
	case d.source != nil && (d.source.Uncounted.Load() || d.source.Doubts(verify.Unreadable)): // none is sent whatever its age, as reviewLoss says
	case d.said == late && !d.tooOld(delay.Total()):
		d.Log.Warn("the source's pictures are sent only to viewers of a delayed picture", "age", total, "because", cause, "try", remedy)
	case d.said == late:
		d.Log.Warn("the source's pictures are withheld", "age", total, "because", cause, "try", remedy)
	case d.said == live && delay.WorthMending():
		d.Log.Warn("the source's pictures are sent, but leave little time for distant viewers", "age", total, "because", cause, "try", remedy)
	case d.said == live:
		d.Log.Info("the source's pictures are sent", "age", total, "basis", d.Source.Basis())
	case d.meter.Steady():
		d.Log.Warn("the source has not told the time, so its pictures are not sent", "try", "send RTSP over TCP, HLS with EXT-X-PROGRAM-DATE-TIME, live DASH, or MJPEG with X-Timestamp; or leave out --source-clock")
	default:
		d.Log.Warn("the source is not running in real time, so its pictures are not sent", "try", "send in real time, as with ffmpeg's -re")
	}
}
