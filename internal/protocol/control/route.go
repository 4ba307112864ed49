package control

import (
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// RouteLength is the most relays that a Route names.
const RouteLength = 4

// Route tells a client where else its camera can be had. A relay sends it in
// answer to the Pings of an active session, until a Standing names its Version.
type Route struct {
	Version uint32 `json:"version"`
	// Relays are the others to try, in order. The standby belongs on the first.
	Relays []session.Address `json:"relays,omitempty"`
	// Dry says that no video of the camera is reaching this relay.
	Dry bool `json:"dry,omitempty"`
	// Adrift adds that the fault may be this relay's own, so others are worth asking.
	// To a publisher it says that the first Relays are out of this one's reach, and are to be dialled.
	Adrift bool `json:"adrift,omitempty"`
	// Leaving asks the client to hand over to its standby.
	Leaving bool `json:"leaving,omitempty"`
	// Impaired says that the relay has found itself at fault. To leave it is then a fault for SpreadMs, and what a publisher has lost says nothing of its uplink.
	Impaired bool `json:"impaired,omitempty"`
	// CutOff says that the relay can reach no other. A publisher should move at once
	// to one that can, and so should a viewer if the Route is also Dry.
	CutOff bool `json:"cut_off,omitempty"`
	// Regional says that some relays are in other regions, and would keep a viewer who came to them first.
	Regional bool `json:"regional,omitempty"`
	// Tight says that the next region would be short of seats if this one failed. A viewer may then have to try
	// two relays there, so one whose relay and standby fall silent together dials the next two Relays at once.
	Tight bool `json:"tight,omitempty"`
	// SpreadMs says that the relay is busy. A client that has lost a line to a fault then dials its next standby
	// at a random time within so many milliseconds, since a whole zone's clients may need one.
	SpreadMs int `json:"spread_ms,omitempty"`
	// Crowded adds that its handshakes have little time. A newcomer's first standby then takes its turn too, or it would hold up the joins behind it.
	Crowded bool `json:"crowded,omitempty"`
}

// Standing tells a relay where a client's other session is. A standby's relay
// learns whose viewers it must keep room for, and a camera's relay learns
// where the camera will go next.
type Standing struct {
	Route   uint32          `json:"route,omitempty"` // the newest Version heard on this session
	Partner session.Address `json:"partner,omitempty"`
	// Seeking says that the Partner is adrift, and asks a standby's relay to look
	// for the camera, so that its Pongs can say whether it would do better.
	Seeking bool `json:"seeking,omitempty"`
	// Home is the nearest relay that a viewer has watched from. It is said only by one that has also watched from another region.
	Home session.Address `json:"home,omitempty"`
}

// Plea goes from the relay where a publisher stands by, through that publisher, to
// its active relay. Viewers wait at From, which cannot pull the camera.
type Plea struct {
	From session.Address `json:"from"`
	// Standbys is how many of the active relay's viewers stand by at From, and so could follow the camera.
	Standbys int `json:"standbys,omitempty"`
	// For has a mark for the token of each that waits, or is empty if some cannot be named.
	For []string `json:"for,omitempty"`
}

// Unlocated, as a Plea's Standbys, says only that From does not know the camera to be on its active relay, and so sends nobody there.
const Unlocated = -1

// Handover moves a viewer from a relay that is leaving to its standby, between
// two frames. The viewer sends it to the standby, which sends it back once it
// has the camera. Then the viewer sends it to the old relay too.
type Handover struct {
	// Ticket is a secret of the viewer's choosing, by which the two relays know it.
	Ticket uint32 `json:"ticket"`
	// To is empty if the viewer is to carry the Release from the one to the other.
	To    session.Address `json:"to"`
	Layer media.Layer     `json:"layer"` // being watched
	// Epoch, Echo and LeaseMs are those of a Ping, which takes effect on Release.
	Epoch   Epoch `json:"epoch"`
	Echo    Stamp `json:"echo"`
	LeaseMs int   `json:"lease_ms"`
}

// Release goes from the old relay of a Handover to the new one. It has stopped
// for good, just before the keyframe that it names.
type Release struct {
	Ticket   uint32          `json:"ticket"`
	Layer    media.Layer     `json:"layer"`
	Keyframe media.Timestamp `json:"keyframe"`
}
