package token

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The sample was made by the program of commit 5e48cfb0, and must never be made anew.
func TestATokenOfTheFirstVersionWatchesAndOpensWhatFollowsIt(t *testing.T) {
	keys := testkit.Must(ParseKeys(testkit.Must(os.ReadFile("testdata/version-1.txt"))))
	pass := testkit.Must(keys.Check(strings.TrimSpace(string(testkit.Must(os.ReadFile("testdata/version-1.jwt")))), time.Unix(0, 0)))
	made := pass.Expires.Add(-time.Hour)
	if span, err := pass.Opens(); err != nil || !pass.MayWatch("drone-1") || span.Has(made.Add(-2*time.Second)) || !span.Has(made.Add(time.Second)) {
		t.Errorf("it opens recordings %v, and is %+v: %v", span, pass, err)
	}
}

func TestWhichRecordingsClaimsOpen(t *testing.T) {
	const grant, malformed = `"iat":40,"steadycast_recordings":`, "must be"
	for claims, want := range map[string]string{
		`"iat":40`:                      "only from 1970-01-01T00:00:40Z on",
		`"iat":40,"recordings":"all"`:   "only from 1970-01-01T00:00:40Z on",
		grant + `null`:                  "only from 1970-01-01T00:00:40Z on",
		`"sub":"ada"`:                   "opens no recordings",
		`"iat":0`:                       "opens no recordings",
		`"iat":1800000000000`:           "opens no recordings",
		`"steadycast_recordings":"all"`: "of any time",
		grant + `{"from":10}`:           "only from 1970-01-01T00:00:10Z on",
		grant + `{"from":0,"to":20.5}`:  "only from 1970-01-01T00:00:00Z to 1970-01-01T00:00:20.5Z",
		grant + `{}`:                    malformed,
		grant + `{"to":20}`:             malformed,
		grant + `{"from":10,"until":2}`: malformed,
		grant + `{"from":10,"to":10}`:   malformed,
		grant + `{"from":-1}`:           malformed,
		grant + `{"from":1e300}`:        malformed,
		grant + `{"from":"10"}`:         malformed,
		grant + `true`:                  malformed,
	} {
		text, keys := issued(`"exp":99,` + claims)
		pass, err := keys.Check(text, time.Unix(50, 0))
		var span Span
		if err == nil {
			span, err = pass.Opens()
		}
		got := span.String()
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: %q, want %q", claims, got, want)
		}
	}
}

func TestASpanIsSignedAsItWasWritten(t *testing.T) {
	signer, now := NewSigner(), time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	keys := testkit.Must(ParseKeys(signer.PublicPEM()))
	for text, want := range map[string]string{
		"all":                       "of any time",
		"48h":                       "only from 2027-01-06T12:00:00Z on",
		"2027-01-08T10:00:00+01:00": "only from 2027-01-08T09:00:00Z on",
		"2027-01-08T10:00:00.123Z/2027-01-08T11:00:00Z": "only from 2027-01-08T10:00:00.123Z to 2027-01-08T11:00:00Z",
	} {
		signed := testkit.Must(signer.Sign("ada", Grant{Recordings: new(testkit.Must(ParseSpan(text, now)))}, now.Add(time.Hour)))
		if got := testkit.Must(testkit.Must(keys.Check(signed, now)).Opens()).String(); got != want {
			t.Errorf("%s opens recordings %s, want %s", text, got, want)
		}
	}
	for _, text := range []string{"", "All", "-1h", "0", "2027-01-08", "2027-01-08T10:00:00Z/", "0001-01-01T00:00:00Z", "2027-01-08T10:00:00Z/2027-01-08T09:00:00Z"} {
		if span, err := ParseSpan(text, now); err == nil {
			t.Errorf("%q opens recordings %v", text, span)
		}
	}
}
