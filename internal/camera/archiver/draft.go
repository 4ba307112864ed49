package archiver

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

const (
	ms = time.Millisecond
	// longestStep is the most that one frame is taken to last.
	longestStep = 3 * time.Second
)

// isHole is the rule that watch has too, for the time from one frame to the next.
func isHole(between, usual time.Duration) bool { return between > max(200*ms, usual*3/2) }

// isPace reports whether a step is one of three alike in a row, as those of a camera that has slowed are.
func isPace(steps []time.Duration, i int) bool {
	for first := max(0, i-2); first <= i && first+3 <= len(steps); first++ {
		if run := steps[first : first+3]; slices.Max(run) <= min(longestStep, slices.Min(run)*5/4) {
			return true
		}
	}
	return false
}

// draft is the piece that is being written.
type draft struct {
	archive.Piece
	parameters
	encoder *archive.Encoder

	first     time.Duration   // its first frame's timestamp
	epoch     time.Time       // what the wall clock read at the zero of arrivals, as it began
	origin    time.Time       // the same, as the units' arrivals are told
	zero      time.Time       // its start, on that clock
	fixed     time.Time       // its start, unless arrivals are to say
	written   []time.Duration // the times of its frames, in order
	steps     []time.Duration // between those, if they may be a camera's pace
	keys      []time.Duration
	pending   []archive.Frame
	waited    int                // of those, how many a flush has left
	frames    []archive.Frame    // those before them, without their Data
	lookups   []telemetry.Lookup // of both
	arrivals  []time.Duration    // likewise
	sizes     []int
	afterLoss []int // those of them that follow one
	log       arrivalLog
	bytes     int
	step      time.Duration // the usual one between frames

	quickest, slowest time.Duration // of its frames' arrivals, less their timestamps
	predicted         bool          // some of its frames are no keyframes
	followsLoss       bool          // of packets, just before it
	damaged           bool
	blame             archive.Cause  // for that
	sound             time.Duration  // until when it is not
	mended            time.Duration  // from when a refresh has made it whole again, or 0
	past              []archive.Flaw // damage before that
	pause             *suspectedPause
	offset            time.Duration // the cutter's, as it began
	stalled           bool          // a frame has come long after those would have it
	leads             []lead
	gain              float64       // see evenGain
	backlog           bool          // see mayBeBacklog
	settling          bool          // its start still follows its quickest frame
	ownStep           time.Duration // the shortest that its source has kept, if that has no timestamps
	unrevised         time.Duration // then, the end of its frames as they were first written
}

// damage takes a time from which its frames may be garbled, and whether that is by a Loss or only a Doubt.
func (d *draft) damage(from time.Duration, cause archive.Cause) {
	endsDoubt := d.damaged && d.blame == archive.Doubt && cause == archive.Loss
	if endsDoubt && d.mended == 0 && from > d.sound {
		d.mended = from
	}
	over := d.mended > 0 && (from > d.mended || endsDoubt && from == d.mended)
	if over && len(d.past) < archive.MaxFlaws {
		d.past, d.damaged = append(d.past, d.loss()), false
	}
	if !d.damaged || cause == archive.Loss {
		d.blame = cause
	}
	if d.mended = 0; !d.damaged || from < d.sound {
		d.damaged, d.sound = true, from
	}
}

// loss returns the last damage, which may be yet to end.
func (d *draft) loss() archive.Flaw {
	return archive.Flaw{Cause: d.blame, From: d.sound, To: cmp.Or(d.mended, archive.MaxPieceLength)}
}

// knowsStep reports whether its step is its own frames', and no guess.
func (d *draft) knowsStep() bool { return len(d.written) > 2 }

// settled returns how many pending frames no later one can be shown before: all but the last that overtook the rest, and its B-frames.
func (d *draft) settled() (n int) {
	for i, f := range d.pending {
		if f.At > d.pending[n].At {
			n = i
		}
	}
	return n
}

// index lists the times of the frames that have been taken.
func (d *draft) index() {
	d.written, d.keys = d.written[:0], d.keys[:0]
	for _, f := range d.frames {
		if d.written = append(d.written, f.At); f.Key {
			d.keys = append(d.keys, f.At)
		}
	}
	slices.Sort(d.written)
}

// take moves pending frames to the written, and brings the length and the flaws up to date.
func (d *draft) take(n int) (frames []archive.Frame) {
	frames, d.pending = d.pending[:n], slices.Clone(d.pending[n:]) // or it would keep the others' bytes
	for _, f := range frames {
		f.Data = nil
		d.frames = append(d.frames, f)
	}
	d.index()
	var steps []time.Duration
	for i := 1; i < len(d.written); i++ {
		steps = append(steps, d.written[i]-d.written[i-1])
	}
	d.steps = slices.Clone(steps)
	for i := range steps {
		if d.predicted && slices.Contains(d.keys, d.written[i]) && slices.Contains(d.keys, d.written[i+1]) { // a sender with a full queue drops all between
			d.steps[i] = archive.MaxPieceLength
		}
	}
	if paced := d.withoutLosses(steps); d.knowsStep() && len(paced) > 0 {
		slices.Sort(paced)
		d.step = min(max(ms, paced[(len(paced)-1)/2]), longestStep)
	}
	d.Length = (d.written[len(d.written)-1] + d.step).Round(ms)
	d.Flaws = d.gapsAndDamage(steps)
	return frames
}

// withoutLosses returns the steps between its frames that may be the camera's own. Any number of frames may be missing in the others.
func (d *draft) withoutLosses(steps []time.Duration) (paced []time.Duration) {
	spans := make([]bool, len(steps)+1)
	for _, n := range d.afterLoss {
		if i, written := slices.BinarySearch(d.written, d.frame(n).At); written {
			spans[i] = true
		}
	}
	for i, step := range steps {
		if !spans[i+1] {
			paced = append(paced, step)
		}
	}
	return paced
}

// encode returns what to append to its file, given the frames that were last taken.
func (d *draft) encode(taken []archive.Frame) []byte {
	before := len(d.frames) - len(taken)
	d.encoder.Revise(d.frames[:before])
	for i, f := range d.frames[before:] {
		taken[i].At, taken[i].Telemetry, taken[i].Lead = f.At, f.Telemetry, f.Lead
	}
	if d.ownStep == 0 {
		return d.encoder.Fragment(d.Piece, taken)
	}
	// A player knows no revisions, so these are first written after the last, even if that has proved too late.
	squeezed := len(taken) > 0 && taken[0].At < d.unrevised
	for i := range taken {
		taken[i].At = max(taken[i].At, d.unrevised)
		d.unrevised = taken[i].At + ms
	}
	data := d.encoder.Fragment(d.Piece, taken)
	if squeezed {
		d.encoder.Revise(d.frames)
		data = append(data, d.encoder.Fragment(d.Piece, nil)...)
	}
	return data
}
