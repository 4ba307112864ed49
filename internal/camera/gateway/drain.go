package gateway

import (
	"errors"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

var errDraining = errors.New("the gateway is draining")

const (
	// successorWithin is how long callers wait after SIGTERM for a new process, before they are refused. SRT gives up after 3 s.
	successorWithin = 2 * time.Second
	// lingers is how long a process stays after it has lost the ports, for the handshakes and requests that it has begun.
	lingers = 2 * time.Second
)

// phase is what a process is doing with the gateway's ports.
type phase uint8

const (
	starting phase = iota
	serving
	relieved // a newer process serves
	stopping // it has had SIGTERM, or the newest has
	ending
)

// newer is what a process knows of the newest, if that is another.
type newer uint8

const (
	noNewer newer = iota
	newerServes
	newerStops
)

// drain decides when a process reads the ports, and when it has drained. It does no I/O.
type drain struct {
	limit, upgradeLimit time.Duration

	phase phase
	began time.Time // that phase
	newer newer
	// told is for its own SIGTERM, which stands. heard is for the newest's, which a still newer process undoes.
	told, heard bool
}

// review reports whether the phase has changed.
func (d *drain) review(now time.Time, n newer) bool {
	if d.newer = n; n != noNewer {
		d.heard = n == newerStops
	}
	switch {
	case d.phase == starting || d.phase == ending:
		return false
	case n == newerServes:
		return d.enter(now, relieved)
	case d.stopping():
		return d.enter(now, stopping)
	}
	return d.enter(now, serving)
}

func (d *drain) enter(now time.Time, p phase) bool {
	if d.phase == p {
		return false
	}
	d.phase, d.began = p, now
	return true
}

func (d *drain) stopping() bool { return d.told || d.heard }

// hasPorts reports whether it answers HTTP.
func (d *drain) hasPorts() bool {
	return d.newer == noNewer && (d.phase == serving || d.phase == stopping)
}

// takesCalls reports whether it answers pilots, if only to refuse them.
func (d *drain) takesCalls(now time.Time) bool {
	return d.hasPorts() && (d.phase == serving || now.Sub(d.began) >= successorWithin)
}

// remains is what a draining process may wait for.
type remains struct {
	calls      int       // with other gateways' cameras
	older      int       // processes. A service manager may kill those once the newest has exited
	acceptedAt time.Time // the last RTMP caller, who may be yet to give a key
	leftAt     time.Time // the last pilot, who may call again
	unsaved    bool      // some video waits in this process's memory for the disk
}

// over reports whether it should end now, and whether that is because its time is up.
func (d *drain) over(now time.Time, r remains) (over, late bool) {
	spent := now.Sub(d.began)
	switch d.phase {
	case relieved:
		if spent < lingers || now.Sub(r.acceptedAt) < ingest.NamedWithin {
			return false, false
		}
		return r.calls == 0 && !r.unsaved || spent >= d.upgradeLimit, r.calls > 0
	case stopping:
		awaited := d.hasPorts() && now.Sub(r.leftAt) <= keptFor
		return r.calls == 0 && r.older == 0 && !r.unsaved && !awaited || spent >= d.limit, r.calls > 0
	}
	return false, false
}
