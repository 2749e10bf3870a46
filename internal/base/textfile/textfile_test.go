package textfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestByteOrderMarkSelectsTheEncoding(t *testing.T) {
	path := filepath.Join(t.TempDir(), "text")
	for _, content := range []string{"ab\n", "\xEF\xBB\xBFab\n", "\xFF\xFEa\x00b\x00\n\x00", "\xFE\xFF\x00a\x00b\x00\n"} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if text, err := Read(path); err != nil || string(text) != "ab\n" {
			t.Errorf("content=%q: text=%q error=%v", content, text, err)
		}
	}
}
