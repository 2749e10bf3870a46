package cli_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// checkKeyFiles needs the tenant "studio".
func checkKeyFiles(s *shell, endpoint string) {
	const secret = "0123456789abcdef0123456789abcdef"
	path := filepath.Join(s.directory, "secret")
	s.requireNoError(os.WriteFile(path, []byte(secret+"\n"+secret), 0o600))
	s.requireFailure("key create studio --root --access-key MIGRATED --secret-file secret", 2, "several lines")
	s.requireNoError(os.WriteFile(path, []byte("\uFEFF"+secret+" \r\n"), 0o600))
	s.runLine("key create studio --root --access-key MIGRATED --secret-file secret", 0)
	testutil.MustSucceed(devclustertest.NewS3Client(endpoint, "MIGRATED", secret).ListBuckets(s.Context(), nil))

	request := testutil.MustSucceed(http.NewRequestWithContext(s.Context(), "POST", "http://"+endpoint+"/?Action=CreateAccessKey&UserName=vendor", nil))
	s.requireNoError(v4.NewSigner().SignHTTP(s.Context(), aws.Credentials{AccessKeyID: "MIGRATED", SecretAccessKey: secret}, request,
		fmt.Sprintf("%x", sha256.Sum256(nil)), "iam", devcluster.Region, time.Now()))
	response, err := http.DefaultClient.Do(request)
	s.requireNoError(err)
	s.requireNoError(response.Body.Close())
	s.requireJSON("key revoke MIGRATED", "applied=true plan.keys_created_by_root_keys.#=1 plan.keys_created_by_root_keys.0.label=vendor")
}
