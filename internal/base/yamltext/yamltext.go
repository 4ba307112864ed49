// Package yamltext parses YAML files whose values are names, and so must be taken as they are written.
package yamltext

import (
	"slices"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
)

// Documents returns all of a file's. They have no numbers, so 007 and 1.10 stay those texts.
// A key or an item of a list is a text too if it looks like true or null.
func Documents(text []byte) (documents []*ast.DocumentNode, _ error) {
	tokens, start := lexer.Tokenize(string(text)), 0
	for i, t := range tokens {
		if slices.Contains(numbers, t.Type) || (t.Type == token.BoolType || t.Type == token.NullType) && isKeyOrItem(tokens, i) {
			t.Type = token.StringType
		}
	}
	for i := range len(tokens) + 1 { // the parser is given one at a time, since it drops all that follow an empty one
		if i < len(tokens) && tokens[i].Type != token.DocumentHeaderType && tokens[i].Type != token.DocumentEndType {
			continue
		}
		part := tokens[start:i]
		start = i + 1
		if directive := slices.IndexFunc(part, func(t *token.Token) bool { return t.Type == token.DirectiveType }); directive >= 0 && i < len(tokens) {
			part = part[:directive] // such as %YAML 1.2, which is of the next document
		}
		file, err := parser.Parse(part, 0)
		if err != nil {
			return nil, err
		}
		documents = append(documents, file.Docs...)
	}
	return documents, nil
}

var numbers = []token.Type{
	token.IntegerType, token.BinaryIntegerType, token.OctetIntegerType, token.HexIntegerType, token.FloatType, token.InfinityType, token.NanType,
}

func isKeyOrItem(tokens token.Tokens, i int) bool {
	if i+1 < len(tokens) && tokens[i+1].Type == token.MappingValueType {
		return true
	}
	for _, t := range slices.Backward(tokens[:i]) {
		switch t.Type {
		case token.MappingValueType:
			return false
		case token.SequenceStartType, token.SequenceEntryType, token.CollectEntryType:
			return true
		}
	}
	return false
}
