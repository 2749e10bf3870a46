package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

const testTimeout = 2 * time.Minute

// TestBinary runs every test of the package against one build.
func TestBinary(t *testing.T) {
	executable := devclustertest.BuildExecutable(t)
	for name, test := range map[string]func(*shell){
		"usage": testUsage, "dev": testDev, "deployment": testDeployment, "membership": testMembership, "renewal": testRenewal,
		"recovery": testRecovery, "trace": testTrace,
		"metrics_token": testMetricsToken, "client_renewal": testClientRenewal,
		"administration": testAdministration, "copies": testCopies, "verify": testVerify, "console": testConsole,
		"concurrent_changes": testConcurrentChanges, "dry_runs": testDryRuns, "import_differences": testImportDifferences,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(&shell{T: t, executable: executable, directory: t.TempDir()})
		})
	}
}

// shell runs the binary in directory, with only the variables of environment.
type shell struct {
	*testing.T
	executable, directory string
	environment           []string
}

func (s *shell) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(s.executable, arguments...)
	command.Dir, command.Env = s.directory, append([]string{}, s.environment...)
	command.SysProcAttr = devcluster.MakeChildAttributes()
	return command
}

func (s *shell) runLine(line string, expectedCode int) (output, errorOutput string) {
	s.Helper()
	var stdout, stderr bytes.Buffer
	command := s.newCommand(strings.Fields(line)...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != expectedCode {
		s.Fatalf("ringstore %s: error=%v, expected exit_code=%d\n%s%s", line, err, expectedCode, &stdout, &stderr)
	}
	return stdout.String(), stderr.String()
}

func (s *shell) requireOutput(line, expected string) {
	s.Helper()
	if output, _ := s.runLine(line, 0); !strings.Contains(output, expected) {
		s.Fatalf("ringstore %s: expected %q in:\n%s", line, expected, output)
	}
}

// requireFailure checks the exit code and the error text, with and without --json.
func (s *shell) requireFailure(line string, expectedCode int, expected string) {
	s.Helper()
	output, errorOutput := s.runLine(line, expectedCode)
	if message := s.runJSON(line, expectedCode).getText("error"); output != "" || !strings.Contains(errorOutput, expected) ||
		!strings.Contains(message, expected) {
		s.Fatalf("ringstore %s: stdout=%q stderr=%q error=%q, expected only the error %q", line, output, errorOutput, message, expected)
	}
}

// document is the parsed standard output of a command.
type document struct {
	t    *testing.T
	root any
}

func (s *shell) runJSON(line string, expectedCode int) document {
	s.Helper()
	output, _ := s.runLine(line+" --json", expectedCode)
	return s.parseDocument([]byte(output))
}

func (s *shell) parseDocument(content []byte) document {
	s.Helper()
	parsed := document{t: s.T}
	if err := json.Unmarshal(content, &parsed.root); err != nil {
		s.Fatalf("expected one JSON document: %v\n%s", err, content)
	}
	return parsed
}

// getText formats the value at a path such as "nodes.0.name". The final element "#" selects a length.
func (d document) getText(path string) string {
	value := d.root
	for element := range strings.SplitSeq(path, ".") {
		object, _ := value.(map[string]any)
		array, isArray := value.([]any)
		if index, err := strconv.Atoi(element); err == nil && index < len(array) {
			value = array[index]
		} else if isArray && element == "#" {
			value = len(array)
		} else {
			value = object[element]
		}
	}
	return fmt.Sprint(value)
}

// requireValues checks space-separated expectations of the form PATH=VALUE.
func (d document) requireValues(expectations string) {
	d.t.Helper()
	for expectation := range strings.FieldsSeq(expectations) {
		if path, expected, _ := strings.Cut(expectation, "="); d.getText(path) != expected {
			d.t.Fatalf("%s=%s, expected %s in %v", path, d.getText(path), expected, d.root)
		}
	}
}

func (s *shell) requireJSON(line, expectations string) {
	s.Helper()
	s.runJSON(line, 0).requireValues(expectations)
}

// startProcess runs the binary until the test ends. A failed test shows its output.
func (s *shell) startProcess(arguments ...string) *exec.Cmd {
	var output bytes.Buffer
	command := s.newCommand(arguments...)
	command.Stdout, command.Stderr = &output, &output
	s.requireNoError(command.Start())
	s.Cleanup(func() {
		// Both calls fail if the test has already ended the process.
		_, _ = command.Process.Kill(), command.Wait()
		if s.Failed() {
			s.Logf("%v:\n%s", arguments, &output)
		}
	})
	return command
}

func (s *shell) stopProcess(command *exec.Cmd, signal os.Signal) {
	s.Helper()
	s.requireNoError(command.Process.Signal(signal))
	s.requireNoError(command.Wait())
}

func (s *shell) requireNoError(err error) {
	s.Helper()
	testutil.RequireNoError(s, err)
}

func (s *shell) waitUntil(description string, condition func() bool) {
	s.Helper()
	testutil.WaitUntil(s, testTimeout, description, condition)
}

func (s *shell) waitUntilHealthy() {
	s.Helper()
	s.waitUntil("the health is ok", func() bool { return s.runJSON("status", 0).getText("health") == "ok" })
}

func testUsage(s *shell) {
	s.requireOutput("", "ringstore dev --data-dir")
	s.requireOutput("--json version", `"go_version"`)
	s.requireOutput("completion bash", "__start_ringstore")
	s.requireOutput("__complete node rem", "remove")
	for line, expected := range map[string]string{
		"stauts":                               `did you mean "status"`,
		"node explode":                         `unknown command "explode"`,
		"status --verbose":                     "unknown flag: --verbose",
		"status extra":                         `unexpected argument "extra"`,
		"tenant create":                        "missing argument NAME",
		"status":                               "pass --config FILE or set RINGSTORE_CONFIG",
		"dev":                                  "--data-dir is required",
		"dev --data-dir d --nodes 0":           "--nodes=0",
		"cluster create --controllers a:1,b:1": "address_count=2",
	} {
		s.requireFailure(line, 2, expected)
	}
	s.requireNoError(os.WriteFile(s.directory+"/bad.toml", []byte("\ncolour = 1\n"), 0o600))
	s.requireFailure("node --config bad.toml", 1, `bad.toml:2: unknown key "colour"`)
	s.requireFailure("--config absent.toml status", 1, "absent.toml: no such file")
	s.requireFailure("dev --data-dir d --nodes 4", 1, "nodes=4 is not from 5")
	s.requireFailure("dev --data-dir d --set purge-grace=soon", 1, `purge-grace="soon"`)
	if entries, err := os.ReadDir(s.directory); err != nil || len(entries) != 1 {
		s.Fatalf("entries=%v error=%v, expected refused commands to create nothing", entries, err)
	}
}
