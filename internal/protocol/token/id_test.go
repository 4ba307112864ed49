package token

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The sample is from a release whose tokens had no "iat".
func TestAnUndatedTokenHasAnID(t *testing.T) {
	keys := testkit.Must(ParseKeys(testkit.Must(os.ReadFile("testdata/undated.txt"))))
	text := strings.TrimSpace(string(testkit.Must(os.ReadFile("testdata/undated.jwt"))))
	pass := testkit.Must(keys.Check(text, time.Unix(0, 0)))
	if len(pass.ID) != 12 || pass.ID != testkit.Must(Inspect(text)).ID || pass.Subject != "ada" || !pass.Issued.IsZero() {
		t.Errorf("got %+v", pass)
	}
}

func TestATokenWithNoJTIKeepsItsIDUnderAnotherSignature(t *testing.T) {
	key := testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	id := func(name string) string { // ECDSA signs anew each time
		return testkit.Must(Inspect(testkit.Must(jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"sub": name}).SignedString(key)))).ID
	}
	if ada, again, bob := id("ada"), id("ada"), id("bob"); ada != again || ada == bob {
		t.Errorf("ada's is %q and %q, and bob's %q", ada, again, bob)
	}
}
