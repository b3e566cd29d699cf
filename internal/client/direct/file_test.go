package direct

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func loadTestFile(t *testing.T, text string) *ListFile {
	file := &ListFile{Router: NewRouter(&net.Dialer{}), Path: filepath.Join(t.TempDir(), FileName)}
	require.NoError(t, errors.Join(os.WriteFile(file.Path, []byte(text), 0o600), file.Load()))
	return file
}

func TestSaveNeverReplacesAnUnseenList(t *testing.T) {
	for name, change := range map[string]func(*ListFile) error{
		"another save": func(file *ListFile) error {
			_, err := file.SaveText("other.example", nil)
			return err
		},
		"an editor": func(file *ListFile) error { return os.WriteFile(file.Path, []byte("other.example"), 0o600) },
	} {
		file := loadTestFile(t, ".ir")
		seenRevision := file.GetRevision()
		require.NoError(t, change(file))
		latest, err := file.SaveText(".ir\nstale.example", &seenRevision)
		if saved, _ := os.ReadFile(file.Path); !errors.Is(err, ErrChanged) || latest.Text != "other.example" || string(saved) != latest.Text {
			t.Errorf("%s: SaveText returned %+v and %v, and the file has %q, expected ErrChanged and the other list", name, latest, err, saved)
		}
		expectRoutes(t, file.Router, true, "other.example:1")
		expectRoutes(t, file.Router, false, "bank.ir:1", "stale.example:1")
		_, err = file.SaveText("stale.example", &latest.Revision)
		require.NoError(t, err)
	}
}

func TestInvalidEditLeavesThePreviousListInUse(t *testing.T) {
	file := loadTestFile(t, ".ir")
	require.NoError(t, os.WriteFile(file.Path, []byte("bad line"), 0o600))
	if snapshot, err := file.Refresh(); err != nil || snapshot.IsInUse || snapshot.Err == nil || snapshot.Text != "bad line" {
		t.Errorf("Refresh returned %+v and %v, expected the file's text, not in use", snapshot, err)
	}
	expectRoutes(t, file.Router, true, "bank.ir:1")
}

func TestMarkAroundANameIsRemovedOrReported(t *testing.T) {
	for _, entry := range []string{"bank.example،", "bank.example؛", "«bank.example»", "“bank.example”", "•bank.example", "• bank.example", ".bank。example"} {
		require.NoError(t, CheckList(entry))
		expectRoutes(t, newTestRouter(t, entry), true, "bank.example:1")
	}
	for _, entry := range []string{"-bank.example", "–bank.example", "→bank.example", "bank.example،shop.example"} {
		// A list that an earlier release has saved must still open.
		file := loadTestFile(t, ".ir\n"+entry)
		expectRoutes(t, file.Router, true, "bank.ir:1")
		if lineErr, isBadLine := errors.AsType[*LineError](CheckList(".ir\n" + entry)); !isBadLine || lineErr.LineNumber != 2 {
			t.Errorf("%q gave %v, expected an error for line 2", entry, lineErr)
		}
	}
	require.NoError(t, CheckList("*.-name.blog.example\nname-.blog.example\nمی\u200cخانه.ایران"))
}

func TestSavedByteOrderMarkIsNoChangeOfTheFile(t *testing.T) {
	file := &ListFile{Router: NewRouter(&net.Dialer{}), Path: filepath.Join(t.TempDir(), FileName)}
	first, err := file.SaveText("\ufeffbank.example", nil)
	require.NoError(t, err)
	_, err = file.SaveText("shop.example", &first.Revision)
	require.NoError(t, err)
}
