//go:build unix

package durable

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestABackupThatIsCopiedInSlowlyIsReadToItsEnd(t *testing.T) {
	type record struct{ ID int }
	f, own := File{Path: filepath.Join(t.TempDir(), "file"), Merges: true}, Records[record]{{1}}
	turn := func() (found Records[record]) {
		if f.Unread() {
			found, _ = ReadList[record](&f, "ID")
		}
		if err := WriteList(&f, own); err != nil {
			t.Fatal(err)
		}
		return found
	}
	turn()
	copying := testkit.Must(os.Create(f.Path))
	defer copying.Close()
	copying.WriteString(`[{"ID":2},`)
	turn()
	turn()
	copying.WriteString(`{"ID":3}]`)
	if found := turn(); !slices.Contains(found, record{3}) || f.Unread() {
		t.Errorf("it found %v, and has more to read: %v", found, f.Unread())
	}
}
