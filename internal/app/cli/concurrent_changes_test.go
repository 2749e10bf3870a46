package cli_test

import (
	"fmt"
	"os/exec"
	"strings"

	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func (s *shell) runConcurrently(lines ...string) {
	s.Helper()
	var commands []*exec.Cmd
	for _, line := range lines {
		commands = append(commands, s.newCommand(strings.Fields(line)...))
		s.requireNoError(commands[len(commands)-1].Start())
	}
	for _, command := range commands {
		s.requireNoError(command.Wait())
	}
}

func testConcurrentChanges(s *shell) {
	cluster := devclustertest.Start(s, devcluster.Options{Executable: s.executable, NodeCount: 5, PartitionCount: 8})
	s.environment = []string{"RINGSTORE_CONFIG=" + cluster.Describe().AdminConfigPath}
	s.runLine("target add receiver --tenant dev --webhook http://127.0.0.1:1", 0)
	for value := 1; value <= 8; value++ {
		s.runConcurrently(fmt.Sprint("quota set --tenant dev --max-size ", value), fmt.Sprint("quota set --tenant dev --max-objects ", value))
		s.requireJSON("quota list", fmt.Sprintf("quotas.0.max_bytes=%d quotas.0.max_objects=%[1]d", value))
		s.runConcurrently(fmt.Sprint("target set receiver --max-backlog ", value), fmt.Sprint("target set receiver --batch-size ", value))
		s.requireJSON("target list", fmt.Sprintf("targets.0.max_backlog_events=%d targets.0.batch_size=%[1]d", value))
	}
}
