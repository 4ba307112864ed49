package token

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// An edge reads the tokens of its viewers and cameras, and is not trusted. So theirs have an audience that nobody else accepts.
const edgeAudience = audience + "-edge:"

func audienceAt(edge string) string {
	if edge == "" {
		return audience
	}
	return edgeAudience + edge
}

// CheckEdge returns an error if name cannot be an edge's.
func CheckEdge(name string) error {
	if !cameraName.MatchString(name) {
		return fmt.Errorf("%.70q is no edge's name; use 1 to 64 letters, digits, - and _", name)
	}
	return nil
}

// MayPull reports whether g is an edge's, and allows it the camera's live video. That is no leave to watch, as recordings need.
func (g Grant) MayPull(camera string) bool { return g.Edge != "" && matches(g.Watch, camera) }

// MayWatchSomeOf reports whether g's patterns for watching may match a name that other may publish. In doubt it says so.
func (g Grant) MayWatchSomeOf(other Grant) bool {
	fixedStart := func(pattern string) string { return pattern[:strings.IndexAny(pattern+"*", `*?[\`)] }
	for _, watch := range g.Watch {
		for _, publish := range other.Publish {
			if a, b := fixedStart(watch), fixedStart(publish); strings.HasPrefix(a, b) || strings.HasPrefix(b, a) {
				return true
			}
		}
	}
	return false
}

// EdgeCredential is an edge's own token, with what that says of itself.
type EdgeCredential struct {
	Text, Edge string
	Expires    time.Time
	Grant      Grant
}

// ParseEdgeCredential checks neither the signature nor the date. The cluster does, and an edge must serve its own cameras regardless.
func ParseEdgeCredential(text string) (EdgeCredential, error) {
	var c claims
	text = strings.TrimSpace(text)
	if _, _, err := jwt.NewParser().ParseUnverified(text, &exactly{&c}); err != nil {
		return EdgeCredential{}, ErrMalformed
	}
	if c.Edge == "" || c.ExpiresAt == nil {
		return EdgeCredential{}, errors.New("this is no edge's token; make one with: steadycast token --edge NAME")
	}
	return EdgeCredential{text, c.Edge, describe(text, c.RegisteredClaims).Expires, c.Grant}, CheckEdge(c.Edge)
}

func (g Grant) validateEdge() error {
	switch {
	case g.Edge != "" && g.At != "":
		return errors.New("an edge shows its own token to the cluster, so that cannot be good only at an edge")
	case g.Edge != "" && g.Operate:
		return errors.New("an edge is not trusted, so its token may not operate the cluster")
	case g.Edge != "" && g.Recordings != nil:
		return errors.New("an edge is not trusted, so its token opens no recordings")
	case g.Edge+g.At != "":
		return CheckEdge(g.Edge + g.At)
	}
	return nil
}

// misplaced explains ErrClaims for a token whose signature is good, if it is meant for another place.
func misplaced(audiences []string, edge string) error {
	if slices.Contains(audiences, audienceAt(edge)) {
		return ErrClaims
	}
	if edge != "" {
		return fmt.Errorf("this is the edge %[1]s, which takes only tokens made with --at %[1]s (the \"aud\" %[2]s)", edge, audienceAt(edge))
	}
	if slices.ContainsFunc(audiences, func(a string) bool { return strings.HasPrefix(a, edgeAudience) }) {
		return errors.New("the token is good only at an edge; use that edge's address, or a token made without --at")
	}
	return ErrClaims
}

// ThisIsTheEdge begins what an edge says of itself when it refuses a token, or the lack of one.
const ThisIsTheEdge = "this is the edge "

// Places are where a token is valid: at the edges with these names, and for "" in the cluster. nil is anywhere.
type Places []string

// PlacesOf reads them from a token, without checking its signature.
func PlacesOf(text string) (places Places) {
	if LooksLikeLink(strings.TrimSpace(text)) {
		return Places{""}
	}
	_, c, _ := unverified(text)
	for _, a := range c.Audience {
		if edge, ok := strings.CutPrefix(a, edgeAudience); ok {
			places = append(places, edge)
		} else if a == audience {
			places = append(places, "")
		}
	}
	return places
}
