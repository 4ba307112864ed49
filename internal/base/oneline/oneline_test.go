package oneline

import "testing"

func TestALineHasNothingThatBreaksHidesOrReordersIt(t *testing.T) {
	for text, want := range map[string]bool{
		"": true, "<b>Bo & Åsa": true, "می\u200cروم": true, "👩\u200d🔧": true, "éééééééééééé": true,
		"ééééééééééééé": false, "a\nb": false, "a\u2028b": false, "a\u2029b": false, "a\u200bb": false, "a\u202eb": false, "\ufeffa": false, "a\x00": false,
	} {
		if err := Check(text, 12); (err == nil) != want {
			t.Errorf("%q: %v", text, err)
		}
	}
	for text, want := range map[string]bool{"": true, " \u00a0\u200d": true, "?": false, "上": false} {
		if IsBlank(text) != want {
			t.Errorf("%q is blank: %v", text, !want)
		}
	}
}
