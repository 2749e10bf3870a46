package s3

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
)

func testRevocationDuringDownload(f *fixture) {
	// This exceeds the buffers of both sockets.
	const size = 64 << 20
	f.send("PUT", "/key", strings.Repeat("a", size)).expect("200")
	for _, isRevoked := range []bool{false, true} {
		reader, other := f.withNewKey(catalog.AccessKey{}), f.withNewKey(catalog.AccessKey{})
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(reader.newRequest("GET", "/key", ""))
		testutil.RequireNoError(f, err)
		if isRevoked {
			other = reader
		}
		f.administer(controlapi.AdminChange{RevokeAccessKey: other.key.ID})
		testutil.RequireNoError(f, f.dependencies.Catalog.Sync())
		byteCount, err := io.Copy(io.Discard, response.Body)
		testutil.RequireNoError(f, response.Body.Close())
		if response.StatusCode != http.StatusOK || (err != nil) != isRevoked || (byteCount < size) != isRevoked {
			f.Errorf("is_revoked=%t: status=%d byte_count=%d error=%v", isRevoked, response.StatusCode, byteCount, err)
		}
	}
}

func testTenantUsageOmitsDeniedBuckets(f *fixture) {
	client := f.withNewKey(catalog.AccessKey{}).withBucket("")
	client.send("GET", "?usage", "").expect("200", "<Name>"+f.bucket+"<")
	f.putPolicy(`"Effect":"Deny","Action":"s3:GetBucketUsage","Resource":"BUCKET"`)
	checkEqual(f, "buckets", client.send("GET", "?usage", "").expect("200").joinElements("Name"), "")
}

func testKeyLabelsAreValidXML(f *fixture) {
	f.callService("iam", "CreateAccessKey", "UserName=a\uffff").expect("400 ValidationError")
	f.withNewKey(catalog.AccessKey{Label: "a\ufffe"})
	testutil.RequireNoError(f, xml.Unmarshal([]byte(f.callService("iam", "ListAccessKeys").expect("200", "a\ufffd").body), new(struct{})))
}

func testSessionDenialMustApply(f *fixture) {
	const malformed, prefixCondition = "400 MalformedPolicyDocument", `,"Condition":{"StringLike":{"s3:prefix":"a"}}`
	for _, testCase := range []struct{ effect, action, resource, condition, expected string }{
		{"Deny", "DeleteObject", "hot", "", malformed},
		{"Deny", "ListBucket", "hot/*", "", malformed},
		{"Deny", "DeleteObject", "hot/*", prefixCondition, malformed},
		{"Deny", "DeleteObject", "hot/*", "", "200"},
		{"Deny", "DeleteObject", "*.mov", "", "200"},
		{"Deny", "ListBucket", "hot", prefixCondition, "200"},
		{"Deny", "CreateBucket", "hot", "", "200"},
		{"Deny", "*", "hot/*", "", "200"},
		{"Allow", "DeleteObject", "hot", "", "200"},
	} {
		f.assumeRole(fmt.Sprintf(`Policy={"Statement":{"Effect":%q,"Action":"s3:%s","Resource":"arn:aws:s3:::%s"%s}}`,
			testCase.effect, testCase.action, testCase.resource, testCase.condition)).expect(testCase.expected)
	}
}

func testUnavailableSigningKeys(f *fixture) {
	key := testutil.MustSucceed(rsa.GenerateKey(rand.Reader, 2048))
	provider := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.RS256}}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/keys" {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		provider.ServeHTTP(writer, request)
	}))
	defer server.Close()
	provider.SetIssuer(server.URL)
	role := f.withNewKey(catalog.AccessKey{WebIdentity: &catalog.WebIdentity{Issuer: server.URL, Audience: "ringstore", Subject: "*"}}).key
	token := oidctest.SignIDToken(key, "key", oidc.RS256, fmt.Sprintf(`{"iss":%q,"aud":"ringstore","sub":"job","exp":99999999999}`, server.URL))
	f.withKey(catalog.AccessKey{}).callService("sts", "AssumeRoleWithWebIdentity",
		"RoleArn="+formatRoleARN(&role), "RoleSessionName=job", "WebIdentityToken="+token).expect("400 IDPCommunicationError")
}
