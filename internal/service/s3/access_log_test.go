package s3

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/s3/accesslog"
	"ringstore/internal/testing/testutil"
)

// startServerWithAccessLog directs f to a new gateway. checkLine waits for the line of response, which must contain each of texts.
func (f *fixture) startServerWithAccessLog() (checkLine func(response *reply, texts ...string) (line string)) {
	path := filepath.Join(f.TempDir(), "access.log")
	log, err := accesslog.Open(path)
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { testutil.RequireNoError(f, log.Close()) })
	f.dependencies.AccessLog = log
	f.startServer(ServerOptions{})
	findLine := func(requestID string) string {
		for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			content, err := os.ReadFile(path)
			testutil.RequireNoError(f, err)
			for line := range strings.Lines(string(content)) {
				if strings.Contains(line, requestID) && strings.HasSuffix(line, "\n") {
					return line
				}
			}
		}
		return ""
	}
	return func(response *reply, texts ...string) string {
		f.Helper()
		line := findLine(response.header.Get("x-amz-request-id"))
		for _, text := range texts {
			if !json.Valid([]byte(line)) || !strings.Contains(line, text) {
				f.Errorf("line=%q, expected JSON that contains %s", line, text)
			}
		}
		return line
	}
}

func testAccessLog(f *fixture) {
	checkLine := f.startServerWithAccessLog()
	f.send("PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").expect("200")
	versionID := f.send("PUT", "/a%22b", "content").expect("200").header.Get(versionIDHeader)

	source, loggedSource := copySourceHeader+": "+f.bucket+"/%61%22b", `"source_bucket":"`+f.bucket+`","source_key":"a%22b"`
	for _, target := range []string{"/copy", f.createUpload("/copy") + "&partNumber=1"} {
		checkLine(f.send("PUT", target, "", source).expect("200"), loggedSource, `"source_version_id":"`+versionID+`"`, `"authentication":"header"`)
	}
	anonymous := f.withKey(catalog.AccessKey{})
	checkLine(anonymous.send("PUT", "/copy", "", source).expect(denied), loggedSource, `"tenant_id":0,"method"`)

	presigned, err := sdk.NewPresignClient(f.newSDKClient()).PresignGetObject(f.Context(), &sdk.GetObjectInput{Bucket: &f.bucket, Key: new("copy")})
	testutil.RequireNoError(f, err)
	checkLine(anonymous.send("GET", strings.TrimPrefix(presigned.URL, f.endpoint+"/"+f.bucket), "").expect("200"), `"authentication":"presigned"`)

	miscopied := f.bucket + "&Signature=SECRET"
	for _, response := range []*reply{
		anonymous.withBucket(miscopied).send("GET", "/SECRET", ""), f.send("PUT", "/copy", "", copySourceHeader+": "+miscopied+"/SECRET"),
	} {
		if line := checkLine(response, "Signature"); strings.Contains(line, "SECRET") {
			f.Errorf("line=%q has the signature that a bucket name has absorbed", line)
		}
	}

	f.putPolicy(`"Effect":"Deny","Action":"s3:DeleteObject","Resource":"BUCKET/copy"`)
	document := `<Delete><Quiet>true</Quiet><Object><Key>a"b</Key><VersionId>` + versionID + `</VersionId></Object>` +
		`<Object><Key>copy</Key></Object></Delete>`
	checkLine(f.send("POST", "?delete", document).expect("200"),
		`"deletions":[{"result":"OK","key":"a%22b","version_id":"`+versionID+`"},{"result":"AccessDenied","key":"copy"}]`)
}
