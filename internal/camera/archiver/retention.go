package archiver

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A piece's age is the time that agents have counted while they ran, which no clock's setting changes. The time
// between two runs rests on one reading of the wall clock, so it counts for at most one part in unseenShare of Keep.
const unseenShare = 10

// ages is what one run tells the next. Without it, pieces are only kept for longer.
type ages struct {
	Saved time.Time `json:"saved"`
	// Marks are by recorder, in the order of their numbers.
	Marks map[string][]ageMark `json:"marks"`
}

// ageMark says that the pieces up to a number were at least so old.
type ageMark struct {
	Number int           `json:"number"`
	Age    time.Duration `json:"age_ns"`
}

func agesOf(pieces []*kept, now time.Time, keep time.Duration) ages {
	a := ages{Saved: now, Marks: map[string][]ageMark{}}
	grain := max(keep/1000, 1)
	for _, p := range slices.SortedFunc(slices.Values(pieces), func(a, b *kept) int { return cmp.Compare(a.Number, b.Number) }) {
		marks, age := a.Marks[p.Recorder], now.Sub(p.made)
		if n := len(marks) - 1; n >= 0 && marks[n].Age/grain <= age/grain {
			marks, age = marks[:n], min(age, marks[n].Age)
		}
		a.Marks[p.Recorder] = append(marks, ageMark{p.Number, age})
	}
	return a
}

// date says when each of some pieces, in the order of their numbers, was made.
// One that has no mark is older than the next by the time between their files, which counts as that between runs does.
func (a ages) date(pieces []*kept, now time.Time, keep time.Duration) {
	unseen := func(from, to time.Time) time.Duration { return min(max(0, to.Sub(from)), keep/unseenShare) }
	age, next := time.Duration(0), now
	for _, p := range slices.Backward(pieces) {
		if p.modified.After(next) { // the clock was set back, or two directories were merged
			age, next = 0, now
		}
		age, next = age+unseen(p.modified, next), p.modified
		marks := a.Marks[p.Recorder]
		if i, _ := slices.BinarySearchFunc(marks, p.Number, func(m ageMark, n int) int { return cmp.Compare(m.Number, n) }); i < len(marks) {
			age = marks[i].Age + unseen(a.Saved, now)
		}
		p.made = now.Add(-age)
	}
}

func (d *disk) agesPath() string { return filepath.Join(d.Dir, d.Camera, "ages.json") }

func (d *disk) readAges() (a ages) {
	if data, err := os.ReadFile(d.agesPath()); err != nil || json.Unmarshal(data, &a) != nil {
		return ages{}
	}
	return a
}

func (d *disk) saveAges() error {
	all, _ := d.lists()
	if _, err := os.Stat(d.path("")); err != nil || len(all) == 0 {
		return err
	}
	data, err := json.Marshal(agesOf(all, time.Now(), d.Keep))
	if err != nil {
		return err
	}
	return d.writeWhole(d.agesPath(), data)
}

// expired needs the count and the wall clock to agree, unless that says that the piece is yet to be made.
func (p *kept) expired(now time.Time, keep time.Duration) bool {
	byWall := now.Sub(p.modified)
	return keep > 0 && now.Sub(p.made) > keep && (byWall > keep || byWall < 0)
}

// expiring returns the pieces that are older than the operator wants kept. In a run's first minutes, while its clock may be unset, none is.
func (d *disk) expiring(began time.Time) (old []*kept) {
	all, _ := d.lists()
	if now := time.Now(); d.Keep > 0 && now.Sub(began) >= min(d.Keep/unseenShare, 5*time.Minute) {
		for _, p := range all {
			if p.expired(now, d.Keep) {
				old = append(old, p)
			}
		}
	}
	return old
}

// expireEvery is how often pieces are looked over for their age.
func (c Config) expireEvery() time.Duration { return min(c.Keep/100, time.Minute) }

// upkeep is when tendOnce first ran, and when it last did each of its jobs.
type upkeep struct{ began, stocked, saved, expired time.Time }

// tend is tendOnce for an agent, each second until ctx ends.
func (d *disk) tend(ctx context.Context) {
	repeat(ctx, func(context.Context) time.Duration { d.tendOnce(); return time.Second })
}

// tendOnce brings the inventory and the ages up to date. With no store it deletes what has expired; with one, the uploader does.
func (d *disk) tendOnce() {
	at := &d.upkeep
	at.began = cmp.Or(at.began, time.Now())
	d.followSiblings()
	if all, _ := d.lists(); d.outdated.Load() || time.Since(at.stocked) > reviewEvery(len(all)) {
		d.takeStock()
		at.stocked = time.Now()
	}
	if d.Keep > 0 && time.Since(at.saved) > min(d.Keep/unseenShare, 10*time.Minute) {
		if err := d.saveAges(); err != nil {
			d.Log.Warn("the pieces' ages cannot be saved, so after a restart they may be kept for longer", "why", err)
		}
		at.saved = time.Now()
	}
	if d.Store == nil && time.Since(at.expired) > d.expireEvery() {
		var failed error
		for _, p := range d.expiring(at.began) {
			if err := d.remove(p); err != nil {
				failed = err
			} else {
				d.dropNotes(p, false)
			}
		}
		if at.expired = time.Now(); failed != nil {
			d.Log.Error("an old piece of the recording cannot be deleted", "why", failed)
			at.expired = at.expired.Add(time.Minute)
		}
	}
}
