// Package values checks the JSON of a media.Telemetry. It is apart from that, since encoding/json is too large for the page's module.
package values

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"
)

// Compact returns some JSON without its spaces, or says why it is no telemetry of at most so many bytes.
func Compact(text []byte, most int) (string, error) {
	var compact bytes.Buffer
	var object map[string]any
	if !utf8.Valid(text) {
		return "", errors.New("it is not UTF-8")
	} else if err := json.Compact(&compact, text); err != nil {
		return "", fmt.Errorf("it is not JSON: %w", err)
	} else if compact.Len() > most {
		return "", fmt.Errorf("it has %d bytes without its spaces, and may have %d", compact.Len(), most)
	} else if json.Unmarshal(text, &object) != nil || object == nil {
		return "", errors.New(`it is no object such as {"distance_m": 38.6}`)
	}
	// A map has only the last value of a name that is given twice. No token fails, since the whole has been read.
	tokens := json.NewDecoder(bytes.NewReader(text))
	for tokens.Token(); tokens.More(); {
		name, _ := tokens.Token()
		value, _ := tokens.Token()
		switch value := value.(type) {
		case string, bool:
		case float64:
			if math.Abs(value) >= 1<<53 {
				return "", fmt.Errorf("%q is too large for a browser to show exactly; send it as a string", name)
			}
		default:
			return "", fmt.Errorf("%q is no number, string or boolean; give each part a name of its own, and leave out what is not known", name)
		}
	}
	return compact.String(), nil
}
