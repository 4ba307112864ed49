package archiver

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// lane is the cutter of one connection.
type lane struct {
	cutter
	connection int
	undecided  bool // it is not known yet whether the time before it is a hole
	over       bool // no more of its units can be queued
}

// lanes record a connection beside those that it has replaced, which may still bring what they had queued.
// Each has a Recorder of its own, so no frame waits in memory for another connection's.
type lanes struct {
	all    []*lane // the last is the newest
	unkept int     // by those that are gone
	latest *cutter // to be given a unit
}

func (ls *lanes) newest() *lane { return ls.all[len(ls.all)-1] }

// of returns the cutter for a unit.
func (ls *lanes) of(u unit) *cutter {
	c := ls.cutterOf(u)
	if ls.latest != nil {
		c.heard = c.heard.or(ls.latest.heard)
	}
	ls.latest = c
	return c
}

func (ls *lanes) cutterOf(u unit) *cutter {
	if u.after == archive.Disk {
		for _, l := range ls.all {
			l.interrupt(archive.Disk)
		}
	}
	if i := slices.IndexFunc(ls.all, func(l *lane) bool { return l.connection == u.connection }); i >= 0 {
		return &ls.all[i].cutter
	}
	last := ls.newest()
	l := &lane{cutter: cutter{roaming: last.roaming, check: last.check, unkept: unkept{begun: last.unkept.begun}}, connection: u.connection}
	switch {
	case u.connection < last.connection: // whose first unit has been overtaken
		l.last, ls.all = archive.Piece{Recorder: archive.NewRecorder(), Number: last.last.Number}, slices.Insert(ls.all, 0, l)
	case u.beside:
		l.last, l.undecided, ls.all = last.soFar(), !l.roaming, append(ls.all, l)
		l.last.Recorder = archive.NewRecorder()
	default:
		l, last.connection, last.over = last, u.connection, false
	}
	return &l.cutter
}

// noteEnds is for when all of the queue is taken.
func (ls *lanes) noteEnds() {
	for _, l := range ls.all {
		l.over = !isOpen(l.ended)
	}
}

// flush returns what is to be written, and lets go of the lanes that are over.
func (ls *lanes) flush(now time.Duration, closing bool) (out []write) {
	newest, alone := ls.newest(), len(ls.all) == 2
	ls.all = slices.DeleteFunc(ls.all, func(l *lane) bool {
		gone := l.over && l != newest
		if gone || closing {
			l.finish()
		}
		if out = append(out, l.flush(now)...); gone {
			ls.unkept += l.unkept.count(false)
			newest.follow(l, alone)
		}
		return gone
	})
	return out
}

// follow takes a lane that is over. If no other can fill the time since then, that is a hole, provided that its first piece can still say so.
func (l *lane) follow(before *lane, alone bool) {
	if d := l.open; l.undecided && alone && l.closed == nil && !before.last.Start.IsZero() && (d == nil || isHole(d.epoch.Add(d.first+l.offset).Sub(before.last.End()), d.step)) {
		l.last.Start, l.last.Length = before.last.Start, before.last.Length
		if d == nil {
			l.cause = cmp.Or(l.cause, archive.Source)
		} else {
			d.Cause = archive.Source
		}
	}
	l.undecided = false
}

// holdFrames reports whether the last flush has left any for the next.
func (ls *lanes) holdFrames() bool {
	return slices.ContainsFunc(ls.all, func(l *lane) bool { return len(l.doubted) > 0 || l.open != nil && len(l.open.pending) > 0 })
}

// lost returns how many units are in no piece.
func (ls *lanes) lost(closing bool) int {
	lost := ls.unkept
	for _, l := range ls.all {
		lost += l.unkept.count(closing && l == ls.newest())
	}
	return lost
}

// isOpen reports whether a connection is known not to have ended.
func isOpen(ended <-chan struct{}) bool {
	select {
	case <-ended:
		return false
	default:
		return ended != nil
	}
}
