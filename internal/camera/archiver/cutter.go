package archiver

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A piece ends at the first keyframe after so long or so much. At the most, it ends without one.
	pieceLength, mostLength = 10 * time.Second, time.Minute
	pieceBytes, mostBytes   = 16 << 20, 64 << 20
	// idle is how long a source may be silent before its piece is finished, and so can be uploaded.
	idle = 4 * time.Second
	// longestStall takes its place while the connection lasts, since what comes next may be built on that piece's frames.
	longestStall = mostLength - pieceLength - idle
	// A source's clock may be so slow or so fast, and be taken to drift, as it is for a live picture.
	slowClock, fastClock = 0.0012, 0.0025
	// mostSilences wait for a frame that can be kept. That is more than a name has room for.
	mostSilences = 64
)

// unit is a picture, with all that is needed to date it.
type unit struct {
	ingest.Unit
	arrived    time.Duration // by a clock that is never set, and before it was Held
	queuedAt   time.Duration // by the same clock
	receipt    receipt
	epoch      time.Time // what the wall clock now says that the zero of that was
	basis      string    // unless it says when it was Captured
	reencoded  bool
	damaged    bool          // before it was reencoded
	feared     bool          // that is, and no loss is proved
	streamKey  string        // its ID, at a gateway
	after      archive.Cause // if it does not follow on from the last
	telemetry  media.Telemetry
	connection int
	beside     bool          // it is its connection's first, and the one before has not ended
	unstepped  bool          // it is from before a step in the timestamps
	paused     bool          // it follows a suspectedPause
	ticks      int64         // of its source.ID
	checked    bool          // the live decoder has found it whole
	decoding   bool          // that is running, and has yet to come to it
	verdict    bool          // it is no picture, but says that an earlier one with its PTS is malformed
	moved      time.Duration // or else by how much that was out
	untimed    bool          // its source has no timestamps
	called     time.Duration // its source was then, as it arrived
	stated     time.Duration // and is known to take pictures so far apart, or 0
}

func (u *unit) size() int { return len(u.Data) + unitOverhead }

// locate looks up its telemetry by the live picture's date, in case that is forgotten before it is written.
func (u *unit) locate() {
	if u.telemetry.JSON == "" {
		u.telemetry = u.Telemetry.At(u.PTS, u.Arrived)
	}
}

// write is some bytes to append to a piece, which describes the file with them.
type write struct {
	piece archive.Piece
	data  []byte
	last  bool
}

// cutter dates a source's pictures and deals them into pieces. It does no I/O.
//
// A frame's time is its timestamp plus an offset, which the quickest arrival sets. So a late frame keeps its place.
type cutter struct {
	last      archive.Piece // the one before, which may be an earlier run's. At first it may have only a Recorder
	open      *draft
	closed    *draft        // the one before, if what comes next follows on from it
	cause     archive.Cause // of the hole since then, if it does not
	lost      bool          // a unit could not be read
	segmented bool          // the last unit was
	// roaming says that between its connections the source may be at another recorder, so that time is not called a hole.
	roaming bool
	unkept  unkept
	note    *keyNote // of the stream key that its pieces come by, if any

	// check, if set, reports whether a unit lacks a part.
	check    func(*verify.Proofreader, unit, *draft) bool
	reader   *verify.Proofreader
	finished []*amendable

	continuity verify.Continuity
	rush       telemetry.Rush

	rebase        time.Duration // added to timestamps, for their jumps
	newest        time.Duration // the largest so far
	overtaken     time.Duration // the largest before that. B-frames come between the two, however far apart a pause has put them
	offset        time.Duration
	firstOffset   time.Duration   // of the connection's first frame
	awaited       time.Duration   // that was for so long after the call
	oldRebase     time.Duration   // for the B-frames from before the last
	onTrial       int             // for how many more units the last jump is
	squeezing     bool            // frames are put just after one that was stamped too far ahead
	lastStamp     time.Duration   // as it came
	pause         *suspectedPause // for the next piece
	doubted       []unit
	reported      time.Time // by the last unit, for a timestamp of zero
	firstReported time.Time
	// How many units have come since the last keyframe, and had since the one before.
	sinceKey, keyInterval int
	began                 time.Duration // when the connection's first keyframe came, or its queue last drained
	reordered             bool          // it may have B-frames

	heard    hearing
	silences []silence // since the last unit that was kept

	arrived time.Duration   // when the last was handed to us
	held    time.Duration   // for so long before that
	ended   <-chan struct{} // its connection's
	untimed *untimed        // nil if that has timestamps
	out     []write
}

// admit dates a unit, and puts it in a piece.
func (c *cutter) admit(u unit) {
	if u.moved != 0 {
		c.move(u.PTS, u.moved)
		return
	}
	if u.verdict {
		c.condemn(u.PTS)
		return
	}
	if d := cmp.Or(c.open, c.closed); u.after != "" || d != nil && (d.Codec != string(u.Codec) || d.Reencoded != u.reencoded || u.untimed != (c.untimed != nil)) {
		c.interrupt(cmp.Or(u.after, archive.Source))
	}
	c.ended, c.segmented = u.Ended, u.Segmented
	c.silences = append(c.silences[max(0, len(c.silences)-mostSilences):], u.receipt.silences...)
	lookup := telemetry.Lookup{Log: u.Telemetry, Stamp: u.PTS, Arrived: u.Arrived}
	u.locate()
	data := sample(u.Unit)
	header, key := parametersOf(u.Unit)
	d := cmp.Or(c.open, c.closed)
	if u.Lost, c.lost = u.Lost || c.lost, len(data) == 0; c.lost || d == nil && !key {
		c.unkept.add(u, c.lost || u.Key)
		return
	}
	if d != nil && key && !u.unstepped && !u.untimed && !c.bearsOut(u, d) && c.jumps(u, d.step) && c.inBacklog(u, d.step) { // only its end will show how much time has passed
		c.interrupt(archive.Clock)
		d = nil
	}
	if d == nil {
		c.onTrial, c.squeezing, c.sinceKey, c.pause = 0, false, 0, nil
		c.rebase, c.newest, c.offset, u.Lost = 0, u.PTS, u.arrived-u.PTS, false
		c.reader = new(verify.Proofreader)
		c.continuity, c.rush, c.overtaken = verify.Continuity{}, telemetry.Rush{}, u.PTS
		c.began, c.reordered = u.arrived, u.NoDTS && (u.Codec == ingest.MPEG2 || u.Codec == ingest.MPEG4) // whose headers are not read
		c.firstOffset, c.awaited = c.offset, u.arrived-u.called
		if c.untimed = nil; u.untimed {
			c.untimed = &untimed{called: u.called, stated: u.stated}
		}
	}
	u.paused = u.paused && d != nil && c.suspect(u)
	if c.reported = u.reportedZero(); d == nil || c.firstReported.IsZero() {
		c.firstReported = c.reported
	}
	garbled := u.damaged || !u.reencoded && c.continuity.Garbled(u.Unit)
	c.reordered = c.reordered || c.continuity.Reorders() || !u.NoDTS && u.PTS != u.DTS
	if d != nil && u.untimed {
		u.PTS = c.stampByArrival(u)
	} else if d != nil {
		ahead := u.sentAhead(d.step)
		if u.PTS = c.steady(u, d); ahead > 0 {
			u.arrived = max(u.arrived, u.PTS+c.offset)
		}
		u.PTS = c.heedCapture(u, d)
	}
	blame := c.blame(u)
	if back, spreads := c.continuity.Spreads(); c.open != nil && back > 0 {
		c.open.damage(min(c.firstMissing(), u.PTS-back-c.open.first), blame)
	} else if d := c.open; d != nil && (u.Lost || (garbled || spreads) && !d.damaged) {
		// A silence that is a hole by itself is listed as one with no frames.
		from, off := c.firstMissing(), u.Lost && c.mayHaveBeenOff(u)
		lacksBFrames := from < c.newest-d.first && !(off && key) // a camera that is switched off never sends its last
		if u.Lost && !off || lacksBFrames || !isHole(u.PTS-c.newest, d.step) {
			d.damage(from, blame)
		}
	}
	if c.open != nil && (u.paused || c.endsBefore(u, header, key)) {
		c.finish()
	}
	if c.open == nil && !c.begin(u, header, key) {
		c.unkept.add(u, true)
		return
	}
	d = c.open
	c.heedSetBack(u, d)
	c.unkept.resume()
	c.rush.Follow(time.Unix(0, 0).Add(u.arrived-u.Behind), u.PTS)
	if key {
		c.sinceKey, c.keyInterval = 0, c.sinceKey
	}
	c.sinceKey++
	if c.check != nil && c.check(c.reader, u, d) {
		garbled, blame = true, archive.Loss
		c.continuity.Break()
	}
	if garbled {
		d.damage(u.PTS-d.first, blame)
	} else if d.damaged && d.mended == 0 {
		d.mended = max(u.PTS, c.newest+d.step) - d.first
	}
	if u.Lost {
		d.afterLoss = append(d.afterLoss, len(d.sizes))
	}
	d.lookups, d.arrivals, d.sizes = append(d.lookups, lookup), append(d.arrivals, u.arrived), append(d.sizes, len(u.Data))
	d.pending = append(d.pending, archive.Frame{At: u.PTS - d.first, Key: key, Data: data, Telemetry: u.telemetry, Received: d.receive(u, c.silences)})
	d.bytes, c.silences = d.bytes+len(data)+unitOverhead, nil
	if min(c.offset, d.quickest)-(u.arrived-u.PTS) > d.step/4 {
		c.began = u.arrived // a queue is draining, in which a true pause comes as quickly as a step would
	}
	if offset := u.arrived - u.Behind - u.PTS; offset < d.quickest {
		d.leads = append(d.leads, lead{u.PTS - d.first, offset})
	} else if offset-min(d.offset, d.quickest) > leastJump/2 {
		d.stalled = true
	}
	d.quickest, d.slowest = min(d.quickest, u.arrived-u.Behind-u.PTS), max(d.slowest, u.arrived-u.PTS)
	// A connection's first frames may be old ones, and so may all those of a link with a queue. Yet no frame was taken after it came.
	if d.settling = d.settling || c.closed == nil || c.offset-d.quickest > archive.MaxOverlap; d.settling && !u.untimed {
		c.offset = d.quickest
	}
	d.predicted = d.predicted || !key
	if c.arrived, c.held = u.arrived+u.Held, u.Held; u.PTS > c.newest {
		c.overtaken, c.newest = c.newest, u.PTS
	}
	c.heedReport(u)
}

// blame returns the cause of any damage to the last unit.
func (c *cutter) blame(u unit) archive.Cause {
	if own := !u.reencoded && !u.damaged; !u.Lost && (u.feared || own && c.continuity.Doubts()) {
		return archive.Doubt
	}
	return archive.Loss
}

// interrupt says that the next unit does not follow on from the last.
func (c *cutter) interrupt(why archive.Cause) {
	c.finish()
	c.closed, c.cause = nil, cmp.Or(c.cause, why)
}

// soFar returns the last piece, with every frame that has come.
func (c *cutter) soFar() archive.Piece {
	if c.resolve(); c.open == nil {
		return c.last
	}
	c.emit(len(c.open.pending), false)
	return c.open.Piece
}

func (u unit) datedBy() string {
	if !u.Captured.IsZero() {
		return "capture"
	}
	return u.basis
}

func (c *cutter) endsBefore(u unit, header parameters, key bool) bool {
	d, newest, first := c.open, u.PTS > c.newest, c.closed == nil
	length, soFar := u.PTS-d.first, c.newest-d.first
	if c.untimed != nil && first { // how far back its first frames go is still a guess
		length = u.arrived - d.arrivals[0]
		soFar = length
	}
	if !key {
		return length >= mostLength || d.bytes >= mostBytes && newest || d.bytes >= mostBytes+ingest.MaxUnit || c.outgrowsName(u)
	}
	// A finished piece keeps its date. So while that may still prove wrong, it goes on for as long as its name has room for its flaws.
	flawed := d.Keyless || d.damaged || len(d.Flaws) > 0 && d.knowsStep()
	queueing := c.mayBeQueueing(u)
	if first || d.pause != nil || queueing {
		flawed = max(len(d.Flaws), len(d.past)+1) >= archive.MaxFlaws-1
	}
	mayDrain := (first && (d.gain > 0 || c.rush.Draining() || u.Segmented) || queueing) && soFar < telemetry.LongestDrain
	hurried := mayDrain && d.Reencoded && header.width == d.width && header.height == d.height // a backlog changes our own encoder's settings
	return length >= pieceLength-d.step/2 && d.pause == nil && !mayDrain || d.bytes >= pieceBytes || flawed ||
		!reflect.DeepEqual(header, d.parameters) && !hurried || u.datedBy() != d.Basis || u.epoch.Sub(d.epoch).Abs() > archive.MaxOverlap || c.leavesLine(u)
}

// begin opens a piece for a unit, or returns false if no header can be made for it.
func (c *cutter) begin(u unit, header parameters, key bool) bool {
	before := c.closed
	d := &draft{parameters: header, first: u.PTS, epoch: u.epoch, origin: u.Arrived.Add(-u.arrived - u.Held), step: time.Second / 30, quickest: u.arrived - u.PTS, slowest: u.arrived - u.PTS}
	d.Piece = archive.Piece{
		Format:   archive.Format{Codec: string(u.Codec), Width: max(0, header.width), Height: max(0, header.height), Basis: u.datedBy(), Reencoded: u.reencoded},
		Recorder: c.last.Recorder, Number: c.last.Number + 1, Take: c.last.Number + 1, Cause: cmp.Or(c.cause, archive.None), Keyless: !key,
	}
	d.fixed = u.Captured.Round(0)
	if c.last.Start.IsZero() || c.roaming && before == nil && (d.Cause == archive.Source || d.Cause == archive.Restart) {
		d.Cause = archive.None
	}
	if before != nil {
		d.Take, d.step = before.Take, before.step
		// A piece that came in a burst says nothing of the source's clock.
		if elapsed := float64(u.PTS - before.first); before.quickest < c.offset || float64(before.slowest-before.quickest) < elapsed/2 {
			c.offset += min(max(before.quickest-c.offset, -time.Duration(fastClock*elapsed)), time.Duration(slowClock*elapsed))
		}
		d.Cause, d.followsLoss = cmp.Or(c.causeBefore(u, d.step), d.Cause), u.Lost
		if !key {
			d.parameters, d.Format, d.epoch, d.fixed = before.parameters, before.Format, before.epoch, before.Start.Add(before.passed(u.PTS-before.first))
		}
	}
	var err error
	if d.encoder, err = archive.NewEncoder(d.track); err != nil {
		c.closed, c.cause = nil, cmp.Or(c.cause, archive.Loss)
		return false
	}
	d.offset = c.offset
	c.open, c.cause, d.pause, c.pause = d, "", c.pause, nil
	return true
}

// date sets the open piece's time by all that is known so far.
func (c *cutter) date() {
	d, before := c.open, c.closed
	offset, gain := c.evenGain()
	if gain == 0 && before != nil && before.gain > 0 && d.stalled && d.keepsTime(before.gain) { // so that one may have gained more than any frame showed
		c.offset = max(c.offset, min(before.quickest, d.quickest))
	}
	if d.gain = gain; gain == 0 {
		offset = c.offset
	}
	d.backlog = c.mayBeBacklog()
	d.shorten()
	d.zero = d.origin.Add(d.first + offset)
	if d.Start = d.fixed; d.Start.IsZero() {
		d.Start = d.epoch.Add(d.first + offset)
	}
	d.Start = d.Start.Truncate(ms).UTC()
	d.Late = max(0, d.epoch.Add(d.first+d.slowest).Sub(d.Start)).Truncate(ms)
	if length := c.newest - d.first; d.gain > 0 { // if it is a queue after all, that was at least so long
		d.Late = max(d.Late, (length - d.passed(length)).Truncate(ms))
	}
	if before != nil || d.Cause != archive.None {
		d.Gap = max(0, d.Start.Sub(c.last.End()))
	}
	if d.Cause == archive.Restart || d.Cause == archive.Disk {
		d.Gap = max(0, d.Start.Sub(resumedAfter(c.last)))
	}
	if before == nil {
		return
	}
	since := d.first + d.written[0] - before.first - before.written[len(before.written)-1]
	if d.Cause == archive.Source && (!isHole(since, d.step) || isPace(slices.Concat(before.steps, []time.Duration{since}, d.steps), len(before.steps))) {
		d.Cause = archive.None // B-frames have filled it, or the camera has slowed
	}
	if d.Cause == archive.None && d.followsLoss {
		d.Cause = archive.Loss
	}
	if d.Cause == archive.None && d.written[0] < 0 && before.damaged && before.mended == 0 {
		d.Cause = before.blame // those are built on the damage
	}
	if d.Start.Sub(before.Start.Add(before.passed(d.first-before.first))).Abs() > archive.MaxOverlap {
		if d.Take = d.Number; d.Cause == archive.None {
			d.Cause = archive.Clock
		}
	}
}

func (c *cutter) emit(frames int, last bool) {
	d := c.open
	if c.note != nil {
		d.StreamKey = archive.StreamKeyOf(c.note.id, c.note.lastGood())
	}
	c.mendUntimed()
	taken := d.take(frames)
	c.date()
	d.stateArrivals(c.untimed != nil)
	d.locate(c.rush.Draining(), last)
	data := d.encode(taken)
	d.Size, d.waited = d.Size+int64(len(data)), len(d.pending)
	d.bytes = max(d.bytes, int(d.Size)) // which has its revisions
	c.out = append(c.out, write{d.Piece, data, last})
}

// finish ends the open piece.
func (c *cutter) finish() {
	if c.resolve(); c.open != nil {
		if c.emit(len(c.open.pending), true); c.open.gain > 0 {
			length := c.newest - c.open.first
			c.offset = min(c.offset, c.open.quickest)
			if c.closed != nil {
				c.offset = min(c.offset, c.open.offset-length+c.open.passed(length))
			}
		}
		c.untimed.remember(c.open)
		c.finished = append(c.finished[max(0, len(c.finished)-mostAmendable+1):], amendableOf(c.open))
		c.last, c.closed, c.open = c.open.Piece, c.open, nil
	}
}

// patience returns how long the open piece waits for another frame.
func (c *cutter) patience() time.Duration {
	if isOpen(c.ended) && (c.open.predicted || c.closed != nil && c.closed.predicted) {
		return longestStall
	}
	if c.untimed != nil || c.segmented && c.closed == nil { // what comes next may date its last frames
		return idle + pieceLength
	}
	return idle
}

// flush returns what is to be written. A frame is left for the next flush if B-frames may follow it, but only once.
func (c *cutter) flush(now time.Duration) (out []write) {
	if len(c.doubted) > 0 && now-c.doubted[0].arrived-c.doubted[0].Held > mostDoubt {
		c.resolve()
	}
	switch d := c.open; {
	case d == nil:
	case now-c.arrived > c.patience():
		c.finish()
	case d.settled() < d.waited:
		c.emit(len(d.pending), false)
	case d.settled() > 0:
		c.emit(d.settled(), false)
	default:
		d.waited = len(d.pending)
	}
	out, c.out = c.out, nil
	return out
}
