package gateway

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// sample is a key of version 1. Pilots have such keys in their controllers, so every later release must take it.
const secret, sample, sampleID = "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "drone-1-10stzw8es9epj0j3jyksc", "drone-1-10stzw8es"

var sampleExpires = testkit.Must(time.Parse(time.RFC3339, "2028-01-08T15:00:00Z"))

func callFrom(ip, key string) *ingest.Call {
	return &ingest.Call{From: &net.TCPAddr{IP: net.ParseIP(ip), Port: 1}, Key: key}
}

func TestAKeyOpensOnlyItsOwnCameraUntilItExpires(t *testing.T) {
	early := sampleExpires.Add(-time.Second)
	judge := func(now time.Time, key string, secrets ...token.Secret) error {
		k, err := (&door{secrets: secrets}).admit(now, callFrom("192.0.2.1", key))
		if err == nil && (k.camera != "drone-1" || k.id != sampleID) {
			t.Errorf("%s is read as %+v", key, k)
		}
		return err
	}
	typed := " drone-1-" + strings.NewReplacer("1", "l", "0", "O").Replace(strings.ToUpper(sample[8:])) + " "
	for rule, errs := range map[string][2]error{
		"the sample":                       {judge(early, sample, secret), nil},
		"in capitals, with l for 1":        {judge(early, typed, secret), nil},
		"while the secret is changed":      {judge(early, sample, token.NewSecret(), secret), nil},
		"afterwards":                       {judge(early, sample, token.NewSecret()), errWrongKey},
		"when its time is up":              {judge(sampleExpires, sample, secret), errExpired},
		"its ID is not enough":             {judge(early, sampleID, secret), errWrongKey},
		"nor is a name":                    {judge(early, "drone-1", secret), errNoKey},
		"nor nothing":                      {judge(early, "", secret), errNoKey},
		"a later version is not taken for": {judge(early, "drone-1-2"+sample[9:], secret), errNoKey},
	} {
		if errs[0] != errs[1] {
			t.Errorf("%s: got %v, want %v", rule, errs[0], errs[1])
		}
	}
	for at := range len(sample) {
		for _, other := range "27x-é" {
			if changed := sample[:at] + string(other) + sample[at+1:]; changed != sample && judge(early, changed, secret) == nil {
				t.Errorf("%s is taken", changed)
			}
		}
	}
}

func TestANewKeyLastsAsLongAsWasAsked(t *testing.T) {
	text, id, _ := NewKey(secret, "a", 48*time.Hour)
	k, err := (&door{secrets: []token.Secret{secret}}).admit(time.Now(), callFrom("192.0.2.1", text))
	if left := time.Until(k.expires); err != nil || k.id != id || len(text) != 23 || left < 48*time.Hour-time.Minute || left > 49*time.Hour {
		t.Errorf("%s is read as %+v, %v", text, k, err)
	}
	for _, life := range []time.Duration{0, 200 * 8760 * time.Hour} {
		if _, _, err := NewKey(secret, "a", life); err == nil {
			t.Errorf("a key was made for %v", life)
		}
	}
}

func TestGuessingIsSlowAndHoldsUpNoOtherPilot(t *testing.T) {
	d, now := door{secrets: []token.Secret{secret}}, epoch
	neighbour, _, _ := NewKey(secret, "drone-2", time.Hour)
	judged := 0
	for range 10_000 {
		now = now.Add(time.Millisecond)
		if _, err := d.admit(now, callFrom("2001:db8::"+now.Format(".000")[1:], sampleID+"000000000000")); err == errWrongKey {
			judged++
		}
	}
	if judged < freeGuesses || judged > freeGuesses+10 {
		t.Errorf("%d guesses were judged in 10 s", judged)
	}
	_, elsewhere := d.admit(now, callFrom("192.0.2.1", sample))
	_, beside := d.admit(now, callFrom("2001:db8::1", neighbour))
	_, corrected := d.admit(now.Add(time.Second), callFrom("2001:db8::1", sample))
	if elsewhere != nil || beside != nil || corrected != nil {
		t.Errorf("the pilot elsewhere: %v; another at that address: %v; one who mends a typo: %v", elsewhere, beside, corrected)
	}
}

func TestARevokedKeyIsRefusedAndItsCamerasNextIsNot(t *testing.T) {
	if k, err := parseKey("drone-1"); err == nil {
		t.Errorf("a camera's name passed for the key %q", k.id)
	}
	d := door{secrets: []token.Secret{secret}}
	typed, _ := parseKey(sample + "\r\n")
	id := typed.id
	d.revoked.Store(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: id}))
	next, _, _ := NewKey(secret, "drone-1", time.Hour)
	_, old := d.admit(epoch, callFrom("192.0.2.1", sample))
	if _, err := d.admit(epoch, callFrom("192.0.2.1", next)); old != errRevoked || err != nil {
		t.Errorf("the old key: %v; the next: %v", old, err)
	}
}

func TestAKeyThatIsPastedTwiceIsNotLoggedWhole(t *testing.T) {
	text, id, _ := NewKey(secret, "drone-1", time.Hour)
	once, _ := parseKey(text)
	twice, _ := parseKey(text + text)
	if once.unproved() != id || strings.Contains(twice.unproved(), once.mac) {
		t.Errorf("logged as %s, and twice as %s", once.unproved(), twice.unproved())
	}
}

// epoch is before any key expires.
var epoch = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)

// macLetters end a key, and are its secret part.
const macLetters = 12
