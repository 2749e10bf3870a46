package admin

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestReportThatAppearsDuringVerificationIsNotOverwritten(t *testing.T) {
	path, state := filepath.Join(t.TempDir(), "report.jsonl"), makeVerifyState(verifyScope{})
	files := testutil.MustSucceed(openVerifyFiles(VerifyOptions{ReportPath: path}, &state))
	defer files.close()
	testutil.RequireNoError(t, errors.Join(files.save(&state), os.WriteFile(path, []byte("earlier"), 0o600)))

	err := files.finish(&state)
	if content := testutil.MustSucceed(os.ReadFile(path)); err == nil || string(content) != "earlier" {
		t.Fatalf("error=%v content=%q, expected an error and the earlier report", err, content)
	}
	testutil.RequireNoError(t, errors.Join(os.Remove(path), files.finish(&state)))
}
