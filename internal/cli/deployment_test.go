package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/devcluster"
)

func (s *shell) startControllers(dataDirectory string) (commands []*exec.Cmd) {
	for id := 1; id <= 3; id++ {
		line := fmt.Sprintf("controller --config controller-%d/controller.toml --data-directory %s-%[1]d --allow-empty", id, dataDirectory)
		commands = append(commands, s.startProcess(strings.Fields(line)...))
	}
	return commands
}

// startNode moves the directories of the generated file into the node's own, as an operator would edit them.
func (s *shell) startNode(name string) {
	path := filepath.Join(s.directory, name, "node.toml")
	content, err := os.ReadFile(path)
	s.requireNoError(err)
	edited := strings.NewReplacer("/srv/ringstore/", "", "/var/lib/ringstore/", "").Replace(string(content))
	if strings.Contains(edited, "'/") {
		s.Fatalf("an absolute path remains in:\n%s", edited)
	}
	s.requireNoError(os.WriteFile(path, []byte(edited), 0o600))
	line := "node --gateway=false --config " + name + "/node.toml"
	s.requireFailure(line, 1, "empty")
	s.startProcess(strings.Fields(line + " --allow-empty")...)
}

// testDeployment follows docs/deployment.md.
func testDeployment(s *shell) {
	basePort, err := devcluster.FindFreePorts(1)
	s.requireNoError(err)
	getAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", basePort+offset) }
	create := fmt.Sprintf("cluster create --controllers %s,%s,%s", getAddress(0), getAddress(1), getAddress(2))
	s.requireJSON(create, "admin_config=admin.toml files.#=4")
	s.requireFailure(create, 1, "already holds the certificate authority")
	s.environment = []string{"RINGSTORE_CONFIG=admin.toml", "RINGSTORE_MAX_THREADS=2"}
	s.requireFailure("status --timeout 100ms", 1, "no controller leader answered")
	s.requireFailure("controller --config controller-1/controller.toml --data-directory absent", 1, "empty")

	controllers := s.startControllers("raft")
	s.requireJSON("status", "health=attention findings.0.code=not_initialized")
	initialize := "cluster init --partitions 16 --device a,b=50"
	for index := range 5 {
		initialize += fmt.Sprintf(" n%d=%s@zone%[1]d", index, getAddress(3+index))
	}
	s.requireJSON(initialize, "applied=true files.#=10")
	s.requireFailure(initialize, 1, "initialized")
	s.requireOutput("credentials gateway", "gateway/gateway.toml")
	s.startProcess("gateway", "--config", "gateway/gateway.toml", "--s3-address", getAddress(8))
	for index := range 5 {
		s.startNode(fmt.Sprint("n", index))
	}
	s.waitUntilHealthy()
	s.requireJSON("node list", "nodes.#=5 nodes.4.zone=zone4 nodes.4.devices.1.weight=50")
	s.requireFailure("status --config n0/daemon.toml", 1, "issued to daemon-1, expected role=admin")

	// The tenant and the bucket are newer than the backup, so only the nodes know them.
	s.requireOutput("controller backup state.backup", "state.backup")
	key := s.runJSON("tenant create studio", 0)
	client := newS3Client(getAddress(8), key.getText("access_key"), key.getText("secret_key"))
	_, err = client.CreateBucket(s.Context(), &s3.CreateBucketInput{Bucket: aws.String("footage")})
	s.requireNoError(err)
	s.requireNoError(s.putObject(client, "footage"))
	s.requireFailure("controller restore state.backup --yes", 1, "requires empty controllers")
	for _, controller := range controllers {
		s.stopProcess(controller, syscall.SIGTERM)
	}
	s.startControllers("restored")
	s.requireJSON("controller restore state.backup --dry-run", "applied=false")
	s.requireJSON("controller restore state.backup --yes", "applied=true")
	s.requireJSON("status", "removals_paused=true")
	s.requireJSON("bucket list", "buckets.0.name=footage buckets.0.tenant=studio")
	s.requireNoError(s.checkObject(client, "footage"))
}
