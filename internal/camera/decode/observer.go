package decode

import (
	"cmp"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// Locate gives a picture its telemetry, if it has been dated.
func (d *Decoder) Locate(p *Picture, dated bool) {
	log, arrived := d.Input.Observers.Telemetry, p.Unit.Arrived
	if d.Input.Units == nil {
		log.Video(p.Arrived, p.Stamp)
	} else if p.Unit.Untimed { // a date that rests on a count is of no use to its recording
		log = log.Picture(0)
	}
	if dated {
		log.Date(p.Stamp, p.Captured.Add(p.Margin))
		p.Telemetry = log.At(p.Stamp, cmp.Or(arrived, p.Arrived))
	}
}

// Observe shows the decoder's last picture.
func (d *Decoder) Observe(p Picture, dated, late bool) {
	o := d.Input.Observers
	shown := source.Picture{ID: source.ID{Connection: o.Connection, Ticks: container.Ticks(p.Stamp)}, Damaged: p.Damaged, Late: late, I420: p.Pixels.I420, Width: p.width, Height: p.height}
	shown.Filter = d.Input.scaling.filter(d.Input.Ladder.Top(), p.detail)
	if p.Unit.Untimed { // whose picture has been stamped anew
		shown.ID.Ticks = container.Ticks(p.Unit.PTS)
	}
	d.joined = d.joined || !p.Damaged                                          // until then it may only lack earlier pictures, which a recording has
	onlyCheck := p.Unit.Codec != "" && !verify.ReadWhole(string(p.Unit.Codec)) // its recorder cannot find the damage for itself
	shown.Malformed = (d.joined || onlyCheck) && p.Damaged && (d.Doubts(verify.PartMissing) || d.Doubts(verify.DecodingFailed))
	shown.Bare, shown.Skipped = !d.Input.RecordsUnits(), d.Input.From
	if r := d.Input.rewritten; r != nil {
		shown.Rewritten, shown.Skipped = true, shown.Skipped-r.looped(shown.Skipped+p.Stamp)
	}
	if shown.Interlaced = p.interlaced; dated {
		shown.Captured, shown.Telemetry = p.Captured, p.Telemetry
	}
	for _, each := range o.All {
		each.Picture(shown)
	}
}
