//go:build clients

package clients_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func TestBucketLogging(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16}).Describe()
	for name, run := range map[string]func(*fixture){"aws": testAWSCLILogging, "boto3": testBoto3Logging} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(&fixture{T: t, cluster: cluster, directory: t.TempDir(), scheme: "http", address: cluster.Endpoints[0]})
		})
	}
}

func testBoto3Logging(f *fixture) {
	f.runProgram("python3", testutil.MustSucceed(filepath.Abs("check_logging.py")), f.endpoint())
}

// testAWSCLILogging runs the commands of docs/bucket-logging.md, and then a request at each gateway.
func testAWSCLILogging(f *fixture) {
	runAWS := f.bindProgram("aws", "--endpoint-url", f.endpoint())
	runAWS("s3", "mb", "s3://footage")
	runAWS("s3", "mb", "s3://logs")
	runAWS("s3api", "put-bucket-policy", "--bucket", "logs", "--policy", `{"Statement": {"Effect": "Allow",
		"Principal": {"Service": "logging.s3.amazonaws.com"}, "Action": "s3:PutObject", "Resource": "arn:aws:s3:::logs/footage/*"}}`)
	runAWS("s3api", "put-bucket-logging", "--bucket", "footage", "--bucket-logging-status",
		`{"LoggingEnabled": {"TargetBucket": "logs", "TargetPrefix": "footage/"}}`)
	if output := runAWS("s3api", "get-bucket-logging", "--bucket", "footage"); !strings.Contains(output, `"TargetBucket": "logs"`) {
		f.Errorf("get-bucket-logging printed %q, expected the target bucket", output)
	}
	for _, address := range f.cluster.Endpoints {
		f.runProgram("aws", "--endpoint-url", "http://"+address, "s3api", "put-object", "--bucket", "footage", "--key", "reel")
	}
	testutil.WaitUntil(f, commandTimeout, "a line from each gateway", func() bool {
		runAWS("s3", "sync", "s3://logs/footage/", outputDirectory)
		var log []byte
		for _, path := range testutil.MustSucceed(filepath.Glob(filepath.Join(f.directory, outputDirectory, "*"))) {
			log = append(log, testutil.MustSucceed(os.ReadFile(path))...)
		}
		return !slices.ContainsFunc(f.cluster.Endpoints, func(address string) bool {
			return !regexp.MustCompile(`REST.PUT.OBJECT reel .* 200 .* AuthHeader ` + address + ` `).Match(log)
		})
	})
}
