// Package settings gives a command's flags their values from a YAML file, whose
// keys are the flags' names. So a setting has one name, one type and one help
// text. A flag wins over the environment, and that over the file.
package settings

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"

	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/base/yamltext"
)

// File is the type of the flag that names the file.
type File string

// BeforeResolve is called by kong once the command line has been read.
func (File) BeforeResolve(ctx *kong.Context, path *kong.Path) error {
	name := string(ctx.FlagValue(path.Flag).(File))
	text, err := textfile.Read(name)
	if err != nil {
		return err
	}
	flags := slices.DeleteFunc(slices.Clone(ctx.Selected().Flags), func(f *kong.Flag) bool { return f == path.Flag })
	values, err := parse(text, flags)
	if err != nil {
		return fmt.Errorf("%s:%w", name, err)
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			return nil, nil
		}
		return values[flag], nil
	}))
	return nil
}

// Locate adds to an error the line of the first flag that it names and the file
// sets. It is for mistakes that show only once the settings are put to use.
func (f File) Locate(err error) error {
	text, _ := textfile.Read(string(f)) // with no file, there is no line
	lines := strings.Split(string(text), "\n")
	for _, flag := range regexp.MustCompile(`--([a-z-]+)`).FindAllStringSubmatch(err.Error(), -1) {
		if i := slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, flag[1]+":") }); i >= 0 {
			return fmt.Errorf("%w (%s is set at %s:%d)", err, flag[1], f, i+1)
		}
	}
	return err
}

// parse returns the file's value for each flag that it has one for. Its errors
// begin with a line number.
func parse(text []byte, flags []*kong.Flag) (map[*kong.Flag]any, error) {
	documents, err := yamltext.Documents(text)
	if syntax, ok := errors.AsType[yaml.Error](err); ok && syntax.GetToken() != nil {
		return nil, fmt.Errorf("%d: %s", syntax.GetToken().Position.Line, syntax.GetMessage()+textfile.Invisible(text))
	} else if err != nil {
		return nil, fmt.Errorf("1: %w", err)
	}
	values, named := map[*kong.Flag]any{}, anchors{}
	for _, document := range documents {
		if document.Body == nil {
			continue
		}
		mapping, ok := document.Body.(*ast.MappingNode)
		if !ok {
			return nil, fmt.Errorf("%d: this is not a setting; write them as in \"capacity: 600\"", document.Body.GetToken().Position.Line)
		}
		for _, entry := range mapping.Values {
			key := entry.Key.GetToken()
			i := slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == key.Value })
			if i < 0 {
				return nil, fmt.Errorf("%d: there is no setting %q; did you mean %s?", key.Position.Line, key.Value, nearest(key.Value, flags))
			}
			if _, twice := values[flags[i]]; twice {
				return nil, fmt.Errorf("%d: %s: this is set twice", key.Position.Line, key.Value)
			}
			if values[flags[i]], err = named.valueFor(flags[i], entry.Value); err != nil {
				return nil, fmt.Errorf("%d: %s: %w", key.Position.Line, key.Value, err)
			}
		}
	}
	return values, nil
}

// valueFor returns a node as it would be written on the command line, having
// tried it on the flag's own parser while the line is still known.
func (a anchors) valueFor(flag *kong.Flag, node ast.Node) (any, error) {
	node, err := a.resolve(node)
	if err != nil {
		return nil, err
	}
	items := []ast.Node{node}
	list, isList := node.(*ast.SequenceNode)
	if isList = isList && flag.IsSlice(); isList {
		items = list.Values
	}
	if len(items) == 0 || node.Type() == ast.NullType {
		return nil, nil
	}
	var words []string
	for _, item := range items {
		word, err := a.text(item)
		if err != nil {
			return nil, err
		}
		words = append(words, word)
	}
	var value any = words[0]
	if flag.IsSlice() && flag.Tag.Sep == -1 { // no character parts its items
		var list []any
		for _, word := range words {
			list = append(list, word)
		}
		value = list
	} else if flag.IsSlice() {
		if !isList { // commas part its items, as in a flag or a variable
			words = kong.SplitEscaped(words[0], flag.Tag.Sep)
			for i := range words {
				words[i] = strings.TrimSpace(words[i])
			}
		}
		value = kong.JoinEscaped(words, flag.Tag.Sep)
	}
	scanner := kong.ScanFromTokens(kong.Token{Type: kong.FlagValueToken, Value: value})
	if err := flag.Mapper.Decode(&kong.DecodeContext{Value: flag.Value, Scan: scanner}, reflect.New(flag.Target.Type()).Elem()); err != nil {
		return nil, err
	}
	if flag.Enum != "" && !flag.EnumMap()[fmt.Sprint(value)] {
		return nil, fmt.Errorf("%q is not one of %s", value, strings.Join(flag.EnumSlice(), ", "))
	}
	return value, nil
}

// nearest returns the name with the fewest pairs of letters that only it or key has.
func nearest(key string, flags []*kong.Flag) string {
	key = strings.ToLower(strings.ReplaceAll(key, "_", "-"))
	missing := func(from, in string) (n int) {
		from, in = " "+from+" ", " "+in+" "
		for i := range len(from) - 1 {
			if !strings.Contains(in, from[i:i+2]) {
				n++
			}
		}
		return n
	}
	distance := func(f *kong.Flag) int { return missing(key, f.Name) + missing(f.Name, key) }
	return slices.MinFunc(flags, func(a, b *kong.Flag) int { return distance(a) - distance(b) }).Name
}
