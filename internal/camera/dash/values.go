package dash

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var errValue = errors.New("a value is malformed")

// duration is XML Schema's. Its months have 30 days, and its years 365.
type duration time.Duration

var durationParts = regexp.MustCompile(`^P(?:(\d+)Y)?(?:(\d+)M)?(?:(\d+)D)?(?:T(?:(\d+)H)?(?:(\d+)M)?(?:([\d.]+)S)?)?$`)

func (d *duration) UnmarshalText(text []byte) error {
	const day, longest = 24 * time.Hour, 100 * 365 * 24 * time.Hour
	parts := durationParts.FindStringSubmatch(strings.TrimSpace(string(text)))
	if parts == nil {
		return errValue
	}
	var sum float64
	for n, unit := range []time.Duration{365 * day, 30 * day, day, time.Hour, time.Minute, time.Second} {
		count, _ := strconv.ParseFloat(parts[n+1], 64) // or it is left out
		sum += count * float64(unit)
	}
	*d = duration(time.Duration(min(sum, float64(longest))).Round(time.Microsecond))
	return nil
}

// dateTime is XML Schema's. One with no zone is in UTC, and one that cannot be read is zero.
type dateTime time.Time

func (d *dateTime) UnmarshalText(text []byte) error {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05"} {
		if date, err := time.Parse(layout, strings.TrimSpace(string(text))); err == nil {
			*d = dateTime(date)
		}
	}
	return nil
}

// Range is so many bytes of a file, or all of it if the length is 0.
type Range struct{ Offset, Length uint64 }

// UnmarshalText takes the first and the last byte, as in HTTP.
func (r *Range) UnmarshalText(text []byte) error {
	var first, last int64
	if _, err := fmt.Sscanf(string(text), "%d-%d", &first, &last); err != nil || first < 0 || last < first {
		return errValue
	}
	*r = Range{uint64(first), uint64(last-first) + 1}
	return nil
}

var identifier = regexp.MustCompile(`\$(?:(RepresentationID|Number|Time|Bandwidth)(%0?\d{0,2}d)?)?\$`)

// namer returns what fills in a template for one of a representation's segments (§5.3.9.4.4).
func (r Representation) namer(template string) func(number, ticks int64) string {
	between, found := identifier.Split(template, -1), identifier.FindAllStringSubmatch(template, -1)
	return func(number, ticks int64) string {
		name := []byte(between[0])
		for n, parts := range found {
			format := parts[2]
			if format == "" {
				format = "%d"
			}
			switch parts[1] {
			case "RepresentationID":
				name = append(name, r.id...)
			case "Number":
				name = fmt.Appendf(name, format, number)
			case "Time":
				name = fmt.Appendf(name, format, ticks)
			case "Bandwidth":
				name = fmt.Appendf(name, format, r.Bandwidth)
			default:
				name = append(name, '$')
			}
			name = append(name, between[n+1]...)
		}
		return string(name)
	}
}
