package cli_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

const objectContent = "content"

func (s *shell) putObject(client *s3.Client, bucket string) error {
	_, err := client.PutObject(s.Context(), &s3.PutObjectInput{
		Bucket: &bucket, Key: aws.String("key"), Body: strings.NewReader(objectContent),
	})
	return err
}

func (s *shell) checkObject(client *s3.Client, bucket string) error {
	output, err := client.GetObject(s.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: aws.String("key")})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	if err == nil && string(content) != objectContent {
		s.Fatalf("content=%q, expected %q", content, objectContent)
	}
	return err
}

func (s *shell) startDev(flags string) (command *exec.Cmd, description devcluster.Description) {
	command = s.startProcess(append([]string{"dev", "--data-dir", "local cluster"}, strings.Fields(flags)...)...)
	s.waitUntil("cluster.json exists", func() bool {
		var err error
		if description, err = devcluster.ReadDescription(filepath.Join(s.directory, "local cluster")); !errors.Is(err, os.ErrNotExist) {
			s.requireNoError(err)
		}
		return err == nil
	})
	return command, description
}

func hasProcess(pid int) bool { return syscall.Kill(pid, 0) == nil }

func testDev(s *shell) {
	basePort, err := devcluster.FindFreePorts(s.Context(), 5)
	s.requireNoError(err)
	dev, description := s.startDev(fmt.Sprintf("--nodes 5 --partitions 16 --base-port %d --set purge-grace=7m", basePort))
	descriptionPath := filepath.Join(s.directory, "local cluster", "cluster.json")
	content, err := os.ReadFile(descriptionPath)
	s.requireNoError(err)
	s.parseDocument(content).requireValues(fmt.Sprintf(`endpoints.#=5 endpoints.0=127.0.0.1:%d processes.0.endpoint=127.0.0.1:%[1]d region=us-east-1
		processes.#=13 processes.0.name=node-0 processes.5.role=daemon processes.12.name=controller-2`, basePort))
	if info, err := os.Stat(descriptionPath); err != nil || info.Mode() != 0o600 {
		s.Fatalf("info=%v error=%v, expected mode 0600", info, err)
	}
	client := devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey)
	s.requireNoError(s.putObject(client, "hot"))
	s.requireNoError(os.Symlink("local cluster", filepath.Join(s.directory, "link")))
	s.requireJSON("daemon rebuild-index hot --config link/config/daemon-0.toml", "applied=true")
	s.requireFailure("dev --data-dir link", 1, "in use by a running cluster")

	// A script restarts a node with an empty disk, and dev still stops it.
	node := description.Processes[0]
	s.requireNoError(syscall.Kill(node.PID, syscall.SIGKILL))
	s.waitUntil("dev has reaped the node", func() bool { return !hasProcess(node.PID) })
	s.requireNoError(os.RemoveAll(node.DataDirectory))
	restarted := s.startProcess(node.Command[1:]...)
	s.environment = []string{"RINGSTORE_CONFIG=" + description.AdminConfigPath}
	s.waitUntil("the node has restarted", func() bool { return s.runJSON("device list", 0).getText("devices.0.incarnation") == "2" })
	s.waitUntilHealthy()
	s.requireNoError(syscall.Kill(description.Processes[1].PID, syscall.SIGSTOP))
	s.stopProcess(dev, syscall.SIGTERM)
	s.requireNoError(restarted.Wait())
	for _, process := range description.Processes {
		if hasProcess(process.PID) {
			s.Errorf("%s has outlived dev", process.Name)
		}
	}
	if _, err := os.Stat(descriptionPath); !errors.Is(err, os.ErrNotExist) {
		s.Fatalf("cluster.json after the exit: error=%v, expected it to be absent", err)
	}

	s.requireFailure("dev --data-dir link --nodes 6", 1, "holds a cluster with nodes=5 partitions=16")
	dev, _ = s.startDev("--set trash-retention=9m")
	s.requireNoError(s.checkObject(client, "hot"))
	s.requireOutput("settings list", " 7m0s ")
	s.requireOutput("settings list", " 9m0s ")
	s.stopProcess(dev, os.Interrupt)
}
