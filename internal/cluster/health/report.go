// Package health decides whether a relay's trouble is its own fault. It does no I/O.
//
//	Trail, Census  which paths lose packets, by network        paths
//	Report         what relays tell each other about that      report
//	Monitor        suspicion, the peers' word, and the hold    monitor, witness
//	burden         whether other relays' viewers are to blame  burden
//	robbery        whether its host keeps it waiting           robbery
//
// A relay first suspects itself, and says so. Its peers then report how their own paths are. Only if
// they are well is the relay impaired. While nobody suspects anything, nothing is sent.
package health

// Cause is what is wrong with a relay. The empty Cause is nothing.
type Cause string

// The causes.
const (
	PacketLoss Cause = "packet_loss" // which a throttle causes too
	Flapping   Cause = "flapping"
	CPU        Cause = "cpu"
	// Egress is a relay over the limit that its operator has stated. That is a full relay, and never an impaired one.
	Egress Cause = "egress"
	// Load is a relay that loses packets while it carries other relays' viewers. That is a full relay too.
	Load Cause = "load"
)

// Impairments are the causes for which a relay can be impaired.
var Impairments = []Cause{PacketLoss, Flapping, CPU}

// Explain says what an impaired relay has found, and what to look at.
func (c Cause) Explain() string {
	switch c {
	case PacketLoss:
		return "it loses packets on the paths to many unrelated networks, and its peers do not; check its network, and set --egress if that has a limit"
	case Flapping:
		return "it keeps losing touch with its peers, which stay in touch with each other; check its network and its host"
	case CPU:
		return "it is too short of CPU for its viewers' layers, or its host keeps it waiting for a core, and its peers are well; give it cores of its own"
	}
	return string(c)
}

// Report is a relay's word on its health. It is part of its heartbeat while any relay has trouble.
type Report struct {
	// Suspects is trouble that may be the relay's own, and Impaired is trouble that has been shown to be.
	Suspects Cause `json:"suspects,omitempty"`
	Impaired Cause `json:"impaired,omitempty"`
	// Viewers and Cameras are the networks of its clients, over the last few seconds.
	Viewers Tally `json:"viewers,omitzero"`
	Cameras Tally `json:"cameras,omitzero"`
	// PeersLossy says that its Pings to every peer that it listens for are being lost or delayed.
	PeersLossy bool `json:"peers_lossy,omitempty"`
	// SteadyMs is for how long it has run without a stall, and in touch with the cluster.
	SteadyMs int64 `json:"steady_ms"`
	// Spare is how many more viewers it has the seats, CPU and egress for.
	Spare int `json:"spare"`
}

// Troubled reports whether the relay has or suspects any trouble. A nil Report has none.
func (r *Report) Troubled() bool { return r != nil && (r.Suspects != "" || r.Impaired != "") }

// Suspicion returns Suspects, which is empty for a nil Report.
func (r *Report) Suspicion() Cause {
	if r == nil {
		return ""
	}
	return r.Suspects
}

// Impairment returns Impaired, which is empty for a nil Report.
func (r *Report) Impairment() Cause {
	if r == nil {
		return ""
	}
	return r.Impaired
}

// Tally counts networks, once for each Sample that had them.
type Tally struct {
	Networks int `json:"networks"`
	Lossy    int `json:"lossy"`
}

func (t Tally) plus(more Tally) Tally { return Tally{t.Networks + more.Networks, t.Lossy + more.Lossy} }

func (t Tally) share() float64 { return float64(t.Lossy) / float64(max(t.Networks, 1)) }
