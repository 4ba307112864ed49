package server

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// rations gives each holder of a token a rate of its own, within one for all.
type rations struct {
	each  rate.Limit
	burst int
	all   *rate.Limiter

	mu       sync.Mutex
	byHolder map[string]*rate.Limiter
	swept    time.Time
}

func newRations(each rate.Limit, burst int, all *rate.Limiter) *rations {
	return &rations{each: each, burst: burst, all: all, byHolder: map[string]*rate.Limiter{}}
}

// allow charges a holder for one request, and all together for its cost.
func (rs *rations) allow(now time.Time, holder string, cost int) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if now.Sub(rs.swept) > time.Minute {
		maps.DeleteFunc(rs.byHolder, func(_ string, l *rate.Limiter) bool { return l.TokensAt(now) >= float64(rs.burst) })
		rs.swept = now
	}
	if rs.byHolder[holder] == nil {
		rs.byHolder[holder] = rate.NewLimiter(rs.each, rs.burst)
	}
	return rs.byHolder[holder].AllowN(now, 1) && rs.all.AllowN(now, min(cost, rs.all.Burst()))
}
