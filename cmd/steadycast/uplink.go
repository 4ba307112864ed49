package main

import (
	"log/slog"
	"time"

	"github.com/steadycast/steadycast/client"
)

// uplinkLog tells of a delay that comes after the source, which only the publisher knows of.
type uplinkLog struct {
	saidAt time.Time
	remedy string
}

func (u *uplinkLog) review(log *slog.Logger, now time.Time, delay client.SourceDelay) {
	cause, remedy := delay.Explain()
	if cause == "" || max(delay.Uplink, delay.Unexplained) <= delay.Total() || remedy == u.remedy && now.Sub(u.saidAt) < time.Minute {
		return
	}
	u.saidAt, u.remedy = now, remedy
	log.Warn("pictures are old by the time that they reach the relay, and viewers may get none", "because", cause, "try", remedy)
}
