package cli_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/tools/tracer"
)

// liveOutput is a running trace or top command.
type liveOutput struct {
	shell   *shell
	command *exec.Cmd
	path    string
}

func (s *shell) startLiveCommand(line string) *liveOutput {
	file := testutil.MustSucceed(os.CreateTemp(s.directory, "output"))
	defer file.Close()
	command := s.newCommand(strings.Fields(line)...)
	command.Stdout = file
	s.requireNoError(command.Start())
	// Both calls fail after stop.
	s.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return &liveOutput{s, command, file.Name()}
}

func (o *liveOutput) readText() string { return string(testutil.MustSucceed(os.ReadFile(o.path))) }

// repeatUntil calls send until the output contains each of expected, because a subscription begins at an unknown time.
func (o *liveOutput) repeatUntil(send func(), expected ...string) {
	o.shell.Helper()
	o.shell.waitUntil(fmt.Sprintf("%v prints %q", o.command.Args, expected), func() bool {
		send()
		text := o.readText()
		return !slices.ContainsFunc(expected, func(part string) bool { return !strings.Contains(text, part) })
	})
}

func (o *liveOutput) stop() string {
	o.shell.stopProcess(o.command, os.Interrupt)
	return o.readText()
}

// delayedReader returns nothing until its time has passed.
type delayedReader time.Duration

func (r delayedReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(r))
	return 0, io.EOF
}

// sendRequest returns the request ID.
func (s *shell) sendRequest(method, address string, body io.Reader, size int64) string {
	request := testutil.MustSucceed(http.NewRequestWithContext(s.Context(), method, address, body))
	request.ContentLength = size
	response, err := http.DefaultClient.Do(request)
	s.requireNoError(err)
	s.requireNoError(response.Body.Close())
	return response.Header.Get("x-amz-request-id")
}

func testTrace(s *shell) {
	for line, expected := range map[string]string{
		"trace --slower-than -1s": "--slower-than=-1s", "trace --slower-than 200": "missing unit", "top --duration -1s": "--duration=-1s",
		"top --by disk": "bucket, device, key, node, tenant", "top --sort size": "--sort=", "top --interval 0": "--interval=", "top --limit 0": "--limit=",
	} {
		s.requireFailure(line, 2, expected)
	}
	cluster := devclustertest.Start(s, devcluster.Options{Executable: s.executable, NodeCount: 5, PartitionCount: 4, AreDaemonsStopped: true})
	description := cluster.Describe()
	s.environment = []string{"RINGSTORE_CONFIG=" + description.AdminConfigPath}
	s.requireJSON("trace --duration 1ms", "requests.#=0 summary.slow_requests=0 summary.phases.#=0")
	s.requireJSON("top --duration 1ms", "intervals.#=1 intervals.0.total.count=0")

	client := devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey)
	input := &s3.PutObjectInput{Bucket: new("hot"), Key: new(controlKey)}
	presigned := testutil.MustSucceed(s3.NewPresignClient(client).PresignPutObject(s.Context(), input)).URL
	checkTraceOfUploads(s, presigned)
	checkTraceOfLargeDownload(s, client)
	checkTop(s, presigned)
	checkTraceOfGatewayProcess(s)
}

func checkTraceOfUploads(s *shell, presigned string) {
	document, text := s.startLiveCommand("trace --slower-than 0 --json"), s.startLiveCommand("trace --slower-than 100ms")
	var ids []string
	upload := func() {
		ids = append(ids, s.sendRequest("PUT", presigned, io.MultiReader(strings.NewReader("a"), delayedReader(200*time.Millisecond),
			strings.NewReader("b")), 2))
		// A miscopied URL has its signature in the key.
		for _, separator := range []string{"%3F", "&", ""} {
			s.sendRequest("GET", strings.Replace(presigned, "?", separator, 1), nil, 0)
		}
		// A short signature fits into the traced part of a bucket name, and its slash moves the rest into the key.
		endpoint, _, _ := strings.Cut(presigned, "/hot/")
		s.sendRequest("GET", endpoint+"/hot&Signature=SECRET/SECRET", nil, 0)
	}
	document.repeatUntil(upload, `"phase":"socket"`, `"phase":"body"`, `"method":"register.accept"`, `"result":"AccessDenied"`,
		`"result":"InvalidBucketName"`)
	text.repeatUntil(upload, "200 OK, request", "of dev at node-0", "body")
	signature := testutil.MustSucceed(url.Parse(presigned)).Query().Get("X-Amz-Signature")
	outputs := []string{document.stop(), text.stop()}
	for _, output := range outputs {
		s.requirePrintable(output)
		if strings.Contains(output, signature) || strings.Contains(output, "SECRET") {
			s.Fatalf("the output has the signature of a presigned URL:\n%s", output)
		}
	}
	if !strings.Contains(outputs[1], "requests took longer than 100ms") {
		s.Fatalf("expected a summary in:\n%s", outputs[1])
	}
	var result struct {
		Requests []tracer.Request
		Summary  tracer.Summary
	}
	s.requireNoError(json.Unmarshal([]byte(outputs[0]), &result))
	if len(result.Requests) != int(result.Summary.SlowCount) {
		s.Fatalf("request_count=%d, summary=%+v", len(result.Requests), result.Summary)
	}
	for _, request := range result.Requests {
		remainder := request.Duration
		for _, span := range request.Spans {
			remainder -= span.Duration
		}
		if math.Abs(float64(remainder)) > 0.1 || request.Status == 200 && (request.Key != controlKey || !slices.Contains(ids, request.ID)) {
			s.Fatalf("request=%+v remainder_ms=%v, expected spans that add up, and one of request_ids=%v", request, remainder, ids)
		}
	}
}

// checkTraceOfLargeDownload requires the reads that run on other tasks than the request's handler.
func checkTraceOfLargeDownload(s *shell, client *s3.Client) {
	output := s.startLiveCommand("trace --slower-than 0 --json")
	output.repeatUntil(func() {
		body := strings.NewReader(strings.Repeat("a", 20<<20))
		testutil.MustSucceed(client.PutObject(s.Context(), &s3.PutObjectInput{Bucket: new("hot"), Key: new("large"), Body: body}))
		download := testutil.MustSucceed(client.GetObject(s.Context(), &s3.GetObjectInput{Bucket: new("hot"), Key: new("large")}))
		defer download.Body.Close()
		testutil.MustSucceed(io.Copy(io.Discard, download.Body))
		// The command prints a request about a second after its end.
		time.Sleep(time.Second)
	}, `"method":"blob.read"`, `"phase":"response"`)
	output.stop()
}

func checkTop(s *shell, presigned string) {
	upload := func() { s.sendRequest("PUT", presigned, strings.NewReader("ab"), 2) }
	outputs := map[string]*liveOutput{}
	for dimension, expected := range map[string]string{"node": "node-0", "device": "/disk0", "tenant": "dev", "bucket": "hot", "key": `"hot/=1+1`} {
		outputs[expected] = s.startLiveCommand("top --interval 1s --by " + dimension)
	}
	for expected, output := range outputs {
		output.repeatUntil(upload, expected)
		s.requirePrintable(output.stop())
	}
}

func checkTraceOfGatewayProcess(s *shell) {
	s.runLine("credentials gateway", 0)
	address := fmt.Sprint("127.0.0.1:", testutil.MustSucceed(devcluster.FindFreePorts(s.Context(), 0)))
	s.startProcess("gateway", "--config", filepath.Join("gateway", "gateway.toml"), "--s3-address", address)
	send := func() {
		// The gateway may not listen yet.
		if response, err := http.Get("http://" + address + "/hot/forwarded"); err == nil {
			s.requireNoError(response.Body.Close())
		}
	}
	for _, line := range []string{"trace --slower-than 0", "top --interval 1s"} {
		output := s.startLiveCommand(line)
		output.repeatUntil(send, "gateway ", address)
		output.stop()
	}
}
