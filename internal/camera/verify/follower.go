package verify

import (
	"cmp"
	"time"
)

func (d *Tracker) heedKeyframe(codec string, start []byte) {
	if codec != "" && codec != "h264" && codec != "hevc" {
		start = nil // it has no parameter sets, though a JPEG's bytes can pass for one
	}
	o := readOpening(start)
	if o.Said {
		d.Named.Store(true)
	}
	if last := d.Opening.Load(); last == nil || o.replaces(*last) {
		if last != nil && !o.Said && sameEncoder(o.SPS, last.SPS) {
			o.Amends = cmp.Or(last.Amends, last)
		}
		d.Opening.Store(&o)
	}
}

// follower tells a decoder what its packets' sequence shows.
type follower struct {
	codec   string
	headers headers
	missing
	parts      parts
	keyed      bool // some picture has been a keyframe
	refreshing int  // pictures, until the last refresh is complete
	dts        int64
	guesses    bool // its decoding timestamps are made up
}

func (f *follower) follow(d *Tracker, start []byte, key bool, dts int64) {
	defer d.Packets.Add(1)
	d.codec.Store(f.codec)
	step := time.Duration(dts - f.dts) // in any unit
	f.dts = dts
	if f.codec == "h264" {
		f.followRefresh(d, start, key)
	}
	depth := f.headers.Depth()
	p := f.headers.clues(f.codec, start, key)
	p.step, p.counted, p.guessed = step, d.Untimed.Load(), f.guesses
	f.checkSyntax(d, start, key)
	if key && p.Headless {
		d.cut(PacketsMissing)
	}
	if f.headers.Depth() != depth { // it is another encoder
		f.sequence = sequence{}
	}
	f.lossless = d.Lossless
	if found := f.before(p); found.why != "" {
		d.lostBefore(found, key)
	}
	if p.numbered {
		f.reordered(d, f.sequence.reorders(p.slice))
	} else if f.codec == "mpeg4" && f.guesses { // elsewhere its timestamps show them, and a loss could join two runs
		f.reordered(d, f.sequence.lasts(isBVOP(start)))
	}
}

// reordered tells the decoder of the longest run of B-frames.
func (f *follower) reordered(d *Tracker, run int) {
	held := reorderedBy(run, f.headers.Depth())
	if isMPEG2(f.codec) || f.codec == "mpeg4" { // theirs are never nested, and our decoder waits for one picture
		held = run + 1
	}
	if f.headers.lowDelay && run == 0 { // then it waits for none
		held = 0
	}
	d.BFrames.Store(int32(held))
	d.BRun.Store(int32(run))
}

// hasRecord reports whether a keyframe's parameter sets came in a container's header, as in MP4: they are then a record
// that begins with its version (ISO/IEC 14496-15 §5.3.3), or AV1's marker. MPEG-TS and bare streams have start codes.
func hasRecord(keyframe []byte) bool { return len(keyframe) > 0 && keyframe[0]&0x7f == 1 }
