package server

import (
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/server/share"
	"github.com/steadycast/steadycast/internal/server/signin"
)

// openSignIn does not wait for the provider, since tokens and live video need none.
func openSignIn(s *Server) error {
	c := s.config.SignIn
	if c.Issuer == "" {
		return nil
	}
	groups, err := watch(func(files [][]byte) (signin.Groups, error) { return signin.ParseGroups(files[0]) }, c.Groups)
	if err != nil {
		return mistake("--oidc-groups: %w", err)
	}
	s.door.people = signin.New(c, signin.Shell{Groups: groups.current, Fetch: fetchKeys, Checking: s.door.checking, Log: s.log})
	s.files = append(s.files, groups, issuerKeys{s.door.people})
	go s.door.people.Follow(s.life) // a fetch that hangs must not hold up the relay's end
	return nil
}

var nobodySignsIn = refuse(http.StatusNotImplemented, "nobody signs in at this relay, since it was started without --oidc-issuer")

// describeSignIn tells anybody where a page signs in.
func (s *Server) describeSignIn(w http.ResponseWriter, r *http.Request) *problem {
	if s.door.people == nil {
		return nobodySignsIn
	}
	client, err := s.door.people.Client(r.Context())
	if err != nil {
		return refuse(http.StatusServiceUnavailable, "%v", err)
	}
	name := fmt.Sprintf("sign-in %q %q", client.Issuer, client.ClientID)
	if s.config.Secret == "" { // a lone relay
		name += string(s.addrs.URL)
	}
	client.Cluster = s.config.Secret.Mark(name)
	reply(w, http.StatusOK, client)
	return nil
}

// holder is what a relay makes of a token.
type holder struct {
	Name     string      `json:"name"`
	ID       string      `json:"id"`
	Expires  time.Time   `json:"expires,omitzero"`
	Groups   []string    `json:"groups,omitempty"`
	Watch    []string    `json:"watch,omitempty"`
	Publish  []string    `json:"publish,omitempty"`
	Operate  bool        `json:"operate,omitempty"`
	Direct   []string    `json:"direct,omitempty"`
	Pilot    []string    `json:"pilot,omitempty"`
	Findings []string    `json:"findings,omitempty"`
	Share    []string    `json:"share,omitempty"`
	Link     *share.Link `json:"link,omitempty"`
	Now      time.Time   `json:"now"` // for a page whose own clock is wrong
}

func (d *door) describeHolder(w http.ResponseWriter, r *http.Request) *problem {
	pass, no := d.check(r)
	if no != nil {
		return no
	}
	h := holder{Name: pass.Subject, ID: pass.ID, Expires: pass.Expires.UTC(), Watch: pass.Watch, Publish: pass.Publish, Operate: pass.Operate, Now: time.Now().UTC()}
	h.Direct, h.Pilot, h.Findings = pass.Direct, pass.Pilot, pass.Findings
	if pass.Person != nil {
		h.Groups = pass.Person.Groups
	}
	if pass.Person != nil && d.links != nil {
		h.Share = pass.Person.Share
	}
	if pass.Link != nil {
		link, err := d.links.Describe(pass)
		if err != nil {
			return refuse(statusOf(err), "%v", err)
		}
		h.Link = &link
	}
	reply(w, http.StatusOK, h)
	return nil
}

// issuerKeys has a provider that cannot be read counted among the broken files. The provider follows its keys by itself.
type issuerKeys struct{ *signin.Provider }

func (issuerKeys) follow(time.Time, *slog.Logger) {}
func (k issuerKeys) broken() bool                 { return k.Failing() }
