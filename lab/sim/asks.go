package sim

import (
	"encoding/json"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/record"
)

// tapAsk records who asks which relay for a camera. Only the verdict on delayed pictures needs that.
func (h *host) tapAsk(e *end, datagram []byte) {
	if !h.sim.hasDelayed || h.Now() < 0 {
		return
	}
	switch kind, body, _ := control.Parse(datagram); {
	case kind == control.KindNeed && e.request.Role == session.Pull:
		var need control.Need
		if json.Unmarshal(body, &need) == nil && need.Viewers > 0 {
			h.sim.sink.Carry(record.Carry{At: h.Now(), Camera: e.camera, From: e.peer.index, To: h.index, Kind: record.Ask})
		}
	case kind == control.KindPing && e.request.Role == session.Watch:
		if ping, err := control.ParsePing(body); err == nil && ping.Grace > 0 && ping.Epoch != control.Standby {
			h.sim.sink.Send(record.Send{At: h.Now(), Viewer: h.index, Relay: e.peer.index, Camera: e.camera, Kind: record.Ask})
		}
	}
}
