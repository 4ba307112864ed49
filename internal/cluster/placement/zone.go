package placement

import (
	"errors"
	"strconv"
	"strings"
	"unicode"
)

// Zone is where a relay is, as REGION/ZONE. The relays of one zone may fail together, and those of one region are near each other.
// The empty Zone is that of a relay that was given none: it fails alone, and is near every other.
type Zone string

// maxZone keeps a beat small.
const maxZone = 64

// ParseZone checks what an operator wrote.
func ParseZone(text string) (Zone, error) {
	region, zone, _ := strings.Cut(text, "/")
	switch {
	case text == "":
	case len(text) > maxZone:
		return "", errors.New("it is " + strconv.Itoa(len(text)) + " bytes long, and may be at most " + strconv.Itoa(maxZone))
	case !isLabel(region) || !isLabel(zone):
		return "", errors.New(strconv.Quote(text) + " is not REGION/ZONE; write two names of letters, digits, '.', '_' and '-', such as eu/a")
	}
	return Zone(text), nil
}

func isLabel(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsNumber(r) && !strings.ContainsRune("._-", r)
	})
}

// Region returns the part before the slash.
func (z Zone) Region() string {
	region, _, _ := strings.Cut(string(z), "/")
	return region
}

// Near reports whether two relays are in one region, for all that is known.
func (z Zone) Near(other Zone) bool {
	for i := range min(len(z), len(other)) { // one pass, since this is asked of every relay for every camera
		if z[i] != other[i] || z[i] == '/' {
			return z[i] == other[i]
		}
	}
	return z == "" || other == "" || z.Region() == other.Region()
}

// FailsWith reports whether two relays are known to be in one zone.
func (z Zone) FailsWith(other Zone) bool { return z != "" && z == other }
