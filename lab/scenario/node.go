package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"

	"github.com/steadycast/steadycast/internal/base/textfile"
)

// Error is a mistake in a scenario file.
type Error struct {
	File    string
	Line    int
	Key     string // such as links.wifi.capacity; empty if the file is not YAML
	Problem string
}

func (e *Error) Error() string {
	if e.Key == "" {
		return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Problem)
	}
	return fmt.Sprintf("%s:%d: %s: %s", e.File, e.Line, e.Key, e.Problem)
}

// document is a file being read. It keeps the first mistake, after which
// reading goes on with harmless values, so that readers need not check each one.
type document struct {
	file    string
	mistake error
	anchors map[string]ast.Node
	nodes   int
}

// maxNodes bounds what aliases of aliases can expand to, and maxDepth their cycles.
const maxNodes, maxDepth = 1 << 20, 32

type shape uint8

const (
	absent shape = iota
	scalar
	list
	mapping
)

// node is a YAML value that knows where it stands, or would if it were there.
type node struct {
	doc      *document
	line     int
	key      string // the whole path from the root
	name     string // the last part of key, in a mapping
	shape    shape
	text     string
	children []node
}

// parse returns the root of a file.
func parse(file string, text []byte) node {
	root := node{doc: &document{file: file, anchors: map[string]ast.Node{}}, line: 1}
	tree, err := parser.ParseBytes(text, 0)
	if err != nil {
		problem := err.Error()
		if syntax, ok := errors.AsType[yaml.Error](err); ok && syntax.GetToken() != nil {
			root.line, problem = syntax.GetToken().Position.Line, syntax.GetMessage()
		}
		root.fail("this is not valid YAML: %s", problem+textfile.Invisible(text))
		return root
	}
	for _, doc := range tree.Docs {
		if root.shape != absent && doc.Body != nil {
			root.line = doc.Body.GetToken().Position.Line
			root.fail("a second document starts here; give each scenario its own file")
		}
		root.fill(doc.Body, 0)
	}
	return root
}

func (n *node) fill(from ast.Node, depth int) {
	if n.doc.nodes++; n.doc.nodes > maxNodes || depth > maxDepth {
		n.fail("too large or too deeply nested; does an alias refer to itself?")
		return
	}
	switch from := from.(type) {
	case nil, *ast.NullNode:
	case *ast.AnchorNode:
		n.doc.anchors[from.Name.String()] = from.Value
		n.fill(from.Value, depth+1)
	case *ast.AliasNode:
		value, ok := n.doc.anchors[from.Value.String()]
		n.require(ok, "no anchor &%s comes before this alias", from.Value)
		n.fill(value, depth+1)
	case *ast.SequenceNode:
		n.shape = list
		for i, value := range from.Values {
			item := node{doc: n.doc, line: n.line, key: fmt.Sprintf("%s[%d]", n.key, i)}
			if value != nil {
				item.line = value.GetToken().Position.Line
			}
			item.fill(value, depth+1)
			n.children = append(n.children, item)
		}
	case *ast.MappingNode:
		n.shape = mapping
		for _, entry := range from.Values {
			n.fillEntry(entry, depth+1)
		}
	case *ast.StringNode, *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode:
		n.shape, n.text = scalar, from.GetToken().Value
	default:
		n.fail("this kind of YAML value (%s) has no meaning in a scenario", from.Type())
	}
}

func (n *node) fillEntry(entry *ast.MappingValueNode, depth int) {
	if entry.Key.IsMergeKey() {
		had := len(n.children)
		n.fill(entry.Value, depth)
		// Keys that were written out win over merged ones, wherever they stand.
		n.children = slices.Concat(n.children[had:], n.children[:had])
		return
	}
	field := n.missing(entry.Key.GetToken().Value)
	field.line = entry.Key.GetToken().Position.Line
	field.fill(entry.Value, depth)
	n.children = append(n.children, field)
}

func (n node) fail(format string, args ...any) {
	if n.doc.mistake == nil {
		n.doc.mistake = &Error{n.doc.file, n.line, n.key, fmt.Sprintf(format, args...)}
	}
}

func (n node) require(ok bool, format string, args ...any) {
	if !ok {
		n.fail(format, args...)
	}
}

func (n node) present() bool { return n.shape != absent }

// keys checks that n, if present, is a mapping with no keys but these.
func (n node) keys(known ...string) {
	for _, field := range n.fields() {
		if !slices.Contains(known, field.name) {
			field.fail("unknown key; the keys here are %s", strings.Join(known, ", "))
		}
	}
}

// get returns the value of a key, which may be absent.
func (n node) get(name string) node {
	for _, field := range slices.Backward(n.fields()) {
		if field.name == name {
			return field
		}
	}
	return n.missing(name)
}

// need is get for a key that must be there.
func (n node) need(name, example string) node {
	field := n.get(name)
	if !field.present() {
		field.fail("is missing; write, for example, %s: %s", name, example)
	}
	return field
}

func (n node) missing(name string) node {
	key := name
	if n.key != "" {
		key = n.key + "." + name
	}
	return node{doc: n.doc, line: n.line, key: key, name: name}
}

func (n node) fields() []node { return n.childrenOf(mapping, "keys and values, as in {key: value}") }

func (n node) items() []node { return n.childrenOf(list, "a list, as in [a, b]") }

func (n node) childrenOf(want shape, description string) []node {
	if n.present() && n.shape != want {
		n.fail("must be %s", description)
		return nil
	}
	return n.children
}
