package site_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/bwe/site"
)

func parse(t *testing.T, lines ...string) site.List {
	t.Helper()
	list := make(site.List, len(lines))
	for i, line := range lines {
		if err := list[i].UnmarshalText([]byte(line)); err != nil {
			t.Fatal(err)
		}
	}
	return list
}

func TestASiteIsReadAsItIsWritten(t *testing.T) {
	for text, want := range map[string]string{
		"office 203.0.113.0/24 900Mbps":    "office 203.0.113.0/24 900Mbps",
		" depot 1.5Gbps  198.51.100.7":     "depot 198.51.100.7/32 1500Mbps",
		"ship 2001:db8::1/32 192.0.2.9/30": "ship 2001:db8::/32 192.0.2.8/30",
	} {
		if got, _ := parse(t, text)[0].MarshalText(); string(got) != want {
			t.Errorf("%q was read as %q, want %q", text, got, want)
		}
	}
}

func TestAMistakeInASiteIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"":                                "must begin with a name",
		"203.0.113.0/24":                  "must begin with a name",
		"head.office 203.0.113.1":         "must begin with a name",
		"office 900Mbps":                  "has no addresses",
		"office 203.0.113.0/33":           `"203.0.113.0/33" is no address`,
		"office 203.0.113.1 900":          `"900" is no address`,
		"office 203.0.113.1 0Mbps":        `"0Mbps" is no address`,
		"office 203.0.113.1 9Mbps 10Mbps": `"10Mbps" is no address or range, nor its one capacity`,
	} {
		if err := new(site.Site).UnmarshalText([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q in it", text, err, want)
		}
	}
	for _, lines := range [][]string{{"a 192.0.2.1", "a 192.0.2.2"}, {"a 192.0.2.0/24", "b 192.0.2.7/24"}} {
		if parse(t, lines...).Check() == nil {
			t.Errorf("%q were let through together", lines)
		}
	}
}

func TestAnAddressBelongsToItsNarrowestRange(t *testing.T) {
	list := parse(t, "campus 192.0.2.0/24", "lodge 192.0.2.8/30")
	for address, want := range map[string]*site.Site{"192.0.2.1": &list[0], "192.0.2.9": &list[1], "::ffff:192.0.2.9": &list[1], "192.0.3.1": nil} {
		if got := list.Find(netip.MustParseAddr(address)); got != want {
			t.Errorf("%s is in %v, want %v", address, got, want)
		}
	}
}

func FuzzWhatIsReadCanBeWritten(f *testing.F) {
	f.Add("office 203.0.113.0/24 ::1 1.5kbps")
	f.Fuzz(func(t *testing.T, text string) {
		var first, second site.Site
		if first.UnmarshalText([]byte(text)) != nil {
			return
		}
		if written, _ := first.MarshalText(); second.UnmarshalText(written) != nil || len(second.Ranges) != len(first.Ranges) {
			t.Errorf("%q was written as %q", text, written)
		}
	})
}
