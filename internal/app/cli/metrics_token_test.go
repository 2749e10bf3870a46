package cli_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"ringstore/internal/tools/devcluster"
)

func testMetricsToken(s *shell) {
	const token = "0123456789abcdef"
	basePort, err := devcluster.FindFreePorts(s.Context(), 0)
	s.requireNoError(err)
	s.requireOutput(fmt.Sprintf("cluster create --controllers 127.0.0.1:%d --data-directory data", basePort), "controller.toml")
	s.environment = []string{"RINGSTORE_CONFIG=controller.toml"}
	s.requireFailure(fmt.Sprint("controller --metrics-address :", basePort+1), 1, "metrics_token_file is required")
	s.requireNoError(os.WriteFile(filepath.Join(s.directory, "token"), []byte(token+"\r\n"), 0o600))
	address := fmt.Sprint("127.0.0.1:", basePort+1)
	s.startProcess("controller", "--profiling", "--metrics-address", address, "--metrics-token-file", "token")
	getStatus := func(path, token string) int {
		request, err := http.NewRequest(http.MethodGet, "http://"+address+path, nil)
		s.requireNoError(err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	s.waitUntil("the process is live", func() bool { return getStatus("/-/live", "") == http.StatusOK })
	for _, path := range []string{"/metrics", "/debug/pprof/"} {
		for sent, expected := range map[string]int{"": http.StatusUnauthorized, token[1:]: http.StatusUnauthorized, token: http.StatusOK} {
			if status := getStatus(path, sent); status != expected {
				s.Errorf("path=%q token=%q: status=%d, expected %d", path, sent, status, expected)
			}
		}
	}
}
