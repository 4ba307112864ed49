package tinyjson_test

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/tinyjson"
)

type sample struct {
	Flag  bool     `json:"flag,omitempty"`
	Small int8     `json:"small"`
	Text  string   `json:"text"`
	List  []string `json:"list,omitempty"`
	Blob  []byte   `json:"blob,omitempty"`
	Inner struct {
		Large int64 `json:"large,omitempty"`
	} `json:"inner"`
}

func (s *sample) fields() []tinyjson.Field {
	return []tinyjson.Field{
		tinyjson.Bool("flag", &s.Flag).OmitEmpty(),
		tinyjson.Int("small", &s.Small),
		tinyjson.String("text", &s.Text),
		tinyjson.Strings("list", &s.List).OmitEmpty(),
		tinyjson.Bytes("blob", &s.Blob).OmitEmpty(),
		tinyjson.Object("inner", []tinyjson.Field{tinyjson.Int("large", &s.Inner.Large).OmitEmpty()}),
	}
}

func TestWhatIsRead(t *testing.T) {
	for _, tc := range []struct {
		rule, text string
		want       *sample
	}{
		{"space may come between any tokens", " { \"small\" :\t-3 ,\n\"list\" : [ \"a\" , \" b\" ] }  ", &sample{Small: -3, List: []string{"a", " b"}}},
		{"unknown fields are skipped", `{"new":{"a":[1.5e-7,null,true,false,"}"]},"flag":true}`, &sample{Flag: true}},
		{"null leaves a field alone", `{"list":null,"inner":null}`, &sample{}},
		{"escapes that we never write are read", `{"text":"\/\ud83d\ude81"}`, &sample{Text: "/🚁"}},
		{"a number must fit its field", `{"small":128}`, nil},
		{"a number must be whole", `{"small":1.5}`, nil},
		{"a field must have its type", `{"flag":"true"}`, nil},
		{"an object must end", `{"text":"a"`, nil},
		{"so must a string", `{"text":"a\`, nil},
		{"a comma needs something after it", `{"small":1,}`, nil},
		{"nothing may follow the object", `{}{}`, nil},
		{"nesting is bounded", `{"new":` + strings.Repeat("[", 100) + strings.Repeat("]", 100) + `}`, nil},
	} {
		got := new(sample)
		if tinyjson.Parse([]byte(tc.text), got.fields()) != nil {
			got = nil
		}
		if !reflect.DeepEqual(got, tc.want) {
			t.Errorf("%s: read %+v, want %+v", tc.rule, got, tc.want)
		}
	}
}

func FuzzItAgreesWithEncodingJSON(f *testing.F) {
	f.Add(false, int64(0), "")
	f.Add(true, int64(-1<<63), "a\"\\/\b\f\n\r\t\x01<>&\u2028\ufffd\xff🚁{")
	f.Fuzz(func(t *testing.T, flag bool, n int64, text string) {
		s := sample{Flag: flag, Small: int8(n), Text: text, List: strings.Fields(text), Blob: []byte(text)}
		s.Inner.Large = n
		written := testkit.Must(json.Marshal(s))
		if got := tinyjson.Append(nil, s.fields()); string(got) != string(written) {
			t.Fatalf("wrote %s, want %s", got, written)
		}
		var got, want sample
		json.Unmarshal(written, &want)
		if err := tinyjson.Parse(written, got.fields()); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("read %s as %+v (%v), want %+v", written, got, err, want)
		}
		tinyjson.Parse([]byte(text), got.fields()) // which must end, and not panic
	})
}
