package verify

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// Allowance is processor time that several cameras share.
type Allowance struct{ micros *rate.Limiter }

// NewAllowance returns one of so many cores.
func NewAllowance(cores float64) *Allowance {
	const second = 1e6
	return &Allowance{rate.NewLimiter(rate.Limit(cores*second), int(cores*second))}
}

// spend runs a job, unless none is left.
func (a *Allowance) spend(job func()) bool {
	if a == nil || a.micros.Tokens() <= 0 {
		return false
	}
	began := time.Now()
	job()
	a.micros.ReserveN(time.Now(), min(int(time.Since(began).Microseconds()), a.micros.Burst()))
	return true
}

// Proofreader reads a recorded camera's pictures to their ends while no decoder does. That can
// take fifteen times what the camera otherwise needs, so it is done only within an allowance.
type Proofreader struct {
	parts   parts
	reading bool // since the last keyframe
}

// Read reports whether a unit was read, and if so whether it lacks a part.
func (p *Proofreader) Read(u ingest.Unit, a *Allowance) (read, broken bool) {
	p.reading = (p.reading || u.Key) && ReadWhole(string(u.Codec)) && a.spend(func() { broken = p.broken(string(u.Codec), u.Data, u.Key) })
	return p.reading, broken
}

func (p *Proofreader) broken(codec string, data []byte, key bool) bool {
	defer ingest.Contain(new(error)) // which must not end a recording
	return p.parts.broken(codec, data, key) || p.parts.checker.Tainted()
}

// UnitChecker reads one connection's pictures to their ends. Its zero value is ready.
type UnitChecker struct{ Proofreader }

// Broken takes the next unit, and reports whether it lacks a part.
func (c *UnitChecker) Broken(u ingest.Unit) bool { return c.broken(string(u.Codec), u.Data, u.Key) }

// Proofreader returns what takes each of an MP4 file's samples, and reports whether it lacks a part. It waits for the allowance, until ctx ends.
func (a *Allowance) Proofreader(ctx context.Context, codec string) func(sample []byte, key bool) bool {
	p := Proofreader{parts: parts{lengthSize: 4}}
	return func(sample []byte, key bool) (broken bool) {
		for ctx.Err() == nil && !a.spend(func() { broken = p.broken(codec, sample, key) }) {
			time.Sleep(100 * time.Millisecond)
		}
		return broken
	}
}

// Skip takes the place of read, for a unit that something else checks.
func (p *Proofreader) Skip() { p.reading = false }
