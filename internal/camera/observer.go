package camera

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Observer is shown the source's own video. Its methods are called from two goroutines, and hold up the live picture, so they must not wait.
type Observer interface {
	// Unit is given each access unit that has no Format, in the order of decoding, however
	// late it is, and before the decoder is. Its Data may be kept, but is shared and must not be changed.
	Unit(SourceID, ingest.Unit)
	// Picture is given each picture that is decoded once its connection has settled, in the order of showing, and before any encoder is.
	Picture(Picture)
}

// LayerRecorder keeps a source whose own video cannot be kept, at the top layer's size. Its methods must not wait.
type LayerRecorder interface {
	Frame(Reencoded)
	// Lost says that pictures which had come will not be given.
	Lost(why error)
}

// SourceID ties a picture to the newest unit that has the same. Older ones may too, since timestamps can jump back.
type SourceID struct {
	Connection int   // to the source, from 1
	Ticks      int64 // its PTS, at 90 kHz
}

// Picture is what became of one of the source's frames.
type Picture struct {
	ID SourceID
	// Captured is that of the frames which are made of it, on every layer. It is zero if it could not be dated.
	Captured  time.Time
	Telemetry media.Telemetry
	// Damaged says that a loss may have garbled it, and Late that it is too old to send. No frame is made of either.
	Damaged, Late bool
	// Malformed says that it is Damaged by what its own bits show, or those of one that it is built on.
	Malformed bool
	// Unread says that it was neither decoded nor read to its end, for lack of time. It then has only an ID.
	Unread bool
	// Skipped is how much of a file was played before its connection, whose timestamps begin at zero.
	Skipped time.Duration
	// Bare says that its connection gives no units.
	Bare bool
	// I420 is the picture at the top layer's size or half of that, as ffmpeg's Filter made it. It lasts only for the call.
	Filter        string
	I420          []byte
	Width, Height int
	Interlaced    bool // it was, and its odd rows have been filtered since
}

// recordsUnits reports whether a decoder's units are kept as they come. If not, its pictures are encoded again.
func (s Source) recordsUnits() bool { return s.units != nil && s.format == nil }

// HasUnits reports whether the source is a URL whose units are, as a rule, kept as they come. They are not if they have a Format.
func (s Source) HasUnits() bool { return s.remote() && ingest.Reads(address.Parse(s.Name).Scheme) }

// observers are those of one connection.
type observers struct {
	all        []Observer
	connection int
	telemetry  *telemetry.Log
	lossless   bool
}

func (o observers) unit(u ingest.Unit) {
	if u.Format != nil {
		return
	}
	u.Lossless = o.lossless
	for _, each := range o.all {
		each.Unit(SourceID{o.connection, ticks(u.PTS)}, u)
	}
}

// locate gives a picture its telemetry, if it has been dated.
func (d *decoder) locate(p *picture, dated bool) {
	log, arrived := d.source.observers.telemetry, p.unit.Arrived
	if d.source.units == nil {
		log.Video(p.arrived, p.stamp)
	} else if p.unit.Untimed { // a date that rests on a count is of no use to its recording
		log = log.Picture(0)
	}
	if dated {
		log.Date(p.stamp, p.captured.Add(p.margin))
		p.telemetry = log.At(p.stamp, cmp.Or(arrived, p.arrived))
	}
}

// postsFor returns where a picture's recording is to look up its telemetry. A date that rests on a count is of no use to that.
func (d *dater) postsFor(p picture, dated bool) *telemetry.Log {
	log := d.source.source.observers.telemetry.Picture(d.upstream(p))
	if dated && !d.source.untimed.Load() && !d.source.onlyNumbered() {
		log.Date(p.stamp, p.captured.Add(p.margin))
	}
	return log
}

// upstream returns how old even the quickest picture is as it reaches this machine.
func (d *dater) upstream(p picture) time.Duration {
	return max(0, d.quickest()-d.heldHere(p))
}

// observe shows the decoder's last picture.
func (d *decoder) observe(p picture, dated, late bool) {
	o := d.source.observers
	shown := Picture{ID: SourceID{o.connection, ticks(p.stamp)}, Damaged: p.damaged, Late: late, I420: p.pixels.i420, Width: p.width, Height: p.height}
	shown.Filter = d.source.scaling.filter(d.source.ladder.top(), p.halved)
	if p.unit.Untimed { // whose picture has been stamped anew
		shown.ID.Ticks = ticks(p.unit.PTS)
	}
	shown.Malformed = p.damaged && (d.doubts(partMissing) || d.doubts(decodingFailed))
	shown.Bare, shown.Skipped = !d.source.recordsUnits(), d.source.from
	if shown.Interlaced = p.interlaced; dated {
		shown.Captured, shown.Telemetry = p.captured, p.telemetry
	}
	for _, each := range o.all {
		each.Picture(shown)
	}
}
