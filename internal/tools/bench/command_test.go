package bench

import (
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// prepareCommandTest starts a store, and enters an empty directory with the store in the environment.
func prepareCommandTest(t *testing.T) *fakeStore {
	store, options := startStore(t)
	t.Chdir(t.TempDir())
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": options.Endpoints[0], "AWS_ENDPOINT_URL_S3": "", "AWS_CA_BUNDLE": "",
		"AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "secret-a",
	} {
		t.Setenv(name, value)
	}
	return store
}

func executeCommand(arguments string) (string, error) {
	var output strings.Builder
	command := NewCommand()
	// A stall of the host must not make the endpoint dead.
	for _, subcommand := range append(command.Commands(), command) {
		if flag := subcommand.Flags().Lookup("probe-timeout"); flag != nil {
			if err := flag.Value.Set("30s"); err != nil {
				return "", err
			}
		}
	}
	command.SetArgs(strings.Fields(arguments))
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.Execute()
	return output.String(), err
}

// executeJSONCommand also saves the output to outputPath.
func executeJSONCommand(t *testing.T, arguments, outputPath string, expectedErr error) (report Report) {
	t.Helper()
	output, err := executeCommand(arguments + " --json")
	if !errors.Is(err, expectedErr) {
		t.Fatalf("bench %s: err=%v, expected %v", arguments, err, expectedErr)
	}
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &report))
	writeFile(t, outputPath, output)
	return report
}

func writeFile(t *testing.T, path, text string) {
	testutil.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
}

func TestCommandSavesStateAndVerifiesLater(t *testing.T) {
	store := prepareCommandTest(t)
	for range 2 {
		executeJSONCommand(t, "-w put -c 4 -n 20 --keys 100 --distribution sequential --state state", "run.json", nil)
	}
	if total := executeJSONCommand(t, "verify -c 4 --state state", "intact.json", nil).Total; total.SuccessCount != 40 ||
		total.ByteCount != 40*4096 {
		t.Errorf("total=%+v, expected 40 objects of 4 KiB", total)
	}
	store.setFaults(faults{selectVersion: selectNone})
	executeJSONCommand(t, "verify -c 4 --state state", "lost.json", ErrWrongAnswer)
	if report := executeJSONCommand(t, "merge intact.json lost.json", "merged.json",
		ErrWrongAnswer); report.WrongAnswers[wrongLost].Count != 40 {
		t.Errorf("wrong_answers=%v, expected 40 lost objects", report.WrongAnswers)
	}
}

func TestGeneratorsUseDisjointKeysAndMerge(t *testing.T) {
	store := prepareCommandTest(t)
	for _, path := range []string{"a.json", "b.json"} {
		executeJSONCommand(t, "-w mix -c 4 -n 100 --keys 10 --verify", path, nil)
	}
	merged := executeJSONCommand(t, "merge a.json b.json", "merged.json", nil)
	if keyCount := len(store.buckets["hot"].versions); keyCount != 20 || merged.Total.SuccessCount != 200 ||
		merged.Verification.Total.SuccessCount != 20 {
		t.Errorf("key_count=%d, expected 20 keys and 200 operations:\n%v", keyCount, &merged)
	}
}

func TestMergeCombinesHistogramsAndTimelines(t *testing.T) {
	t.Chdir(t.TempDir())
	for index, part := range []struct {
		sampleCount int
		latency     time.Duration
	}{{995, time.Millisecond}, {5, time.Second}} {
		start := time.Unix(1000+int64(index), 0)
		results := newRecorder("get", start)
		for range part.sampleCount {
			results.addSamples([]sample{{start: start, latency: part.latency}})
		}
		encoded, err := json.Marshal(results.finishReport())
		testutil.RequireNoError(t, err)
		writeFile(t, fmt.Sprint(index), string(encoded))
	}
	merged := executeJSONCommand(t, "merge 0 1", "merged.json", nil)
	row := merged.Operations[0]
	if row.P99Milliseconds > 1.01 || row.P999Milliseconds < 1000 || row.P999Milliseconds > 1010 || row.OperationsPerSecond != 500 {
		t.Errorf("expected p99 of 1 ms, p99.9 of 1 s and 500 ops/s:\n%v", &merged)
	}
	if len(merged.Timeline) != 3 || merged.Timeline[0].SuccessCount != 995 || merged.Timeline[2].SuccessCount != 5 {
		t.Errorf("expected 995, 0 and 5 successes:\n%s", merged.FormatTimeline())
	}
}

func TestCommandUsesClusterFileTenantsAndHTTPS(t *testing.T) {
	store := prepareCommandTest(t)
	server := httptest.NewUnstartedServer(store)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	writeFile(t, "ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	writeFile(t, "cluster.json",
		fmt.Sprintf(`{"endpoints": [%q], "region": "north", "access_key": "c", "secret_key": "secret-c"}`, server.URL))
	writeFile(t, "tenants.json", `{"access_key": "d", "secret_key": "secret-d"} {"access_key": "e", "secret_key": "secret-e"}`)
	const arguments = "--cluster cluster.json -c 2 -n 50 --keys 5 --fail-on-error --timeline --probe-timeout 30s"
	if _, err := executeCommand(arguments); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("err=%v, expected an untrusted certificate", err)
	}
	for _, extra := range []string{"", " --tenants-file tenants.json"} {
		if output, err := executeCommand(arguments + " --ca-file ca.pem" + extra); err != nil || strings.Count(output, "p99.9 ms") != 2 {
			t.Fatalf("err=%v, expected a timeline and a summary:\n%s", err, output)
		}
	}
	if len(store.buckets) != 3 || store.buckets["hot"].owner != "c" {
		t.Errorf("buckets=%v, expected one each for the tenants c, d and e", store.buckets)
	}
}

func TestCommandFailsOnErrorsOnlyIfRequested(t *testing.T) {
	prepareCommandTest(t).setFaults(newUnreliableWrites())
	executeJSONCommand(t, "-w put -c 1 -n 20", "run.json", nil)
	if _, err := executeCommand("-w put -c 1 -n 20 --fail-on-error"); err == nil || !strings.Contains(err.Error(), "live_errors=8") {
		t.Errorf("err=%v, expected live_errors=8", err)
	}
}

func TestCommandRejectsInvalidInput(t *testing.T) {
	prepareCommandTest(t)
	writeFile(t, "garbage", "not a document")
	writeFile(t, "killed"+runMarkerSuffix, "")
	writeFile(t, "object.json", `{"access_key": "a", "secret_key": "incorrect"}`)
	for arguments, expectedText := range map[string]string{
		"-w fetch": `"fetch"`, "-w get=0": "weights", "-w get=-1": "weight=", "-w get-version": "--versioning",
		"--size 4XB": `size="4XB"`, "--size 8k-4k": "descending", "--size 99999999GiB": "5 TiB", "--part-size 0": "part-size=0",
		"--keys 0": "keys=0", "--cold-share 30": "cold-share=30", "--distribution normal": "distribution=", "-c 0": "connections=0",
		"--rate -1": "rate=-1", "--payload none": "payload=", "--prefix a&b": "prefix=", "--endpoint ftp://127.0.0.1": "endpoint=",
		"--cluster garbage": "path=garbage", "--state garbage": "path=garbage", "--state killed": "was killed",
		"--tenants-file object.json": "SignatureDoesNotMatch",
		"verify":                     "--state", "verify --state missing": "no such file", "merge object.json": "format_version=0",
	} {
		output, err := executeCommand(arguments + " --json")
		var document struct{ Error string }
		testutil.RequireNoError(t, json.Unmarshal([]byte(output), &document))
		if err == nil || !strings.Contains(document.Error, expectedText) {
			t.Errorf("bench %s: err=%v output=%s, expected an error with %q", arguments, err, output, expectedText)
		}
	}
}
