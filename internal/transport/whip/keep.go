package whip

import (
	"context"
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// IdleFor is how long a connection that no request uses is kept.
	IdleFor = 30 * time.Second
	// A hop hangs up on its standby just as it makes an offer, perhaps to the same relay. The hangup leaves it the open connection.
	offerFirst = 20 * time.Millisecond
)

// Keep uses the connection that an offer to the relay would, or opens one. The token goes along so that it is one that has been proved.
func (d *Dialer) Keep(ctx context.Context, relay session.Address) {
	request := session.Request{Role: session.Watch, Camera: "any"}
	d.do(ctx, http.MethodHead, URL(relay, request), d.tokenFor(ctx, request), "", MaxSDP)
}
