package control

import (
	"github.com/steadycast/steadycast/internal/base/tinyjson"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Message is a JSON message that a viewer sends. Viewers run in browsers, which should
// not have to download encoding/json, so this file lists the fields of all that they
// write and read. A test holds the lists to the structs' tags.
type Message interface{ appendJSON([]byte) []byte }

// Append appends a viewer's message to b.
func Append(b []byte, kind Kind, m Message) []byte { return appendPadded(b, kind, m.appendJSON(nil)) }

// Query is the body of a viewer's KindStatus.
type Query struct{}

func (Query) appendJSON(b []byte) []byte { return tinyjson.Append(b, nil) }

func (w Wish) appendJSON(b []byte) []byte {
	return tinyjson.Append(b, []tinyjson.Field{
		tinyjson.Int("cap", &w.Cap), tinyjson.Bool("paused", &w.Paused).OmitEmpty(), tinyjson.Bool("small", &w.Small).OmitEmpty(),
		tinyjson.Int("lead_ms", &w.LeadMs).OmitEmpty(),
	})
}

func (s Standing) appendJSON(b []byte) []byte {
	return tinyjson.Append(b, []tinyjson.Field{
		tinyjson.Int("route", &s.Route).OmitEmpty(),
		tinyjson.String("partner", &s.Partner).OmitEmpty(),
		tinyjson.Bool("seeking", &s.Seeking).OmitEmpty(),
		tinyjson.String("home", &s.Home).OmitEmpty(),
	})
}

func (h Handover) appendJSON(b []byte) []byte {
	return tinyjson.Append(b, []tinyjson.Field{
		tinyjson.Int("ticket", &h.Ticket),
		tinyjson.String("to", &h.To),
		tinyjson.Int("layer", &h.Layer),
		tinyjson.Int("epoch", &h.Epoch),
		tinyjson.Int("echo", &h.Echo),
		tinyjson.Int("lease_ms", &h.LeaseMs),
	})
}

func (r Release) appendJSON(b []byte) []byte { return tinyjson.Append(b, r.fields()) }

// ParseRelease reads the body of a KindRelease.
func ParseRelease(body []byte) (r Release, err error) {
	err = tinyjson.Parse(body, r.fields())
	return r, err
}

func (r *Release) fields() []tinyjson.Field {
	return []tinyjson.Field{tinyjson.Int("ticket", &r.Ticket), tinyjson.Int("layer", &r.Layer), tinyjson.Int("keyframe", &r.Keyframe)}
}

func (p Proof) appendJSON(b []byte) []byte { return tinyjson.Append(b, p.fields()) }

// ParseProof reads the body of a KindProof.
func ParseProof(body []byte) (p Proof, err error) {
	err = tinyjson.Parse(body, p.fields())
	return p, err
}

func (p *Proof) fields() []tinyjson.Field {
	return []tinyjson.Field{
		tinyjson.Int("layer", &p.Layer),
		tinyjson.Bytes("link", &p.Link).OmitEmpty(),
		tinyjson.Bool("refused", &p.Refused).OmitEmpty(),
		tinyjson.Bool("excused", &p.Excused).OmitEmpty(),
		tinyjson.Bool("inherited", &p.Inherited).OmitEmpty(),
		tinyjson.Bool("roomy", &p.Roomy).OmitEmpty(),
		tinyjson.Int("packet_rate", &p.PacketRate).OmitEmpty(),
		tinyjson.Int("rtt_ms", &p.RTTMs).OmitEmpty(),
	}
}

// ParseRoute reads the body of a KindRoute.
func ParseRoute(body []byte) (r Route, err error) {
	err = tinyjson.Parse(body, []tinyjson.Field{
		tinyjson.Int("version", &r.Version),
		tinyjson.Strings("relays", &r.Relays),
		tinyjson.Bool("dry", &r.Dry),
		tinyjson.Bool("adrift", &r.Adrift),
		tinyjson.Bool("leaving", &r.Leaving),
		tinyjson.Bool("impaired", &r.Impaired),
		tinyjson.Bool("cut_off", &r.CutOff),
		tinyjson.Bool("regional", &r.Regional),
		tinyjson.Bool("tight", &r.Tight),
		tinyjson.Int("spread_ms", &r.SpreadMs),
		tinyjson.Bool("crowded", &r.Crowded),
	})
	return r, err
}

// ParseSource returns the Source in the body of a KindStatus, or nil if it tells of no delay.
func ParseSource(body []byte) (*media.SourceDelay, error) {
	var d media.SourceDelay
	err := tinyjson.Parse(body, []tinyjson.Field{tinyjson.Object("source", []tinyjson.Field{
		tinyjson.Int("backlog", &d.Backlog),
		tinyjson.Int("round_trip", &d.RoundTrip),
		tinyjson.Int("latency", &d.Latency),
		tinyjson.Int("reordering", &d.Reordering),
		tinyjson.Int("reported", &d.Reported),
		tinyjson.Int("declared", &d.Declared),
		tinyjson.Int("decoding", &d.Decoding),
		tinyjson.Bool("overloaded", &d.Overloaded),
		tinyjson.Bool("waited", &d.Waited),
		tinyjson.Int("unexplained", &d.Unexplained),
		tinyjson.Int("uplink", &d.Uplink),
		tinyjson.Bool("stale", &d.Stale),
		tinyjson.Bool("doubted", &d.Doubted),
	})})
	if err != nil || d == (media.SourceDelay{}) {
		return nil, err
	}
	return &d, nil
}
