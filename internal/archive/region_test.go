package archive

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// Signing a link calls nobody, and shows where a request would go.
func TestAStoreIsCalledAtTheHostThatItsURLNames(t *testing.T) {
	t.Setenv("AWS_REGION", "us-west-2")
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com", "s3.example.com"} {
		s := testkit.Must(OpenS3("https://" + host + "/video"))
		if link := testkit.Must(s.client.PresignedGetObject(t.Context(), s.bucket, "piece", time.Minute, nil)); link.Host != host {
			t.Errorf("%s is called at %s", host, link.Host)
		}
	}
}
