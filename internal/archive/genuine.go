package archive

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"
)

var errNotTheStore = errors.New("what answered was no S3 store; it may be a proxy's page in the place of one")

// genuineTransport fails on an answer that is not a store's own. The library would take any markup
// for an empty listing, and any file with an ETag for an object or for the confirmation of one.
type genuineTransport struct{ http.RoundTripper }

func (t genuineTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(r)
	if err != nil || isGenuine(r, response) {
		return response, err
	}
	const mostDrained = 64 << 10 // so that a short page does not cost the connection
	io.CopyN(io.Discard, response.Body, mostDrained)
	response.Body.Close()
	return nil, errNotTheStore
}

func isGenuine(r *http.Request, response *http.Response) bool {
	isPage := strings.HasPrefix(response.Header.Get("Content-Type"), "text/html")
	switch query := r.URL.Query(); {
	case response.StatusCode == http.StatusNotFound:
		return !isPage || r.Method != http.MethodGet
	case response.StatusCode >= http.StatusMultipleChoices:
		return true // it fails as it is
	case r.Method == http.MethodPut:
		root, empty := rootOf(response)
		return (empty || strings.HasSuffix(root, "Result")) && response.Header.Get("ETag") != ""
	case query.Has("list-type"):
		root, _ := rootOf(response)
		return root == "ListBucketResult"
	case query.Has("location"): // a wrong region would be kept for good
		root, _ := rootOf(response)
		return root == "LocationConstraint"
	}
	return !isPage // nothing is stored with that type
}

// rootOf returns the name of a body's first element, and leaves the body whole.
func rootOf(response *http.Response) (name string, empty bool) {
	const mostRead = 64 << 10
	var head bytes.Buffer
	body := response.Body
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&head, body), body}
	for decoder := xml.NewDecoder(io.TeeReader(io.LimitReader(body, mostRead), &head)); ; {
		token, err := decoder.Token()
		if err != nil {
			return "", err == io.EOF && head.Len() == 0
		}
		if element, ok := token.(xml.StartElement); ok {
			return element.Name.Local, false
		}
	}
}
