// Package dating works out when each picture was taken, and decides when a source is too late to be shown, or should be hung up on.
package dating

import (
	"log/slog"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// How long a late source has to catch up. One that pushes has longer, since
	// only it can connect again, and some never do.
	PulledPatience, PushedPatience = 5 * time.Second, 30 * time.Second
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

// Config is that of a camera.Config.
type Config struct {
	Source     source.Source
	Recorder   source.Observer
	Log        *slog.Logger
	Deadline   age.Deadline
	Explain    func(media.SourceDelay)
	Connected  func() bool
	WrongClock func()
}

// New returns one that gives a late source so long to catch up.
func New(c Config, patience time.Duration) *Dater {
	return &Dater{Config: c, meter: age.Meter{Synchronised: c.Source.Synchronised}, recovery: age.Recovery{Patience: patience}}
}

// LossesOf returns one that only reviews a decoder's losses.
func LossesOf(c Config, src *decode.Decoder) *Dater {
	c.Recorder = nil // what it gives up on is only this decoder
	return &Dater{Config: c, source: src, wholeAt: time.Now()}
}

// Lend has it serve one call of a source that pushes, until the function that it returns is called. What it has learnt outlasts that.
func (d *Dater) Lend(c Config) (giveBack func()) {
	d.Config, d.recovery.Patience = c, PushedPatience
	return func() { d.Config, d.source = Config{}, nil } // which would keep all of this call in memory
}

// Following reports whether it has a connection's first pictures.
func (d *Dater) Following() bool { return d.source != nil }

// Measured returns the delay that the pictures' arrivals show, without any of our own decoder's.
func (d *Dater) Measured() media.SourceDelay { return d.meter.Delay() }

// AddUnseen counts a wait that no arrival shows, until the next picture is dated.
func (d *Dater) AddUnseen(wait time.Duration) { d.unseen = wait }

// Dater puts together what a connection, its decoder and the operator know of
// the pictures' age, and tells the log and the relay what comes of it.
type Dater struct {
	Config
	meter    age.Meter
	recovery age.Recovery

	source   *decode.Decoder
	opening  *verify.Opening // the last that was heeded
	encoder  verify.Opening
	interval time.Duration
	report   tap.Report // the last that was heeded
	newest   time.Time  // the last date given

	jumpedAt, amendedAt time.Time // when the timestamps last did, and the encoder's SPS last was
	namedAt             time.Time // when its encoder last named its settings

	last, onTime decode.Picture // without their pixels: the last of all, and the last with no backlog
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

	doubted, explainedDoubt bool // see Doubt; and what Explain was last told of it
}

// Connect starts on a new connection, whose first pictures have been read.
func (d *Dater) Connect(src *decode.Decoder, interval time.Duration, first []decode.Picture) {
	was, same := d.interval, d.source != nil && d.source.Link == src.Link
	// A port or a pipe has no connection to end, so a silence stands for that.
	if s := src.Input; (!s.Remote() || s.Listens() && !s.Pushed()) && first[0].Arrived.Sub(d.last.Arrived) >= source.SourcePatience {
		same = false
	}
	d.source, d.interval, d.report = src, interval, tap.Report{}
	d.last, d.onTime, d.measuring, d.wholeAt = decode.Picture{}, decode.Picture{}, false, first[0].Arrived
	if src.Input.Resumed && same {
		d.recovery.Reconnect()
	} else {
		d.reconnect(first[0].Arrived)
	}
	for i := range first {
		d.Date(&first[i])
	}
	// If the source had slowed, its longer wait in our decoder has come over with the backlog: see followRate.
	longer := src.Input.Decoding(interval) - src.Input.Decoding(was)
	if was > 0 && longer > backlog.Noise && d.meter.Delay().Backlog >= longer-backlog.Noise {
		d.interval = was
	}
}

func (d *Dater) reconnect(now time.Time) {
	d.said, d.untold, d.sureAt, d.misfitted, d.stays = unsaid, false, now, 0, stays{}
	d.meter.Reconnect()
	d.recovery.Reconnect()
}

// Date fills in when a picture was captured, or returns false if it must be dropped.
func (d *Dater) Date(p *decode.Picture) (ok bool) {
	followed := d.follow(*p)
	heard := d.source.Link.Heard()
	arrived := d.segments.arrival(*p)
	d.meter.Reporting, d.meter.Large, d.listed = heard.Reporting, p.Large, d.listedFor(*p)
	p.Captured, ok = d.meter.Date(arrived, p.Stamp+time.Duration(heard.Origin)*time.Second/container.TicksPerSecond, media.SourceDelay{
		RoundTrip: heard.RoundTrip, Latency: heard.Latency, Reordering: time.Duration(d.held(*p)) * d.interval,
		Declared: d.Source.Delay, Decoding: d.decoding(*p), Waited: 2*p.Held > d.held(*p),
	})
	p.Captured, heard.Report = p.Captured.Add(-d.listed), d.reportFor(*p, arrived, heard)
	d.source.Input.Observers.Telemetry.Link(heard.RoundTrip + heard.Latency)
	d.source.Input.Observers.Telemetry.Upstream(d.upstream(*p))
	if d.segments.are {
		d.own, d.unseen = 0, p.Arrived.Sub(p.Unit.Arrived)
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
		d.heed(heard.Report, heard.Origin.Add(p.Stamp))
		// It is not just dropped: a clock that drifts makes each report say a little more.
		p.Captured = p.Captured.Add(-max(0, d.meter.Delay().Total()-before))
	}
	if unproved := d.Source.Synchronised && d.Source.Web() && p.Unit.Reported.IsZero(); unproved { // as after a discontinuity with no date
		return false
	}
	if !ok || !followed || d.stays.unsettled() || !p.Captured.After(d.newest) {
		return false
	}
	d.newest = p.Captured
	return true
}

// listedFor returns how long a picture may have waited in a playlist, unless its source's clock shows that.
func (d *Dater) listedFor(p decode.Picture) time.Duration {
	if d.Source.Synchronised {
		return 0
	}
	return p.Unit.Listed
}

// reportFor returns the report by which a picture is dated. By HTTP each picture has its own time, which
// is taken as a report that came when the picture would have, had it not been behind.
func (d *Dater) reportFor(p decode.Picture, arrived time.Time, heard tap.Heard) tap.Report {
	if heard.Reporting || p.Unit.Reported.IsZero() {
		return heard.Report
	}
	if arrived = arrived.Add(-d.meter.Backlog()); d.Source.Synchronised { // only its true arrival can disprove a clock
		arrived = p.Unit.Arrived
	}
	return tap.Report{Arrived: arrived, RTP: heard.Origin.Add(p.Stamp), Wall: p.Unit.Reported}
}

// quickest returns the age of a picture with no backlog.
func (d *Dater) quickest() time.Duration { return d.meter.Least() - d.meter.Backlog() }

// HeldHere returns how long even the quickest picture has waited at our end, in the link and in ffmpeg.
func (d *Dater) HeldHere(p decode.Picture) time.Duration {
	held := d.source.Link.Heard().Latency + time.Duration(d.source.Reordered()+p.Held)*d.interval
	if d.source.Untimed.Load() { // a reencoder goes by when each of those began
		return held
	}
	return held + d.source.Input.Decoding(d.interval)
}

// mayHangUp reports whether a new connection would neither hide a backlog, nor cost the recording what is queued.
// Only a connection that we both dial and read can be replaced while it is still read.
func (d *Dater) mayHangUp() bool {
	if d.segments.are { // a playlist keeps no queue that a new connection would drop
		return false
	}
	if d.Recorder != nil && d.Source.Streamed() {
		dialled := !d.Source.Listens() && d.Source.Name != source.Called
		return d.meter.MayHangUp() && d.Source.HasUnits() && dialled && d.source.Input.Format == nil && !d.source.Untimed.Load()
	}
	return d.meter.MayHangUp()
}

// RateChanged takes the last picture's timestamp, and reports whether the source's frame rate needs other encoders.
func (d *Dater) RateChanged(pace *encode.FrameRate, stamp time.Duration) bool {
	if d.measured {
		if d.measured = false; pace.StartsAnew(1 / decode.UsualStep(d.steps).Seconds()) {
			return true
		}
	}
	if !pace.Changed(stamp) {
		return false
	}
	d.followRate(pace.Rate)
	return true
}

// followRate takes a new frame rate. What is held back is so many pictures, and so less time at a faster one.
// A slower one's longer wait has shown as backlog already, and would be counted twice.
func (d *Dater) followRate(rate float64) {
	d.interval = min(d.interval, time.Duration(float64(time.Second)/rate))
}

// heed dates a picture by a sender report. The report says what the pictures'
// clock read when it left, which was before it arrived, whatever any wall clock says.
func (d *Dater) heed(r tap.Report, picture media.Timestamp) {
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

// Review says what has changed, and returns errLate if the connection is to be
// given up. The last picture was so old when it had been encoded.
func (d *Dater) Review(now time.Time, encoded time.Duration) error {
	delay, verdict := d.Delay(), d.said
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
	if d.Explain != nil && (delay.Late() || d.meter.Sure()) && (verdict != d.said || d.doubted != d.explainedDoubt || now.Sub(d.explainedAt) >= explainEvery) {
		d.explainedAt, d.explainedDoubt, delay.Doubted = now, d.doubted, d.doubted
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
func (d *Dater) awaitsRelay(delay media.SourceDelay) bool {
	sent := d.said == live || d.said == late && !d.Deadline.TooOld(delay.Total())
	return sent && d.Connected != nil && !d.Connected()
}

func (d *Dater) say(delay media.SourceDelay) {
	total := delay.Total().Round(time.Millisecond)
	cause, remedy := delay.Explain()
	if d.segments.are && !delay.Overloaded {
		cause, remedy = "a playlist's pictures wait until their segment is complete", "a delayed picture, shorter segments, or RTSP, RTMP or SRT"
	}
	switch {
	case d.source != nil && (d.source.Uncounted.Load() || d.source.Doubts(verify.Unreadable)): // none is sent whatever its age, as reviewLoss says
	case d.said == late && !d.Deadline.TooOld(delay.Total()):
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

// Settle reads a decoder's first pictures. It spends none on the rate of a source that has only stalled, if somebody can use them.
func (d *Dater) Settle(src *decode.Decoder) (first []decode.Picture, rate float64, err error) {
	if !src.Input.Stalled() || d.interval == 0 {
		return src.Settle(d.uneven)
	}
	p, err := src.Next()
	return []decode.Picture{p}, 1 / d.interval.Seconds(), err
}

// PostsFor returns where a picture's recording is to look up its telemetry. A date that rests on a count is of no use to that.
func (d *Dater) PostsFor(p decode.Picture, dated bool) *telemetry.Log {
	log := d.source.Input.Observers.Telemetry.Picture(d.upstream(p))
	if dated && !d.source.Untimed.Load() && !d.source.OnlyNumbered() {
		log.Date(p.Stamp, p.Captured.Add(p.Margin))
	}
	return log
}

// upstream returns how old even the quickest picture is as it reaches this machine.
func (d *Dater) upstream(p decode.Picture) time.Duration {
	return max(0, d.quickest()-d.HeldHere(p))
}
