// Package monitoring_test checks the files in deploy/monitoring, and what real processes export.
package monitoring_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
)

const (
	alertsPath    = "../../deploy/monitoring/alerts.yml"
	dashboardPath = "../../deploy/monitoring/dashboard.json"
	manualPath    = "../../docs/monitoring.md"
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return string(content)
}

func TestDashboardQueriesAreValid(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skipf("%v; .ci/run installs it", err)
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testutil.RequireNoError(t, json.Unmarshal([]byte(readFile(t, dashboardPath)), &dashboard))
	var rules []map[string]string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, map[string]string{"record": "panel", "expr": strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")})
		}
	}
	content, err := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": rules}}})
	testutil.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "rules.yml")
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	if output, err := exec.Command("promtool", "check", "rules", "--lint=none", path).CombinedOutput(); err != nil || len(rules) == 0 {
		t.Errorf("query_count=%d: %v\n%s", len(rules), err, output)
	}
}
