package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/server/history"
)

func TestASearchByAddressHasTheTimeAtOtherAddressesToo(t *testing.T) {
	s, began := &Server{history: history.NewStore("a", 1, 1<<20)}, time.Now()
	s.addrs.URL = "a"
	for second, address := range []string{"203.0.113.7", "203.0.113.7", "198.51.100.1", "198.51.100.1"} {
		s.history.Record(began.Add(time.Duration(second)*time.Second), []history.Sample{
			{Viewer: history.Viewer{Session: 1, Viewing: "moves", Address: netip.MustParseAddr(address)}},
			{Viewer: history.Viewer{Session: 2, Viewing: "stays", Address: netip.MustParseAddr("198.51.100.1")}},
		})
	}
	q := history.Query{Interval: history.Interval{To: began.Add(time.Minute).UnixMilli()}, Name: "203.0.113.7"}
	rest := s.partsAtOtherAddresses(t.Context(), []history.Fetch{{Holder: "a", Of: "a", Interval: q.Interval}}, q, s.history.Find("a", q, mostFromOne).Parts)
	if len(rest) != 1 || rest[0].Viewing != "moves" || rest[0].Address.String() != "198.51.100.1" {
		t.Errorf("the rest is %+v", rest)
	}
}
