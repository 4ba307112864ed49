package signin

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/base/yamltext"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Groups says what each of the provider's groups may do.
type Groups map[string]Group

// Group is one entry of the file.
type Group struct {
	Watch    []string `yaml:"watch"`
	Publish  []string `yaml:"publish"`
	Operate  bool     `yaml:"operate"`
	Share    bool     `yaml:"share"`  // make links to what it may watch and open
	Direct   bool     `yaml:"direct"` // the pilots of what it may watch
	Pilot    []string `yaml:"pilot"`
	Findings bool     `yaml:"findings"` // keep and see them, of what it may watch and open
	// Recordings is how far back it opens those of what it may watch: "all", a length or a time. Empty is not at all.
	Recordings string `yaml:"recordings"`
}

// ParseGroups reads the file. A blank one gives nobody any right.
func ParseGroups(text []byte) (Groups, error) {
	groups, err := decodeGroups(text)
	if err != nil {
		return nil, fmt.Errorf(`%s; write each group as in "inspectors: {watch: [turbine-*], recordings: 720h}"`, yaml.FormatError(err, false, false)+textfile.Invisible(text))
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if err := groups[name].validate(); err != nil {
			return nil, fmt.Errorf("the group %q: %w", name, err)
		}
	}
	return groups, nil
}

func decodeGroups(text []byte) (Groups, error) {
	documents, err := yamltext.Documents(text)
	all := Groups{}
	for _, document := range documents {
		var groups Groups
		if document.Body == nil {
			continue
		}
		if err := yaml.NodeToValue(document.Body, &groups, yaml.DisallowUnknownField()); err != nil {
			return nil, err
		}
		for name, g := range groups {
			if _, twice := all[name]; twice {
				return nil, fmt.Errorf("the group %q is given twice", name)
			}
			all[name] = g
		}
	}
	return all, err
}

func (g Group) grant() token.Grant {
	grant := token.Grant{Watch: g.Watch, Publish: g.Publish, Operate: g.Operate, Inspection: token.Inspection{Pilot: g.Pilot}}
	if g.Direct {
		grant.Direct = g.Watch
	}
	if g.Findings {
		grant.Findings = g.Watch
	}
	return grant
}

func (g Group) validate() error {
	switch span, err := token.ParseSpan(g.Recordings, time.Now()); {
	case g.grant().Empty():
		return errors.New("it may do nothing; give it watch, publish, pilot or operate")
	case g.Recordings != "" && (err != nil || !span.To.IsZero()):
		return fmt.Errorf("recordings is %.70q; write all, a length such as 720h, or a time such as 2027-01-08T10:00:00Z", g.Recordings)
	case (g.Recordings != "" || g.Share) && len(g.Watch) == 0:
		return errors.New("recordings and share are of the cameras that it may watch, and it has none; give it watch")
	case g.Findings && g.Recordings == "":
		return errors.New("findings are of the time whose recordings it may open, and it has none; give it recordings, such as 720h")
	case g.Direct && len(g.Watch) == 0:
		return errors.New("direct is of the cameras that it may watch, and it has none; give it watch")
	}
	return g.grant().Validate()
}

// Sharing returns those that may make links.
func (gs Groups) Sharing() Groups {
	sharing := maps.Clone(gs)
	maps.DeleteFunc(sharing, func(_ string, g Group) bool { return !g.Share })
	return sharing
}

// Entitle gives a Pass all that any of some groups may do at a time. Groups that the file lacks are passed over.
func (gs Groups) Entitle(pass token.Pass, groups []string, now time.Time) token.Pass {
	pass.Grant, pass.Person = token.Grant{}, &token.Person{}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(groups))) {
		g, known := gs[name]
		if !known {
			continue
		}
		pass.Person.Groups = append(pass.Person.Groups, name)
		pass.Watch, pass.Publish = append(pass.Watch, g.Watch...), append(pass.Publish, g.Publish...)
		pass.Operate = pass.Operate || g.Operate
		pass.Direct, pass.Pilot = append(pass.Direct, g.grant().Direct...), append(pass.Pilot, g.Pilot...)
		pass.Findings = append(pass.Findings, g.grant().Findings...)
		if g.Share {
			pass.Person.Share = append(pass.Person.Share, g.Watch...)
		}
		if span, err := token.ParseSpan(g.Recordings, now); err == nil {
			pass.Person.Openings = append(pass.Person.Openings, token.Opening{Cameras: g.Watch, From: span.From})
		}
	}
	return pass
}
