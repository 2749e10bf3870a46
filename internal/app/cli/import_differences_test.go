package cli_test

import (
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func testImportDifferences(s *shell) {
	description := devclustertest.Start(s, devcluster.Options{Executable: s.executable, NodeCount: 5, PartitionCount: 8}).Describe()
	s.environment = []string{
		"RINGSTORE_CONFIG=" + description.AdminConfigPath,
		"AWS_ACCESS_KEY_ID=" + description.AccessKey, "AWS_SECRET_ACCESS_KEY=" + description.SecretKey,
	}
	client := devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey)
	testutil.MustSucceed(client.CreateBucket(s.Context(), &s3.CreateBucketInput{Bucket: new("imported")}))
	s.requireNoError(s.putObject(client, "hot"))
	importLine := "import imported --source-bucket hot --wait --source-endpoint http://" + description.Endpoints[0]
	s.runLine(importLine, 0)
	testutil.MustSucceed(client.DeleteObject(s.Context(), &s3.DeleteObjectInput{Bucket: new("hot"), Key: new("key")}))
	for _, line := range []string{importLine, importLine + " --verify", "imports wait imported", "imports finish imported --yes"} {
		s.runLine(line, 1)
	}
	s.runLine("imports wait imported --accept-differences", 0)
	s.requireJSON("imports finish imported --yes --accept-differences", "applied=true")
	s.requireNoError(s.checkObject(client, "imported"))
}
