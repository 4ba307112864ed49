package camera

import (
	"bytes"
	"regexp"
	"strconv"
)

var x264Option = regexp.MustCompile(` (threads|sliced_threads|bframes|rc_lookahead)=(\d{1,3})\b`)

// x264Holds returns how many pictures x264 keeps back beyond its B-frames, at the
// least, by the settings that it writes into its first packet. Timestamps show none of
// this. It is only warned of, since a recording that is pushed as it is says the same.
func x264Holds(packet []byte) int {
	_, settings, _ := bytes.Cut(packet, []byte("x264 - core"))
	settings, _, _ = bytes.Cut(settings, []byte{0})
	options := map[string]int{}
	for _, match := range x264Option.FindAllSubmatch(settings, -1) {
		options[string(match[1])], _ = strconv.Atoi(string(match[2]))
	}
	held := max(0, options["rc_lookahead"]-options["bframes"])
	if options["sliced_threads"] == 0 { // each thread works on a picture of its own
		held += max(0, options["threads"]-1)
	}
	return held
}
