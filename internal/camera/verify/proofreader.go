package verify

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const microsASecond = 1e6

// Allowance is processor time that several cameras share.
type Allowance struct{ micros *rate.Limiter }

// NewAllowance returns one of so many cores.
func NewAllowance(cores float64) *Allowance {
	return &Allowance{rate.NewLimiter(rate.Limit(cores*microsASecond), int(cores*microsASecond))}
}

// SetCores changes it from now on. What may be spent in one go stays as it was.
func (a *Allowance) SetCores(cores float64) { a.micros.SetLimit(rate.Limit(cores * microsASecond)) }

// Spend runs a job, unless none is left. Pictures are of use only if all of their piece's are read, so one that begins a piece needs some to spare.
func (a *Allowance) Spend(job func(), begins bool) bool {
	if begins {
		return a.spendAbove(0.25, job)
	}
	return a.spendAbove(0, job)
}

// spendAbove runs a job if more than that part of a second's is left.
func (a *Allowance) spendAbove(part float64, job func()) bool {
	if a == nil || a.micros.Tokens() <= part*float64(a.micros.Burst()) {
		return false
	}
	began := time.Now()
	job()
	a.micros.ReserveN(time.Now(), min(int(time.Since(began).Microseconds()), a.micros.Burst()))
	return true
}

// Proofreader reads one connection's pictures to their ends. That can take fifteen times what an unwatched camera otherwise needs.
// Its zero value is ready.
type Proofreader struct {
	parts parts
	wary  bool
}

// Broken takes the next unit, and reports whether it lacks a part.
func (p *Proofreader) Broken(u ingest.Unit) bool { return p.broken(string(u.Codec), u.Data, u.Key) }

func (p *Proofreader) broken(codec string, data []byte, key bool) bool {
	defer ingest.Contain(new(error)) // which must not end a recording
	p.wary = p.parts.broken(codec, data, key) || p.parts.checker.Tainted()
	return p.wary
}

// Wary reports whether the last picture was broken. Only by reading the next ones can it tell when that has stopped spoiling them.
func (p *Proofreader) Wary() bool { return p.wary }

// Skim takes the place of Broken, for a unit that something else checks. It reads only the parameter sets.
func (p *Proofreader) Skim(u ingest.Unit) {
	defer ingest.Contain(new(error))
	if p.wary {
		*p = Proofreader{}
	}
	p.parts.skim(string(u.Codec), u.Data, u.Key)
}

// Await runs a job with what live pictures leave of the allowance, unless ctx ends first.
func (a *Allowance) Await(ctx context.Context, job func()) {
	for ctx.Err() == nil && !a.spendAbove(0.5, job) {
		time.Sleep(100 * time.Millisecond)
	}
}

// Proofreader returns what takes each of an MP4 file's samples, and reports whether it lacks a part. It awaits the allowance.
func (a *Allowance) Proofreader(ctx context.Context, codec string) func(sample []byte, key bool) bool {
	p := Proofreader{parts: parts{lengthSize: 4}}
	return func(sample []byte, key bool) (broken bool) {
		a.Await(ctx, func() { broken = p.broken(codec, sample, key) })
		return broken
	}
}
