package server

import (
	"log/slog"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// refusals counts every request that was refused, and logs as many as a person
// could read, so that a flood cannot fill the disk.
type refusals struct {
	log    *slog.Logger
	budget *rate.Limiter
	counts *prometheus.CounterVec
}

func newRefusals(log *slog.Logger) *refusals {
	return &refusals{log, rate.NewLimiter(2, 50), prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "steadycast_http_refusals_total", Help: "Requests refused or redirected, by HTTP status.",
	}, []string{"status"})}
}

func (rs *refusals) note(r *http.Request, no *problem) {
	rs.counts.WithLabelValues(strconv.Itoa(no.status)).Inc()
	// A redirect is routine. A 503 is not one, though it may name a relay too.
	if (no.Relay == "" || no.status == http.StatusServiceUnavailable) && rs.budget.Allow() {
		// The pattern and not the URL, which may hold a token or a session's key.
		rs.log.Info("refused", "request", r.Pattern, "status", no.status, "why", no.Error, "from", r.RemoteAddr)
	}
}
