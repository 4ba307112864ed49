package server_test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/directing"
	"github.com/steadycast/steadycast/internal/server/findings"
	"github.com/steadycast/steadycast/internal/server/history"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/server/share"
	"github.com/steadycast/steadycast/internal/server/webhook"
)

func init() {
	openapi3filter.RegisterBodyDecoder("application/sdp", openapi3filter.PlainBodyDecoder)
}

// loadSpec returns docs/openapi.yaml, made stricter: clients are told to expect new fields, but none may be left out of it.
func loadSpec(t *testing.T) *openapi3.T {
	spec := testkit.Must(openapi3.NewLoader().LoadFromData(testkit.Must(os.ReadFile("../../docs/openapi.yaml"))))
	if err := spec.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, schema := range spec.Components.Schemas {
		if schema.Value.Properties != nil {
			schema.Value.WithoutAdditionalProperties()
		}
	}
	spec.Servers = nil
	return spec
}

func operations(spec *openapi3.T) (all []string) {
	for path, item := range spec.Paths.Map() {
		for method := range item.Operations() {
			all = append(all, method+" "+path)
		}
	}
	return all
}

func notIn(these, those []string) []string {
	return slices.DeleteFunc(slices.Clone(these), func(s string) bool { return slices.Contains(those, s) })
}

func TestTheOpenAPIFileHasEveryRouteAndNoOther(t *testing.T) {
	leftOut := regexp.MustCompile(`^\w+ /(peer|pull|edge)/|^(OPTIONS /|GET /|GET /static/)$`) // as the file says
	var served []string
	for _, pattern := range slices.DeleteFunc(newFirm(t).start(server.Config{}).Patterns(), leftOut.MatchString) {
		served = append(served, strings.TrimSuffix(pattern, "{$}"))
	}
	described := operations(loadSpec(t))
	if missing, extra := notIn(served, described), notIn(described, served); len(missing)+len(extra) > 0 {
		t.Errorf("docs/openapi.yaml lacks %q, and has %q, which no relay serves", missing, extra)
	}
}

// No test's answers have every optional field, so the types that they are made of are compared too.
func TestTheOpenAPIFileHasEveryFieldAndNoOther(t *testing.T) {
	var compare func(where string, kind reflect.Type, schema *openapi3.Schema)
	compare = func(where string, kind reflect.Type, schema *openapi3.Schema) {
		for kind.Kind() == reflect.Pointer || kind.Kind() == reflect.Slice || kind.Kind() == reflect.Array {
			kind = kind.Elem()
		}
		for schema.Items != nil {
			schema = schema.Items.Value
		}
		if schema.Properties == nil || kind.Kind() == reflect.Map || reflect.PointerTo(kind).Implements(reflect.TypeFor[json.Marshaler]()) {
			return
		}
		var sent []string
		for _, field := range reflect.VisibleFields(kind) {
			name, _, optional := strings.Cut(field.Tag.Get("json"), ",omit")
			if name == "" || name == "-" {
				continue
			}
			if sent = append(sent, name); schema.Properties[name] == nil {
				t.Errorf("docs/openapi.yaml lacks %s.%s", where, name)
			} else if compare(where+"."+name, field.Type, schema.Properties[name].Value); optional && slices.Contains(schema.Required, name) {
				t.Errorf("docs/openapi.yaml requires %s.%s, which may be left out", where, name)
			}
		}
		if extra := notIn(slices.Collect(maps.Keys(schema.Properties)), sent); len(extra) > 0 {
			t.Errorf("docs/openapi.yaml gives %s the fields %q, which it does not have", where, extra)
		}
	}
	schemas := loadSpec(t).Components.Schemas
	for name, value := range map[string]any{
		"Cluster": overview.Cluster{}, "History": history.Answer{}, "Recording": archive.Listing{}, "StillDescription": still.Description{},
		"Receipt": revocation.Receipt{}, "RevocationList": revocation.Listing{}, "Proof": token.Proof{}, "CameraEvent": webhook.Body{},
		"SharedLink": share.Link{}, "Downloads": share.Found{},
		"Direction": directing.Draft{}, "DirectionReceipt": directing.Receipt{}, "Pilots": directing.Presence{},
		"FindingDraft": findings.Draft{}, "Findings": findings.Listing{},
	} {
		compare(name, reflect.TypeOf(value), schemas[name].Value)
	}
}

// examiner makes requests, and holds them and their answers to the file.
type examiner struct {
	*testing.T
	spec      *openapi3.T
	router    routers.Router
	succeeded []string
}

func (e *examiner) call(method, url, bearer, body string, headers ...string) response {
	e.Helper()
	got := call(method, url, bearer, body, headers...)
	route, parameters, err := e.router.FindRoute(got.Request)
	if err != nil {
		e.Fatalf("%s %s: %v", method, url, err)
	}
	asked := &openapi3filter.RequestValidationInput{Request: got.Request.Clone(e.Context()), PathParams: parameters, Route: route, Options: &openapi3filter.Options{
		IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc,
	}}
	if asked.Request.Body = io.NopCloser(strings.NewReader(body)); got.StatusCode < http.StatusMultipleChoices {
		e.succeeded = append(e.succeeded, method+" "+route.Path)
		if err := openapi3filter.ValidateRequest(e.Context(), asked); err != nil {
			e.Errorf("%s %s works, though: %v", method, url, err)
		}
		if open := route.Operation.Security != nil; open != (bearer == "") {
			e.Errorf("%s %s is said to need no token: %v", method, url, open)
		}
		for name := range got.Request.URL.Query() {
			if route.Operation.Parameters.GetByInAndName("query", name) == nil {
				e.Errorf("%s %s lacks the parameter %s", method, route.Path, name)
			}
		}
	}
	if err := openapi3filter.ValidateResponse(e.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: asked, Options: asked.Options, Status: got.StatusCode, Header: got.Header, Body: io.NopCloser(strings.NewReader(got.body)),
	}); err != nil {
		e.Fatalf("%s %s gets %d %.2000s: %v", method, url, got.StatusCode, got.body, err)
	}
	return got
}

// until calls until an answer is no refusal, and has some text in it.
func (e *examiner) until(text, method, url, bearer, body string, headers ...string) (got response) {
	e.Helper()
	eventually(e.T, fmt.Sprintf("%s %s gives %q", method, url, text), func() bool {
		got = e.call(method, url, bearer, body, headers...)
		return got.StatusCode < http.StatusMultipleChoices && strings.Contains(got.body, text)
	})
	return got
}

func (e *examiner) conforms(schema string, text []byte) {
	e.Helper()
	var value any
	json.Unmarshal(text, &value) // null is no object
	if err := e.spec.Components.Schemas[schema].Value.VisitJSON(value); err != nil {
		e.Errorf("%s is no %s: %v", text, schema, err)
	}
}

func TestAClustersAnswersAreAsTheOpenAPIFileSays(t *testing.T) {
	f, spec := newFirm(t), loadSpec(t)
	e, hook := &examiner{T: t, spec: spec, router: testkit.Must(gorillamux.NewRouter(spec))}, f.receiver()
	c := hook.Config
	c.MaxDelay = 3 * time.Second
	provider := f.provider()
	c.SignIn, c.Share = provider.Config, true
	f.plainHTTP, c.BusListen, c.Zone, c.Store, c.StateDir = true, "127.0.0.1:0", "eu/a", t.TempDir(), t.TempDir()
	if err := os.CopyFS(c.Store, os.DirFS("../archive/testdata/v1")); err != nil {
		t.Fatal(err)
	}
	r, all := f.start(c), f.token(token.Everything)
	c.BusRoutes, c.Zone, c.StateDir = []string{r.Addrs().Bus}, "eu/b", t.TempDir()
	other := f.start(c)
	for _, path := range []string{"/api/cluster", "/api/cameras", "/api/viewers", "/api/viewings"} { // with nothing to list
		e.until("", "GET", r.url+path, all, "")
	}
	f.photograph(r, 5000)
	f.awaitListed(r, "drone")
	f.watch(r, "drone", client.WatchConfig{}).awaitVideo()

	session := e.until("a=candidate", "POST", r.url+"/whep/drone?insist=1&viewing=v1", all, offer("player")).Header.Get("Location")
	e.call("GET", r.url+session, all, "")
	e.call("PATCH", r.url+session, all, "")
	e.call("DELETE", r.url+session, "", "")
	e.until("a=candidate", "POST", r.url+"/whip/mast?insist=1", all, offer("obs"))
	dock := "/rtc/v1/whip/?stream=dock"
	eventually(t, "some relay takes the dock", func() bool {
		return slices.ContainsFunc(f.relays, func(r relay) bool {
			return e.call("POST", r.url+dock, all, offer("dock")).StatusCode == http.StatusCreated
		})
	})
	e.until("entries", "GET", r.url+"/api/revocations", all, "")
	e.until(`"confirmed":true`, "POST", r.url+"/api/revocations", all, `{"kind": "name", "id": "bo"}`, "Content-Type", "application/json")
	e.until(`"confirmed":true`, "GET", r.url+"/api/revocations/check?kind=name&id=bo", all, "")

	e.until("token_endpoint", "GET", r.url+"/api/signin", "", "")
	e.until("turbines", "GET", r.url+"/api/me", provider.SignIn("ada", "turbines", "hosts"), "")
	var link share.Link
	host := provider.SignIn("ada", "hosts")
	json.Unmarshal([]byte(e.until("token", "POST", r.url+"/api/links", host, liveTerms("drone", time.Hour), "Content-Type", "application/json").body), &link)
	e.until("confirmed", "POST", r.url+"/api/signout?earlier=1", provider.SignIn("leaver"), "")
	e.until(link.ID, "GET", r.url+"/api/me", link.Token, "")
	e.until(link.ID, "GET", r.url+"/api/links?maker=ada", host, "")
	e.until(link.ID, "DELETE", r.url+"/api/links/"+link.ID, host, "")

	expert := f.token(directs("drone"))
	f.phone(other, "drone", f.token(pilots("drone")))
	e.until(`"shown"`, "POST", r.url+"/api/directions/drone", expert, pointerAt(8, 0.5), "Content-Type", "application/json")
	e.until(`"held"`, "GET", r.url+"/api/directions/drone", expert, "")
	e.until("direct", "GET", r.url+"/api/me", expert, "")
	e.call("GET", r.url+"/api/pilot/drone", all, "")

	var kept findings.Kept
	author, page := f.token(keeps("drone-1", token.Span{})), r.url+"/api/findings/drone-1"
	form, kind := findingForm(draftAt("2027-01-08T23:59:47Z", "A crack"), greyJPEG(8, 8))
	json.Unmarshal([]byte(e.until("sha256", "POST", page, author, form, "Content-Type", kind).body), &kept)
	for _, path := range []string{"?from=2027-01-08T00:00:00Z&after=x", "/report?to=2027-01-09T00:00:00Z", "/" + kept.ID + "/picture"} {
		e.until("", "GET", page+path, author, "")
	}
	e.until(kept.ID, "DELETE", page+"/"+kept.ID, author, "")
	e.call("GET", page+"/upload", author, "")
	e.until("recording", "GET", r.url+"/api/recordings/drone-1/latest", all, "")

	const clip = "/api/recordings/drone-1/clip?from=2027-01-08T23:59:46.5Z&to=2027-01-10T00:00:00Z"
	for path, text := range map[string]string{
		"/api/relays": other.url, "/api/cameras?find=dr&limit=1&after=a&also=mast": "drone", "/api/revocations?have=x": `"bo"`,
		"/api/recordings?find=dr&limit=1": "drone-1", "/api/recordings/drone-1?to=2027-01-10T00:00:00Z": "h264", clip + "&part=1": "moov",
		"/api/cluster?limit=5": "eu/b", "/api/cluster?relays=1": "fleet", "/api/cluster?cameras=0": "omitted", "/api/viewings.csv?name=t": "tester",
	} {
		e.until(text, "GET", r.url+path, all, "")
		if got := e.call("GET", r.url+path, "", ""); got.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s with no token gets %d", path, got.StatusCode)
		}
		e.call("GET", r.url+path, f.token(token.Grant{Publish: []string{"mast"}}), "")
	}
	for _, path := range []string{"/whip/drone", "/whep/drone", "/healthz", "/readyz", "/api/proof?challenge=x"} {
		e.until("", "GET", r.url+path, "", "")
	}
	for _, path := range []string{clip, "/watch/drone", "/publish/drone", "/api/viewings?from=noon", "/api/still/nobody"} {
		e.call("GET", r.url+path, all, "")
	}
	e.call("GET", r.url+clip+"&part=1", all, "", "Range", "bytes=10-")
	e.until("sha256", "GET", r.url+"/api/downloads?name=t&camera=d", all, "")
	e.conforms("StillDescription", []byte(e.until("", "GET", r.url+"/api/still/drone?quality=best", all, "").Header.Get(still.Header)))
	eventually(t, "a viewer and a viewing are told of", func() bool {
		var now struct{ Viewers []overview.Viewer }
		json.Unmarshal([]byte(e.call("GET", r.url+"/api/viewers?name=t&camera=d", all, "").body), &now)
		past := f.past(r, time.Now().Add(-time.Hour)).Viewings
		return len(now.Viewers) > 0 && len(past) > 0 && strings.Contains(e.call("GET", r.url+"/api/viewings?id="+past[0].ID, all, "").body, `"layer"`) &&
			strings.Contains(e.call("GET", fmt.Sprintf("%s/api/viewer?relay=%s&session=%d", r.url, now.Viewers[0].Relay, now.Viewers[0].Session), all, "").body, "history")
	})
	eventually(t, "a webhook comes", func() bool {
		return hook.locked(func() bool {
			for _, text := range hook.texts {
				e.conforms("CameraEvent", text)
			}
			return len(hook.texts) > 0
		})
	})

	other.Close()
	e.until(`"error"`, "GET", r.url+"/api/cluster", all, "")
	e.until("unreached", "GET", r.url+"/api/cameras", all, "")
	e.until("untold", "DELETE", r.url+"/api/relay?relay="+other.url, all, "")

	// Only a client that speaks the control protocol can succeed with these five, and their answers have no body.
	if untried := notIn(operations(spec), append(e.succeeded, "GET /watch/{camera}", "GET /publish/{camera}", "GET /api/pilot/{camera}", "GET /api/findings/{camera}/upload", "PUT /api/still/{camera}")); len(untried) > 0 {
		t.Errorf("this test has had no good answer from %q", untried)
	}
}
