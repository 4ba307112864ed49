package revocation

import "strings"

// An edge's relay that has lost its disk may start by the cluster's list, so that must have what was revoked at the edge.
// But an edge may revoke nothing elsewhere. So the cluster keeps those as kinds that only that edge reads, such as ship/token.

// KeptFor returns e as the cluster keeps it for an edge.
func (e Entry) KeptFor(edge string) Entry {
	e.Kind = Kind(edge+"/") + e.Kind
	return e
}

// Edge returns the edge that e is kept for, if any, and the Entry that it stands for there.
func (e Entry) Edge() (edge string, there Entry) {
	edge, kind, kept := strings.Cut(string(e.Kind), "/")
	if !kept {
		return "", e
	}
	e.Kind = Kind(kind)
	return edge, e
}

// KeptFor returns what is kept for an edge, as that reads it.
func (l *List) KeptFor(edge string) *List {
	var kept []Entry
	for _, e := range l.entries {
		if its, there := e.Edge(); its == edge {
			kept = append(kept, there)
		}
	}
	return Of(kept...)
}
