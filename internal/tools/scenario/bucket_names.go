package scenario

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	frontend "ringstore/internal/service/s3"
	"ringstore/internal/tools/scenario/history"
)

// invalidBucketNames holds names as they appear on the wire. None names a bucket, although many resemble "hot".
var invalidBucketNames = []string{
	// Invalid.
	"", "1", "ab", "HOT", "hot.", "-hot", "h_ot", "ho..t", "192.168.0.1", "hot%20", "%2A", strings.Repeat("a", 64),
	// Reserved, or like an internal key.
	".system", ".expiring_objects", "_internal", "xn--hot", "sthree-hot", "hot-s3alias", "hot--x-s3", "o%00%00%00%00%00%00%00%01",
	"i%00%00%00%00%00%00%00%01",
	// Encoded.
	"hot%00", "hot%0A", "hot%FF", "hot%3F", "%2568ot", "h%D0%BEt", "hot%", "%C0%AFhot",
	// Traversal.
	".", "..", "./hot", "../hot", "/hot", "..%2Fhot", "%2E%2E%2Fhot", "%252E%252E%252Fhot", "..%5Chot", "a/../hot",
}

// rawRequest is sent as it is, without the validation and normalization of an SDK.
type rawRequest struct {
	route                                 frontend.Route
	path, hostPrefix, copySource, formKey string
}

func makeRawRequest(route frontend.Route, bucket string, valid fixtureObject) rawRequest {
	request := rawRequest{route: route, path: "/" + bucket + "/", copySource: "/" + valid.bucket + "/" + valid.name, formKey: valid.name}
	if route.HasKey {
		request.path += valid.name
	}
	return request
}

func listInvalidRequests(valid fixtureObject) (requests []rawRequest) {
	for _, route := range append(frontend.ListRoutes(), frontend.Route{Name: "Preflight", Method: http.MethodOptions}) {
		for _, name := range invalidBucketNames {
			requests = append(requests, makeRawRequest(route, name, valid))
			if request := makeRawRequest(route, valid.bucket, valid); route.IsCopy {
				request.copySource = "/" + name + "/" + valid.name
				requests = append(requests, request)
			}
			if request := makeRawRequest(route, "", valid); name != "" && !strings.ContainsAny(name, "%/") {
				request.path, request.hostPrefix = request.path[1:], name+"."
				// Host names ignore case, so this one would be valid.
				if !strings.EqualFold(name, valid.bucket) {
					requests = append(requests, request)
				}
			}
		}
	}
	return requests
}

type rawClient struct {
	http.Client
	endpoint, region, uploadID string
	credentials                aws.Credentials
}

func (c *rawClient) sendRequest(ctx context.Context, raw rawRequest) (status int, body string, err error) {
	if raw.route.IsForm {
		const field = "--boundary\r\nContent-Disposition: form-data; name=%q\r\n\r\n%s\r\n"
		body = fmt.Sprintf(field+field+"--boundary--\r\n", "key", raw.formKey, "file", "contents")
	}
	request, err := http.NewRequestWithContext(ctx, raw.route.Method, "http://"+c.endpoint, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	// Opaque is sent unchanged, unless it starts like an authority.
	request.URL.Opaque, request.URL.RawQuery = raw.path, raw.route.Subresource
	if strings.HasPrefix(raw.path, "//") {
		request.URL.Opaque, request.URL.Path = "", raw.path
	}
	if raw.route.Subresource == "uploadId" {
		request.URL.RawQuery += "=" + c.uploadID
		if raw.route.Method == http.MethodPut {
			request.URL.RawQuery += "&partNumber=1"
		}
	}
	request.Host = raw.hostPrefix + "localhost"
	if raw.route.IsCopy {
		request.Header.Set("X-Amz-Copy-Source", raw.copySource)
	}
	const payloadHash = "UNSIGNED-PAYLOAD"
	if raw.route.IsForm {
		request.Header.Set("Content-Type", "multipart/form-data; boundary=boundary")
	} else {
		request.Header.Set("X-Amz-Content-Sha256", payloadHash)
		keepPath := func(options *signer.SignerOptions) { options.DisableURIPathEscaping = true }
		if err := signer.NewSigner(keepPath).SignHTTP(ctx, c.credentials, request, payloadHash, "s3", c.region, time.Now()); err != nil {
			return 0, "", err
		}
	}
	response, err := c.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	return response.StatusCode, string(received), err
}

// sendInvalidNames requires a 4xx status for each invalid name on each route, under the signature of the owner of valid.
func (r *run) sendInvalidNames(valid fixtureObject) error {
	description := r.cluster.Describe()
	client := rawClient{
		Client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: clientCount}, Timeout: time.Minute}, region: description.Region,
		endpoint:    r.shuffleHosts()[0].node.Endpoint,
		credentials: aws.Credentials{AccessKeyID: description.AccessKey, SecretAccessKey: description.SecretKey},
	}
	defer client.CloseIdleConnections()
	err := r.gateways.RetryRequest(r.ctx, func(ctx context.Context, gateway *s3.Client) error {
		// The refusals prove nothing unless the same client succeeds with a valid name.
		if status, body, err := client.sendRequest(ctx,
			makeRawRequest(frontend.Route{Method: http.MethodGet, HasKey: true}, valid.bucket, valid)); err != nil {
			return err
		} else if status != http.StatusOK {
			return fmt.Errorf("a valid raw request got status=%d body=%q", status, body)
		}
		upload, err := gateway.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &valid.bucket, Key: &valid.name})
		if err == nil {
			client.uploadID = aws.ToString(upload.UploadId)
		}
		return err
	})
	if err != nil {
		return err
	}
	before, err := r.cluster.Admin.FetchMap(r.ctx)
	if err != nil {
		return err
	}
	requests := listInvalidRequests(valid)
	err = history.ProcessEach(r.ctx, requests, func(ctx context.Context, request rawRequest) error {
		status, body, err := client.sendRequest(ctx, request)
		if err == nil && (status < http.StatusBadRequest || status >= http.StatusInternalServerError) {
			r.addViolation("invalid-name-accepted", fmt.Sprintf("request=%+v got status=%d body=%.200q", request, status, body))
		} else if err == nil {
			r.addCount(fmt.Sprint("invalid_names_with_status_", status), 1)
		}
		return err
	})
	if err != nil {
		return err
	}
	r.logEvent("sent %d invalid bucket names through %d S3 routes, as paths, hosts and copy sources: %d requests",
		len(invalidBucketNames), len(frontend.ListRoutes()), len(requests))
	after, err := r.cluster.Admin.FetchMap(r.ctx)
	if err == nil && !slices.Equal(slices.Collect(before.AllBuckets()), slices.Collect(after.AllBuckets())) {
		r.addViolation("invalid-name-accepted",
			fmt.Sprintf("the buckets of revision=%d differ from those of revision=%d", after.Revision, before.Revision))
	}
	return err
}
