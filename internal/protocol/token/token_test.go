package token

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var now = time.Unix(1_800_000_000, 0)

func TestAGrantNamesCamerasByPattern(t *testing.T) {
	g := Grant{Watch: []string{"turbine-*", "crane", "["}, Publish: []string{"drone-?"}}
	for camera, want := range map[string][2]bool{
		"turbine-12": {true, false}, "crane": {true, false}, "drone-1": {false, true},
		"crane-2": {}, "old-turbine-1": {}, "drone-12": {}, "[": {},
	} {
		if got := [2]bool{g.MayWatch(camera), g.MayPublish(camera)}; got != want {
			t.Errorf("%s: may watch, may publish = %v, want %v", camera, got, want)
		}
	}
}

func TestNoTokenIsMadeForACameraThatCannotExist(t *testing.T) {
	for pattern, possible := range map[string]bool{"turbine-[1-4]?_*": true, "my drone": false, "drone.1": false, "drone-[": false} {
		if _, err := NewSigner().Sign("", Grant{Watch: []string{pattern}}, time.Now()); (err == nil) != possible {
			t.Errorf("%q: %v", pattern, err)
		}
	}
}

func TestOnlyOurOwnTokensPass(t *testing.T) {
	ours := testkit.Must(ParseSigner(NewSigner().PrivatePEM()))
	portal := testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	portalPEM := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: testkit.Must(x509.MarshalPKIXPublicKey(portal.Public()))})
	keys := testkit.Must(ParseKeys(append(portalPEM, ours.PublicPEM()...)))

	later := now.Add(time.Hour)
	sign := func(method jwt.SigningMethod, key any, claims jwt.MapClaims) string {
		return testkit.Must(jwt.NewWithClaims(method, claims).SignedString(key))
	}
	good := jwt.MapClaims{"aud": audience, "exp": later.Unix(), "watch": []string{"*"}}
	for _, tc := range []struct {
		rule, token string
		want        error
	}{
		{"ours passes", testkit.Must(ours.Sign("ada", Everything, later)), nil},
		{"so does one from a firm's own issuer", sign(jwt.SigningMethodES256, portal, good), nil},
		{"another's does not", testkit.Must(NewSigner().Sign("eve", Everything, later)), ErrUntrusted},
		{"nor an unsigned one", sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, good), ErrUntrusted},
		{"nor one that uses our public key as a password", sign(jwt.SigningMethodHS256, ours.PublicPEM(), good), ErrUntrusted},
		{"it expires", testkit.Must(ours.Sign("ada", Everything, now)), ErrExpired},
		{"it must expire", sign(jwt.SigningMethodES256, portal, jwt.MapClaims{"aud": audience}), ErrClaims},
		{"it must be meant for us", sign(jwt.SigningMethodES256, portal, jwt.MapClaims{"aud": "payroll", "exp": later.Unix()}), ErrClaims},
	} {
		if pass, err := keys.Check(tc.token, now); err != tc.want || pass.MayWatch("drone") != (err == nil) {
			t.Errorf("%s: got %+v, %v", tc.rule, pass, err)
		}
	}
}

func TestACredentialIsForOneClusterOneScopeAndAWhile(t *testing.T) {
	secret := NewSecret()
	credential := secret.Credential("pull/drone", now)
	for _, tc := range []struct {
		rule      string
		got, want error
	}{
		{"a relay's passes", secret.Check(credential, "pull/drone", now), nil},
		{"not for another camera", secret.Check(credential, "pull/crane", now), ErrStranger},
		{"not in another cluster", NewSecret().Check(credential, "pull/drone", now), ErrStranger},
		{"not an hour on", secret.Check(credential, "pull/drone", now.Add(time.Hour)), ErrStranger},
		{"no secret is not a secret in common", Secret("").Check(Secret("").Credential("x", now), "x", now), ErrStranger},
	} {
		if tc.got != tc.want {
			t.Errorf("%s: got %v", tc.rule, tc.got)
		}
	}
}

func TestEachEndOfTLSRefusesAStranger(t *testing.T) {
	secret := NewSecret()
	ours := testkit.Must(secret.TLS())
	stranger := testkit.Must(NewSecret().TLS())
	stranger.VerifyConnection = nil // it would talk to anybody
	for _, tc := range []struct {
		rule           string
		server, client *tls.Config
		connects       bool
	}{
		{"two relays connect", ours, testkit.Must(secret.TLS()), true},
		{"a stranger cannot call", ours, stranger, false},
		{"nor one with no certificate", ours, &tls.Config{InsecureSkipVerify: true}, false},
		{"a stranger cannot answer", stranger, ours, false},
	} {
		listener := testkit.Must(tls.Listen("tcp", "127.0.0.1:0", tc.server))
		go func() {
			if conn, err := listener.Accept(); err == nil {
				conn.Write([]byte("hello"))
				conn.Close()
			}
		}()
		conn := tls.Client(testkit.Must(net.Dial("tcp", listener.Addr().String())), tc.client)
		if n, err := conn.Read(make([]byte, 5)); (n > 0) != tc.connects {
			t.Errorf("%s: read %d bytes, %v", tc.rule, n, err)
		}
		conn.Close()
		listener.Close()
	}
}

func TestAKeyFileThatIsCutOffInsideAKeyIsAnError(t *testing.T) {
	first, second := NewSigner().PublicPEM(), NewSigner().PublicPEM()
	for _, before := range []string{"", string(first), string(first) + "the portal's, since May\n"} {
		for size := 1; size < len(second)-len("\n"); size++ {
			if keys, err := ParseKeys(append([]byte(before), second[:size]...)); err == nil {
				t.Errorf("%q after %q gave %d keys, and no error", second[:size], before, len(keys))
			}
		}
	}
}

func TestOnlyABlankKeyFileMeansNoKeys(t *testing.T) {
	key := string(NewSigner().PublicPEM())
	const broken = -1
	for text, want := range map[string]int{
		"": 0, " \n\n": 0, "# " + strings.ReplaceAll(key, "\n", "\n# "): 0,
		"a slip": broken, key + "\x00\x00": broken, key[:60] + "\n" + key: broken, key + key[30:]: broken,
		"ours\n" + key + "\n# theirs\n" + strings.ReplaceAll(key, "\n", "\r\n"): 2,
	} {
		if keys, err := ParseKeys([]byte(text)); (err != nil) != (want == broken) || err == nil && len(keys) != want {
			t.Errorf("%q gave %d keys and %v, want %d", text, len(keys), err, want)
		}
	}
}

func FuzzCheck(f *testing.F) {
	keys := testkit.Must(ParseKeys(NewSigner().PublicPEM()))
	f.Add(testkit.Must(NewSigner().Sign("eve", Everything, now.Add(time.Hour))))
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := keys.Check(text, now); err == nil {
			t.Errorf("%q passed, though nothing was ever signed with the key", text)
		}
	})
}

// A relay counts sessions by what was signed.
func TestTwoTokensWithOneGrantAreTwo(t *testing.T) {
	signer, expires := NewSigner(), time.Now().Add(time.Hour)
	first, _ := signer.Sign("", Everything, expires)
	if second, _ := signer.Sign("", Everything, expires); first == second {
		t.Error("they are the same")
	}
}
