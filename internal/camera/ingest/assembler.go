package ingest

import (
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/intact"
)

// assembler joins the parts that a container brings into units.
//
// A picture has surely ended when the next begins, which is a frame later. Containers also mark the end, but some
// senders set that mark after every slice. So it is believed until a picture has gone on after one.
type assembler struct {
	track
	emit      func(Unit)
	stream    *Stream                   // which is told of omissions, if it is set
	unstarted *atomic.Pointer[omission] // the stream's, if it is set

	unit     Unit // being joined, or the last that was
	open     bool
	released bool // unit went at its mark
	spoiled  bool // unit lacks a part
	lost     bool // since the last that was emitted
	needsKey bool // the next picture is of another encoder than the last
	misled   bool
	tried    trial
	unmarked int // units in a row
	// Pictures in a row that have yielded no unit, and that were of another stream.
	barren, strays int
	turns          int            // how often the video has gone on beside such others
	lastStep       time.Duration  // between its last two timestamps
	unkeyedSince   *time.Duration // when the first came that no decoder could start on

	stamper *stamper  // if its container need not stamp every picture
	now     time.Time // when the present bytes came, if that is known
	stamped bool      // the next picture is
}

// setCodec starts on a stream, whose parameter sets may have come beside it.
func (a *assembler) setCodec(codec Codec, sets []byte) {
	if codec != a.codec {
		a.end()
		*a = assembler{track: track{codec: codec}, emit: a.emit, stream: a.stream, unstarted: a.unstarted, now: a.now}
	}
	a.learn(a.read(sets))
}

// begin gives the timestamps of the next part. If they are the last part's, it is of the same picture.
func (a *assembler) begin(stamps Unit) {
	if stamps.PTS != a.unit.PTS || !a.open && !a.released {
		a.flush(false)
		if a.tried == doubted {
			a.tried = tried
		}
		a.resume(stamps.DTS)
		a.unit, a.open, a.released, a.spoiled = stamps, true, false, false
	}
	a.stamped = true
}

// beginUnstamped takes the start of a part that has no timestamps. It may be another picture, more slices, or a second field.
func (a *assembler) beginUnstamped(start []byte) {
	switch {
	case !a.open && !a.released, a.stamper.sparse && a.spoiled:
		a.open, a.released, a.spoiled, a.stamped = true, false, false, false
	case a.stamper.sparse && a.read(start).head:
		a.flush(false)
	}
}

// end lets go of the pictures that wait for a timestamp.
func (a *assembler) end() {
	if a.stamper != nil {
		a.stamper.release(a.emit)
	}
}

// add takes the next bytes.
func (a *assembler) add(part []byte) {
	if !a.open && !a.released {
		return
	}
	if a.open = true; len(a.unit.Data)+len(part) > MaxUnit {
		a.omit(tooLarge)
	}
	if !a.spoiled {
		a.unit.Data = append(a.unit.Data, part...)
	}
}

// goesOn says that a part is no beginning of any kind, so that a mark just before it was false.
func (a *assembler) goesOn() {
	if a.released && !a.open && !a.lost {
		a.misled = true
		a.lose()
	}
}

// mark says that the container takes the picture to have ended.
func (a *assembler) mark() {
	a.misled = a.misled || a.tried == doubted
	if a.tried == untried && a.open && !a.spoiled {
		a.try()
	}
	if !a.misled && a.tried != doubted {
		a.flush(true)
	}
}

// trial is how far a stream's first keyframe has shown what its marks are worth.
type trial uint8

const (
	untried trial = iota
	doubted       // it had a mark before it was whole, so it waits for the next picture
	tried
)

// try reads a first keyframe at its mark. To learn from its later slices that the mark was false would cost every picture that is built on it.
func (a *assembler) try() {
	c := a.read(a.unit.Data)
	if !c.picture || !c.key {
		return
	}
	if a.tried = tried; a.hasSPS(a.unit.Data) && a.judge(a.unit.Data) == intact.Broken {
		a.tried = doubted
	}
}

// lose says that something is missing here.
func (a *assembler) lose() { a.lost, a.spoiled, a.unit.Data = true, true, nil }

func (a *assembler) flush(marked bool) {
	if !a.open || a.spoiled {
		return
	}
	u, c := a.unit, a.read(a.unit.Data)
	if a.learn(c); !c.picture { // parameter sets and SEI may come ahead, with a mark of their own
		return
	}
	if !c.head {
		a.misled = a.misled || a.released
		a.lose()
		return
	}
	if a.unmarked++; marked {
		a.unmarked = 0
	}
	a.open, a.released, a.unit.Data = false, true, nil
	// MPEG-TS lacks a mark now and then, by chance. That one is late, but the stream is not.
	if u.Unmarked = a.unmarked > 1; a.stamper == nil || len(c.others) == 0 {
		a.pass(u, c)
		return
	}
	for _, u.Data = range a.stamper.join(a.codec, u.Data, c.others) {
		c = a.read(u.Data)
		a.learn(c)
		a.pass(u, c)
	}
}

func (a *assembler) pass(u Unit, c content) {
	switch u.Lost = a.lost || a.needsKey && !c.key; {
	case !a.finish(&u, c):
		a.awaitStart(u)
	case a.stamper != nil:
		u.Arrived = a.now
		a.stamper.take(u, a.stamped, a.emit)
	default:
		a.emit(u)
	}
	a.lost, a.needsKey, a.stamped, a.barren = false, false, false, 0
}

// awaitStart takes a picture from before any that a decoder could start on. After a join between keyframes, that is no loss.
func (a *assembler) awaitStart(u Unit) {
	a.noteUnstarted(noSets)
	if a.unkeyedSince == nil {
		a.unkeyedSince = new(u.DTS)
	}
	if u.Key || u.DTS-*a.unkeyedSince > longestInterval {
		a.tell(noSets)
	}
}
