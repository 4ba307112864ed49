package token

// PhoneSuffix makes the name under which a pilot's page publishes the phone's own camera.
const PhoneSuffix = "-phone"

// Inspection is the rights that go beyond video, as patterns of cameras. None follows from another right, so no older token has gained one.
// The claims' names are ones that a firm's own issuer will not have used for something else.
type Inspection struct {
	Direct []string `json:"steadycast_direct,omitempty"` // send their pilots pointers and messages
	Pilot  []string `json:"steadycast_pilot,omitempty"`  // be shown those, and so the frames that they point at
	// Findings may be kept and seen, within the time of which recordings are opened.
	Findings []string `json:"steadycast_findings,omitempty"`
}

// WholeInspection is what a relay that runs open grants beside Everything.
var WholeInspection = Inspection{Direct: []string{"*"}, Pilot: []string{"*"}, Findings: []string{"*"}}

// MayDirect reports whether g allows directing the camera's pilot. Nobody may who cannot see its picture.
func (g Grant) MayDirect(camera string) bool { return g.MayWatch(camera) && matches(g.Direct, camera) }

// MayPilot reports whether g allows opening the pilot's page of the camera.
func (g Grant) MayPilot(camera string) bool { return g.Edge == "" && matches(g.Pilot, camera) }

// MayKeepFindings reports whether p allows keeping findings of the camera. OpensOf says of which time.
func (p Pass) MayKeepFindings(camera string) bool {
	return p.Link == nil && p.MayWatch(camera) && matches(p.Findings, camera)
}

// MayReadFindings is the same for seeing them. A link's outlast its leave to watch.
func (p Pass) MayReadFindings(camera string) bool {
	return p.MayKeepFindings(camera) || p.Link != nil && matches(p.Findings, camera)
}
