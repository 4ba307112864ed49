// Package site reads what an operator says of an uplink: which addresses are behind it,
// and perhaps its capacity. Package bwe/share does the sharing out.
package site

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Site is the viewers behind one uplink.
type Site struct {
	Name     string
	Ranges   []netip.Prefix
	Capacity units.Bitrate // what it has for video; zero if that is not known
}

const example = `"office 203.0.113.0/24 900Mbps"`

// mostRate keeps sums of rates from overflowing.
const mostRate = 100_000 * units.Gbps

var (
	namePattern = regexp.MustCompile(`^[A-Za-z][\w-]{0,62}$`) // it becomes part of a subject on the Bus
	ratePattern = regexp.MustCompile(`^(\d{1,9}(?:\.\d+)?)([kMG])bps$`)
	rateUnits   = map[string]units.Bitrate{"k": units.Kbps, "M": units.Mbps, "G": units.Gbps}
)

// UnmarshalText reads a name, addresses or ranges of them, and perhaps a capacity.
func (s *Site) UnmarshalText(text []byte) error {
	words := strings.Fields(string(text))
	if len(words) == 0 || !namePattern.MatchString(words[0]) {
		return fmt.Errorf("site %q must begin with a name of letters, digits and hyphens, as in %s", text, example)
	}
	*s = Site{Name: words[0]}
	for _, word := range words[1:] {
		if address, err := netip.ParseAddr(word); err == nil {
			s.Ranges = append(s.Ranges, netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()))
		} else if prefix, err := netip.ParsePrefix(word); err == nil {
			s.Ranges = append(s.Ranges, prefix.Masked())
		} else if rate := ParseRate(word); rate >= units.Kbps && rate <= mostRate && s.Capacity == 0 {
			s.Capacity = rate
		} else {
			return fmt.Errorf("site %s: %q is no address or range, nor its one capacity; write it as in %s", s.Name, word, example)
		}
	}
	if len(s.Ranges) == 0 {
		return fmt.Errorf("site %s has no addresses; write it as in %s", s.Name, example)
	}
	return nil
}

// MarshalText is the reverse of UnmarshalText.
func (s Site) MarshalText() ([]byte, error) {
	text := []byte(s.Name)
	for _, prefix := range s.Ranges {
		text = prefix.AppendTo(append(text, ' '))
	}
	if s.Capacity != 0 {
		text = fmt.Appendf(text, " %sMbps", strconv.FormatFloat(float64(s.Capacity)/float64(units.Mbps), 'f', -1, 64))
	}
	return text, nil
}

// ParseRate reads a rate such as 900Mbps. It returns zero for anything else.
func ParseRate(word string) units.Bitrate {
	parts := ratePattern.FindStringSubmatch(word)
	if parts == nil {
		return 0
	}
	number, _ := strconv.ParseFloat(parts[1], 64) // the pattern has checked it
	return rateUnits[parts[2]].Times(number)
}

// List is all the sites that a relay knows.
type List []Site

// Check returns an error if two sites have a name or a range in common. One's
// range may lie within another's.
func (l List) Check() error {
	owners := map[netip.Prefix]string{}
	for i, s := range l {
		if slices.ContainsFunc(l[:i], func(earlier Site) bool { return earlier.Name == s.Name }) {
			return fmt.Errorf("two sites are called %s; list all of a site's ranges together", s.Name)
		}
		for _, prefix := range s.Ranges {
			if owner := owners[prefix]; owner != "" && owner != s.Name {
				return fmt.Errorf("%v is in both %s and %s; leave it out of one", prefix, owner, s.Name)
			}
			owners[prefix] = s.Name
		}
	}
	return nil
}

// Find returns the site with the narrowest range that holds an address, or nil.
func (l List) Find(address netip.Addr) (found *Site) {
	bits := -1
	for i := range l {
		for _, prefix := range l[i].Ranges {
			if prefix.Bits() > bits && prefix.Contains(address.Unmap()) {
				found, bits = &l[i], prefix.Bits()
			}
		}
	}
	return found
}
