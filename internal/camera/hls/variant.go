package hls

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist/primitives"
)

// Rendition is what a list says of one of the qualities that it offers. Any field may be unknown, and zero.
type Rendition struct {
	Codecs    string // as in RFC 6381
	Pixels    int
	Bandwidth int
}

var (
	checkedCodecs = regexp.MustCompile(`(?i)\b(avc[13]|hvc1|hev1)`)
	otherVideo    = regexp.MustCompile(`(?i)\b(av01|vp0?[89]|mp4v|dvh[1e]|vv[ci]1)`)
)

// kind is highest for video whose pictures can be checked, since any other is withheld from viewers. It is lowest for sound alone.
func (r Rendition) kind() int {
	switch {
	case r.Codecs == "" || checkedCodecs.MatchString(r.Codecs):
		return 2
	case r.Pixels > 0 || otherVideo.MatchString(r.Codecs):
		return 1
	}
	return 0
}

// Ranked returns the places of some renditions, the best first: by size if all that have video state theirs, and then by bandwidth.
func Ranked(all []Rendition) (places []int) {
	sized := !slices.ContainsFunc(all, func(r Rendition) bool { return r.Pixels == 0 && r.kind() > 0 })
	for place := range all {
		places = append(places, place)
	}
	slices.SortStableFunc(places, func(i, j int) int {
		a, b := all[i], all[j]
		if !sized {
			a.Pixels, b.Pixels = 0, 0
		}
		return cmp.Or(all[j].kind()-all[i].kind(), cmp.Compare(b.Pixels, a.Pixels), cmp.Compare(b.Bandwidth, a.Bandwidth))
	})
	return places
}

// variant is EXT-X-STREAM-INF (§4.3.4.2).
type variant struct {
	Rendition
	uri string
}

func variantOf(value string) (v variant) {
	var says primitives.Attributes
	_ = says.Unmarshal(value) // those before a malformed one stand
	var width, height uint16
	fmt.Sscanf(says["RESOLUTION"], "%dx%d", &width, &height)
	v.Codecs, v.Pixels = says["CODECS"], int(width)*int(height)
	v.Bandwidth, _ = strconv.Atoi(says["BANDWIDTH"])
	return v
}

// ranked returns the places of its variants, the best first.
func (p *playlist) ranked() []int {
	all := make([]Rendition, len(p.variants))
	for place, v := range p.variants {
		all[place] = v.Rendition
	}
	return Ranked(all)
}

// BestVariant returns the place of the best among those of a master playlist, or false if the text is none.
func BestVariant(text []byte) (place int, ok bool) {
	p, err := parse(text, nil)
	if err != nil || len(p.variants) == 0 {
		return 0, false
	}
	return p.ranked()[0], true
}
