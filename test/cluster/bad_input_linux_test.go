package cluster_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

// rawClient signs requests that no SDK would send.
type rawClient struct {
	t        *testing.T
	endpoint string
	key      catalog.AccessKey
}

// send takes pairs of a header's name and value. The caller closes the body of the response.
func (c *rawClient) send(method, target string, body []byte, headers ...string) (*http.Response, error) {
	request := testutil.MustSucceed(http.NewRequestWithContext(c.t.Context(), method, "http://"+c.endpoint+target, bytes.NewReader(body)))
	request.Header.Set("x-amz-content-sha256", sigv4.UnsignedPayload)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	credentials := aws.Credentials{AccessKeyID: c.key.ID, SecretAccessKey: c.key.Secret}
	err := v4.NewSigner().SignHTTP(c.t.Context(), credentials, request, sigv4.UnsignedPayload, "s3", devcluster.Region, time.Now())
	if err != nil {
		return nil, err
	}
	return http.DefaultClient.Do(request)
}

// expectResponse requires status, and a body that contains text. It returns the headers.
func (c *rawClient) expectResponse(status int, text, method, target string, body []byte, headers ...string) http.Header {
	response, err := c.send(method, target, body, headers...)
	if err != nil {
		c.t.Errorf("%s %s: %v", method, target, err)
		return nil
	}
	defer response.Body.Close()
	if received, err := io.ReadAll(response.Body); err != nil || response.StatusCode != status || !bytes.Contains(received, []byte(text)) {
		c.t.Errorf("%s %s: status=%d body=%.300q error=%v, expected %d with %q",
			method, target, response.StatusCode, received, err, status, text)
	}
	return response.Header
}

func runConcurrently(count int, run func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { run(index) })
	}
	group.Wait()
}

func (c *rawClient) sendFailingUploads() {
	body := make([]byte, 8<<20)
	runConcurrently(4, func(int) {
		c.expectResponse(400, "BadDigest", "PUT", "/bad/key", body, "content-md5", "AAAAAAAAAAAAAAAAAAAAAA==")
	})
}

func (c *rawClient) sendOversizedTags() {
	body := []byte("<Delete" + strings.Repeat(` a=""`, 8<<20/5-10) + "></Delete>")
	runConcurrently(8, func(int) { c.expectResponse(400, "MalformedXML", "POST", "/bad?delete", body) })
}

// exceedCatalogLimit requires a tenant-catalog-bytes that holds two documents of 1 MB.
func (c *rawClient) exceedCatalogLimit() {
	rule := "<Rule><Prefix>" + strings.Repeat("p", 900) + "</Prefix><Status>Enabled</Status><Expiration><Days>9</Days></Expiration></Rule>"
	body := []byte("<LifecycleConfiguration>" + strings.Repeat(rule, 1000) + "</LifecycleConfiguration>")
	for index := range 4 {
		bucket, status, text := fmt.Sprint("/bad-", index), 200, ""
		if index >= 2 {
			status, text = 400, "tenant-catalog-bytes"
		}
		c.expectResponse(200, "", "PUT", bucket, nil)
		c.expectResponse(status, text, "PUT", bucket+"?lifecycle", body)
	}
	c.expectResponse(400, "tenant-bucket-limit", "PUT", "/bad-last", nil)
}

// stallDownloads leaves more responses unread than fit with a reservation of 24 MiB each.
func (c *rawClient) stallDownloads() {
	c.expectResponse(200, "", "PUT", "/bad/large", make([]byte, 24<<20))
	for range 70 {
		response, err := c.send("GET", "/bad/large", nil)
		if err != nil {
			c.t.Errorf("start a download: %v", err)
			return
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			c.t.Errorf("status=%d for a download, expected 200", response.StatusCode)
			return
		}
	}
}

func (c *rawClient) deleteManyVersions() {
	const versioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
	c.expectResponse(200, "", "PUT", "/bad?versioning", []byte(versioning))
	document := []byte("<Delete><Quiet>true</Quiet>")
	for range 200 {
		versionID := c.expectResponse(200, "", "PUT", "/bad/versioned", []byte("a")).Get("x-amz-version-id")
		document = fmt.Appendf(document, "<Object><Key>versioned</Key><VersionId>%s</VersionId></Object>", versionID)
	}
	c.expectResponse(200, `/"></DeleteResult>`, "POST", "/bad?delete", append(document, "</Delete>"...))
}

// readPeakMemory returns the highest resident size of a process in bytes.
func readPeakMemory(t *testing.T, pid int) int64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	testutil.RequireNoError(t, err)
	_, text, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	testutil.MustSucceed(fmt.Sscan(text, &kibibytes))
	return kibibytes << 10
}

func TestBadInputsLeaveOtherTenantWithoutErrors(t *testing.T) {
	t.Parallel()
	const maxResidentBytes = 1 << 30
	settings := []string{"tenant-catalog-bytes=2621440", "tenant-bucket-limit=5"}
	h := startHarness(t, devcluster.Options{NodeCount: 5, Settings: settings}, func(options *bench.Options) {
		options.ColdShare, options.ConnectionCount, options.OperationCount = 0, 8, 500
	})
	client := &rawClient{t: t, endpoint: h.Describe().Endpoints[0], key: testutil.MustSucceed(h.Admin.CreateTenant("bad"))}
	client.expectResponse(200, "", "PUT", "/bad", nil)
	finished := make(chan struct{})
	defer func() { <-finished }()
	go func() {
		defer close(finished)
		client.sendFailingUploads()
		client.sendOversizedTags()
		client.exceedCatalogLimit()
		client.stallDownloads()
		client.deleteManyVersions()
	}()
	for isFinished := false; !isFinished; {
		h.runLoad(nil)
		select {
		case <-finished:
			isFinished = true
		default:
		}
	}
	h.verifyObjects()
	for _, process := range h.Processes() {
		if peakBytes := readPeakMemory(t, process.PID()); peakBytes > maxResidentBytes {
			t.Errorf("process=%s peak_bytes=%d, expected at most %d", process.Name, peakBytes, maxResidentBytes)
		}
	}
}
