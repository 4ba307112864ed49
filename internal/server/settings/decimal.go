package settings

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"

	"github.com/alecthomas/kong"
)

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

// Decimal has a parser read 0600 as six hundred. By itself it would take that for octal, as Go does.
var Decimal = kong.OptionFunc(func(k *kong.Kong) error {
	for _, kind := range []reflect.Kind{reflect.Int, reflect.Uint64} {
		if err := kong.KindMapper(kind, kong.MapperFunc(decimal)).Apply(k); err != nil {
			return err
		}
	}
	return nil
})

func decimal(ctx *kong.DecodeContext, target reflect.Value) error {
	given, err := ctx.Scan.PopValue("int")
	if err != nil {
		return err
	}
	text := leadingZeros.ReplaceAllString(given.String(), "$1$2")
	if n, err := strconv.ParseInt(text, 0, target.Type().Bits()); err == nil && target.CanInt() {
		target.SetInt(n)
	} else if n, err := strconv.ParseUint(text, 0, target.Type().Bits()); err == nil && target.CanUint() {
		target.SetUint(n)
	} else {
		return fmt.Errorf("expected a whole number but got %q", given)
	}
	return nil
}
