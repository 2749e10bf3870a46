package main

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// malformation describes an invalid write. In target and headerValue, BUCKET and KEY stand for the object's name.
type malformation struct {
	name, method, target    string
	headerName, headerValue string
	secretKeySuffix         string
	missingByteCount        int64
}

var malformations = []malformation{
	{name: "wrong-md5", headerName: "Content-MD5", headerValue: "1B2M2Y8AsgTpgAmY7PhCfg=="},
	{name: "wrong-sha256", headerName: "X-Amz-Content-Sha256", headerValue: strings.Repeat("0", 64)},
	{name: "wrong-crc64", headerName: "X-Amz-Checksum-Crc64nvme", headerValue: "AAAAAAAAAAA="},
	{name: "wrong-signature", secretKeySuffix: "x"},
	{name: "truncated-body", missingByteCount: 1},
	{name: "invalid-chunks", headerName: "X-Amz-Content-Sha256", headerValue: "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"},
	{name: "oversized-metadata", headerName: "X-Amz-Meta-Large", headerValue: strings.Repeat("m", 4096)},
	{name: "invalid-copy-source", headerName: "X-Amz-Copy-Source", headerValue: "/../BUCKET/KEY"},
	{name: "dot-bucket", target: "/.BUCKET/KEY"},
	{name: "parent-bucket", target: "/../BUCKET/KEY"},
	{name: "empty-bucket", target: "//BUCKET/KEY"},
	{name: "nul-bucket", target: "/BUCKET%00/KEY"},
	{name: "long-key", target: "/BUCKET/KEY" + strings.Repeat("k", 1024)},
	{name: "invalid-utf8-key", target: "/BUCKET/KEY%FF"},
	{name: "invalid-upload-id", target: "/BUCKET/KEY?partNumber=1&uploadId=..%2F"},
	{name: "part-without-upload", target: "/BUCKET/KEY?partNumber=1"},
	{name: "invalid-xml", method: http.MethodPost, target: "/BUCKET?delete="},
}

func (c *client) sendMalformed(ctx context.Context, name objectName, body []byte, defect malformation) operation {
	started := c.startOperation(kindMalformed, name, body, nil)
	started.Variant = defect.name
	request, err := c.buildMalformedRequest(ctx, name, body, defect)
	if err != nil {
		return finishOperation(started, err)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return finishOperation(started, err)
	}
	_, _ = io.Copy(io.Discard, response.Body)
	_ = response.Body.Close()
	finished := finishOperation(started, nil)
	if response.StatusCode >= http.StatusBadRequest {
		finished.Outcome, finished.ErrorCode = outcomeRefused, strconv.Itoa(response.StatusCode)
	}
	return finished
}

func (c *client) buildMalformedRequest(ctx context.Context, name objectName, body []byte, defect malformation) (*http.Request, error) {
	replacer := strings.NewReplacer("BUCKET", name.Bucket, "KEY", name.Key)
	target := c.endpoint + replacer.Replace(cmp.Or(defect.target, "/BUCKET/KEY"))
	request, err := http.NewRequestWithContext(ctx, cmp.Or(defect.method, http.MethodPut), target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.ContentLength += defect.missingByteCount
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	if defect.headerName != "" {
		request.Header.Set(defect.headerName, replacer.Replace(defect.headerValue))
	}
	credentials := c.credentials
	credentials.SecretAccessKey += defect.secretKeySuffix
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	return request, signer.SignHTTP(ctx, credentials, request, request.Header.Get("X-Amz-Content-Sha256"), "s3", region, time.Now())
}
