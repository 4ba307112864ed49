package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var writeReference = flag.Bool("write-reference", false, "write docs/reference/commands.md anew")

const (
	referencePath    = "../../docs/reference/commands.md"
	referenceCommand = "go test ./cmd/steadycast -run TheReferenceHas -write-reference"
	referenceOpening = "# Commands and flags\n\n" +
		"This page has every command of `steadycast`, and what `--help` says of it. A flag overrides its environment variable.\n" +
		"A value in place of a flag's placeholder, as in `--capacity=600`, is its default. A subcommand that is \"the default\" may be left out.\n" +
		"`--version` prints the program's version. The exit status is 2 for bad input, and 1 for most other failures.\n\n" +
		"The page is generated from the code, by `" + referenceCommand + "`.\n"
)

func TestTheReferenceHasEveryCommandAndFlag(t *testing.T) {
	want := commandReference(newParser(&commands{}).Model.Node)
	if *writeReference {
		if err := os.WriteFile(referencePath, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if string(testkit.Must(os.ReadFile(referencePath))) != want {
		t.Errorf("docs/reference/commands.md differs from the program's help; run: %s", referenceCommand)
	}
}

func commandReference(root *kong.Node) string {
	var page strings.Builder
	page.WriteString(referenceOpening + "\n| Command | Purpose |\n|---|---|\n")
	leaves := root.Leaves(true)
	for _, command := range leaves {
		name := commandName(command)
		fmt.Fprintf(&page, "| [`%s`](#%s) | %s |\n", name, strings.ReplaceAll(name, " ", "-"), asMarkdown(command.Help))
	}
	for _, command := range leaves {
		describeCommand(&page, command)
	}
	return page.String()
}

func commandName(command *kong.Node) string {
	return strings.TrimPrefix(command.FullPath(), "steadycast ")
}

func describeCommand(page *strings.Builder, command *kong.Node) {
	usage := command.FullPath()
	for _, argument := range command.Positional {
		usage += " " + argument.Summary()
	}
	fmt.Fprintf(page, "\n## %s\n\n%s\n\n```\n%s\n```\n", commandName(command), asMarkdown(command.Help), usage)

	var rows []string
	for _, argument := range command.Positional {
		rows = append(rows, referenceRow("<"+argument.Name+">", argument, argument.Tag.Envs))
	}
	for _, flags := range command.AllFlags(true)[1:] { // the first are --help and --version
		for _, f := range flags {
			rows = append(rows, referenceRow(flagForm(f), f.Value, f.Envs))
		}
	}
	if len(rows) > 0 {
		page.WriteString("\n| Argument or flag | Meaning | Variable |\n|---|---|---|\n" + strings.Join(rows, ""))
	}
}

func flagForm(f *kong.Flag) string {
	if f.Tag.Negatable != "" {
		return "--[no-]" + f.Name
	}
	return f.String()
}

func referenceRow(form string, value *kong.Value, variables []string) string {
	meaning := asMarkdown(value.Help)
	if value.Required && value.Flag != nil && len(value.Flag.Xor) == 0 {
		meaning += " Required."
	}
	variable := ""
	if len(variables) > 0 {
		variable = "`" + strings.Join(variables, "`, `") + "`"
	}
	return fmt.Sprintf("| `%s` | %s | %s |\n", strings.ReplaceAll(form, "|", `\|`), meaning, variable)
}

var (
	markdownSigns = strings.NewReplacer("|", `\|`, "*", `\*`, "<", `\<`, "$", `\$`)
	flagInText    = regexp.MustCompile(`--[a-z][a-z-]*`)
)

// asMarkdown makes a help text safe for a table's cell.
func asMarkdown(help string) string {
	return flagInText.ReplaceAllString(markdownSigns.Replace(help), "`$0`")
}
