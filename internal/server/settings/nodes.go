package settings

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"
)

// anchors has the values that a file has named so far.
type anchors map[string]ast.Node

// resolve returns the node that an anchor, an alias or a tag stands for.
func (a anchors) resolve(node ast.Node) (ast.Node, error) {
	switch n := node.(type) {
	case nil:
		return nil, errors.New("this has no value")
	case *ast.AnchorNode:
		value, err := a.resolve(n.Value)
		a[n.Name.GetToken().Value] = value
		return value, err
	case *ast.AliasNode:
		name := n.Value.GetToken().Value
		if a[name] == nil {
			return nil, fmt.Errorf("no anchor &%s comes before this; put quotes round a value that begins with *", name)
		}
		return a[name], nil
	case *ast.TagNode:
		if !slices.Contains([]string{"!!str", "!!int", "!!float", "!!bool", "!!seq"}, n.Start.Value) {
			return nil, fmt.Errorf("the tag %s is not known; put quotes round a value that begins with it", n.Start.Value)
		}
		if n.Value != nil && n.Value.Type() == ast.NullType {
			return nil, fmt.Errorf("the tag %s has no value; put quotes round a text such as null", n.Start.Value)
		}
		return a.resolve(n.Value)
	}
	return node, nil
}

// text returns a scalar as it is written, so that 007 or 1e3 stays a text for a flag that wants one.
func (a anchors) text(node ast.Node) (string, error) {
	node, err := a.resolve(node)
	if err != nil {
		return "", err
	}
	if _, ok := node.(ast.ScalarNode); !ok {
		return "", errors.New("this takes plain values; put quotes round one that has brackets or a colon and a space in it")
	}
	block, ok := node.(*ast.LiteralNode)
	switch written := node.GetToken(); {
	case node.Type() == ast.NullType:
		return "", errors.New("one of its items is empty")
	case written.Type == token.StringType && strings.Contains(strings.TrimSpace(written.Origin), "\t"): // which the parser drops
		return "", errors.New("this has a tab in it; take that out, or put quotes round the value")
	case !ok:
		return written.Value, nil
	}
	if strings.Contains(block.Value.Value, "\n") {
		return "", errors.New("this block has a line break in it or at its end; begin it with >- to leave those out")
	}
	return block.Value.Value, nil
}
