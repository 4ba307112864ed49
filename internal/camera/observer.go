package camera

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// LayerRecorder keeps a source whose own video cannot be kept, at the top layer's size. Its methods must not wait.
type LayerRecorder interface {
	Frame(Reencoded)
	// Lost says that pictures which had come will not be given.
	Lost(why error)
}

// locate gives a picture its telemetry, if it has been dated.
func (d *decoder) locate(p *picture, dated bool) {
	log, arrived := d.source.Observers.Telemetry, p.unit.Arrived
	if d.source.Units == nil {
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
	log := d.source.source.Observers.Telemetry.Picture(d.upstream(p))
	if dated && !d.source.Untimed.Load() && !d.source.onlyNumbered() {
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
	o := d.source.Observers
	shown := source.Picture{ID: source.ID{Connection: o.Connection, Ticks: container.Ticks(p.stamp)}, Damaged: p.damaged, Late: late, I420: p.pixels.i420, Width: p.width, Height: p.height}
	shown.Filter = d.source.scaling.filter(d.source.ladder.top(), p.halved)
	if p.unit.Untimed { // whose picture has been stamped anew
		shown.ID.Ticks = container.Ticks(p.unit.PTS)
	}
	shown.Malformed = p.damaged && (d.Doubts(verify.PartMissing) || d.Doubts(verify.DecodingFailed))
	shown.Bare, shown.Skipped = !d.source.RecordsUnits(), d.source.from
	if shown.Interlaced = p.interlaced; dated {
		shown.Captured, shown.Telemetry = p.captured, p.telemetry
	}
	for _, each := range o.All {
		each.Picture(shown)
	}
}
