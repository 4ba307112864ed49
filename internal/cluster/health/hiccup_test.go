package health

import (
	"strconv"
	"strings"
	"testing"
)

func TestWhenLayersAreGivenBackAfterAHiccup(t *testing.T) {
	chokes := map[rune]Choke{
		'.': {Viewers: 20, Choked: 4}, '#': {Peers: true, Viewers: 20, Choked: 18},
		'p': {Peers: true, Viewers: 20, Choked: 4}, 'v': {Viewers: 20, Choked: 18}, 'f': {Peers: true, Viewers: 3, Choked: 3},
	}
	rest := strings.Repeat(".", restFor)
	for _, tc := range []struct{ rule, samples, waves string }{
		{"in three waves, from a second after it", "##.....", "...123."},
		{"peers may show it a sample before viewers", "pv.....", "...123."},
		{"viewers alone may share a link of their own", "vv.....", "......."},
		{"peers alone may have been late themselves", "pp.....", "......."},
		{"a few viewers may choke together by chance", "ff.....", "......."},
		{"one that lasts is a limit", "#####.....", ".........."},
		{"so is one that the layers bring back", "#..#....#....", "..1.........."},
		{"even just after the last wave", "#......#....", "..123......."},
		{"a later one is another hiccup", "#.......#....", "..123.....123"},
		{"and so is one long after a limit", "#####" + rest + "#....", "....." + rest + "..123"},
	} {
		h, waves := Hiccups{}, ""
		for _, sample := range tc.samples {
			waves += strings.ReplaceAll(strconv.Itoa(h.Note(chokes[sample])), "0", ".")
		}
		if waves != tc.waves {
			t.Errorf("%s: got the waves %s, want %s", tc.rule, waves, tc.waves)
		}
	}
}
