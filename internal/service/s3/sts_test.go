package s3

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
)

func (f *fixture) makeCredentials() aws.Credentials {
	return aws.Credentials{AccessKeyID: f.key.ID, SecretAccessKey: f.key.Secret, SessionToken: f.sessionToken}
}

// callService sends an action of STS or IAM. Each of parameters has the form NAME=VALUE.
func (f *fixture) callService(service, action string, parameters ...string) *reply {
	f.Helper()
	values := url.Values{"Action": {action}}
	for _, parameter := range parameters {
		name, value, _ := strings.Cut(parameter, "=")
		values.Add(name, value)
	}
	body := values.Encode()
	request := f.withKey(catalog.AccessKey{}).withBucket("").newRequest("POST", "", body, "content-type: application/x-www-form-urlencoded")
	if f.key.ID != "" {
		testutil.RequireNoError(f, v4.NewSigner().SignHTTP(f.Context(), f.makeCredentials(), request,
			fmt.Sprintf("%x", sha256.Sum256([]byte(body))), service, devcluster.Region, time.Now()))
	}
	return f.readReply(f.transport.RoundTrip(request)) //nolint:bodyclose // readReply closes it.
}

// withCredentials returns f with the credentials in issued.
func (f *fixture) withCredentials(issued *reply) *fixture {
	f.Helper()
	issued.expect("200")
	client := f.withKey(catalog.AccessKey{ID: issued.joinElements("AccessKeyId"), Secret: issued.joinElements("SecretAccessKey"), Tenant: f.key.Tenant})
	client.sessionToken = issued.joinElements("SessionToken")
	return client
}

func (f *fixture) assumeRole(parameters ...string) *reply {
	f.Helper()
	return f.callService("sts", "AssumeRole", append(parameters, "RoleArn="+formatRoleARN(&f.key), "RoleSessionName=render")...)
}

func (f *fixture) withSessionPolicy(statements ...string) *fixture {
	f.Helper()
	policy := `Policy={"Statement":[{` + strings.Join(statements, "},{") + `}]}`
	return f.withCredentials(f.assumeRole(strings.ReplaceAll(policy, "BUCKET", "arn:aws:s3:::"+f.bucket)))
}

func testSessions(f *fixture) {
	checkLine := f.startServerWithAccessLog()
	f.send("PUT", "/key", "content").expect("200")
	parent := f.withNewKey(catalog.AccessKey{IsReadOnly: true})
	parent.callService("sts", "GetCallerIdentity").expect("200", fmt.Sprintf("arn:aws:iam::%d:user/%s", f.key.Tenant, parent.key.ID))
	plain := parent.withCredentials(parent.callService("sts", "GetSessionToken"))
	role := parent.withSessionPolicy(`"Effect":"Allow","Action":"s3:*","Resource":"*"`)
	role.callService("sts", "GetCallerIdentity").expect("200", "assumed-role/"+parent.key.ID+"/render")
	checkLine(role.send("GET", "/key", ""), `"access_key":"`+parent.key.ID, `"session":"`+role.key.ID+`/render"`)
	for _, client := range []*fixture{plain, role} {
		client.send("GET", "/key", "").expect("200", "content")
		client.send("PUT", "/key", "other").expect(denied)
		client.callService("sts", "GetSessionToken").expect(denied)
		client.callService("sts", "AssumeRole", "RoleArn="+formatRoleARN(&parent.key), "RoleSessionName=again").expect(denied)
		client.withKey(client.key).send("GET", "/key", "").expect(revoked)
	}
	parent.callService("sts", "AssumeRole", "RoleArn="+formatRoleARN(&f.key), "RoleSessionName=root").expect(denied)

	stale := parent.withStaleGateway()
	f.administer(controlapi.AdminChange{RevokeAccessKey: parent.key.ID})
	stale.callService("sts", "GetCallerIdentity").expect(revoked)
	plain.send("GET", "/key", "").expect(revoked)

	parent = f.withNewKey(catalog.AccessKey{})
	upload := parent.withCredentials(parent.assumeRole()).startUpload("/late", 1)
	f.administer(controlapi.AdminChange{RevokeAccessKey: parent.key.ID})
	upload.write("x")
	upload.readReply().expect(revoked)

	f.putPolicy(`"Effect":"Deny","Action":"s3:*","Resource":"*"`)
	f.withCredentials(f.assumeRole()).send("DELETE", "?policy", "").expect(denied)
}

func testComputedSession(f *fixture) {
	for subject, expected := range map[string]string{"": "200", "someone-else": "400 InvalidToken"} {
		computed := session{name: "render", subject: subject, expiresAt: time.Now().Add(time.Hour)}
		computed.issue(&f.key, f.key.Secret)
		client := f.withKey(catalog.AccessKey{ID: computed.accessKeyID, Secret: computed.secret, Tenant: f.key.Tenant})
		client.sessionToken = computed.token
		client.send("PUT", "/key", "content").expect(expected)
	}
}

func testSessionPolicy(f *fixture) {
	const untilYear = `"Effect":"Allow","Action":"s3:*","Resource":"*","Condition":{"DateLessThan":{"aws:CurrentTime":"2030"}}`
	f.assumeRole(`Policy={"Statement":{`+untilYear+`}}`).expect("400 MalformedPolicyDocument", "ISO 8601")
	f.send("PUT", "?policy", `{"Statement":{"Principal":"*",`+untilYear+`}}`).expect("400 MalformedPolicy", "ISO 8601")
	f.send("PUT", "/master", "content").expect("200")
	client := f.withSessionPolicy(
		`"Effect":"Allow","Action":["s3:GetObject","s3:PutObject","s3:DeleteObject"],"Resource":"BUCKET/inbox/*"`,
		`"Effect":"Deny","Action":"s3:*","Resource":"BUCKET/inbox/denied"`,
		`"Effect":"Allow","Action":"s3:ListBucket","Resource":"BUCKET","Condition":{"StringLike":{"s3:prefix":"inbox/*"}}`)
	client.send("PUT", "/inbox/a", "content").expect("200")
	client.send("GET", "/inbox/a", "").expect("200")
	client.send("GET", "/inbox/absent", "").expect("404 NoSuchKey")
	client.send("GET", "?prefix=inbox/", "").expect("200", "inbox/a")
	for _, target := range []string{"", "/master", "/absent", "?acl", "?versions", "/inbox/a?tagging"} {
		client.send("GET", target, "").expect(denied)
	}
	client.send("PUT", "/inbox/denied", "content").expect(denied)
	client.send("PUT", "/inbox/b", "content", "x-amz-acl: public-read").expect(denied)
	client.send("PUT", "/inbox/b", "", copySourceHeader+": "+f.bucket+"/master").expect(denied)
	client.send("PUT", "/master?tagging", "<Tagging><TagSet/></Tagging>").expect(denied)
	client.send("PUT", "?policy", publicPolicy).expect(denied)
	client.send("PUT", "-new", "").expect(denied)
	client.withBucket("").send("GET", "", "").expect(denied)
	client.send("POST", "?delete", "<Delete><Object><Key>inbox/a</Key></Object><Object><Key>master</Key></Object></Delete>").
		expect("200", "<Deleted><Key>inbox/a<", "AccessDenied")
	f.send("GET", "/master", "").expect("200")

	reader := f.withSessionPolicy(`"Effect":"Allow","Action":["s3:GetObject","s3:ListAllMyBuckets"],"Resource":"*"`)
	reader.withBucket("").send("GET", "", "").expect("200", f.bucket)
	reader.send("GET", "/absent", "").expect(denied)

	// Every operation is refused by a session policy that allows none of them, also if the bucket policy allows all.
	unrelated := f.withSessionPolicy(`"Effect":"Allow","Action":"s3:*","Resource":"arn:aws:s3:::unrelated"`)
	for range 2 {
		for _, o := range operations {
			target := map[resourceKind]string{bucketResource: "?", objectResource: "/master?"}[o.resource]
			if target != "" && !o.isCopy && !o.authorizesDocument {
				checkEqual(f, "status of "+o.name, unrelated.send(o.method, target+o.subresource, "").status, 403)
			}
		}
		unrelated.send("PUT", "/master?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>").expect(denied)
		f.putPolicy(`"Effect":"Allow","Action":"s3:*","Resource":"*"`)
	}

	// The secret depends on the whole token.
	changed := parseSession(client.sessionToken)
	changed.policy = ""
	changed.issue(&f.key, "another secret")
	client.key.ID, client.sessionToken = changed.accessKeyID, changed.token
	client.send("GET", "/master", "").expect("403 SignatureDoesNotMatch")
}

func testSessionLifetime(f *fixture) {
	expiresAt := time.Now().Add(20 * time.Minute).Truncate(time.Second).UTC()
	f.withNewKey(catalog.AccessKey{ExpiresAt: expiresAt.UnixMilli()}).assumeRole().expect("200", expiresAt.Format("2006-01-02T15:04:05"))
	for remaining, expected := range map[time.Duration]string{time.Hour: "200", 0: "400 ExpiredToken"} {
		issued := &session{expiresAt: time.Now().Add(remaining)}
		issued.issue(&f.key, f.key.Secret)
		client := f.withKey(catalog.AccessKey{ID: issued.accessKeyID, Secret: issued.secret})
		client.sessionToken = issued.token
		client.send("GET", "", "").expect(expected)
		client.key = f.key
		client.send("GET", "", "").expect("400 InvalidToken")
	}
}

func testInvalidQueryCalls(f *fixture) {
	const statement = `Policy={"Statement":{"Effect":"Allow","Action":"s3:*","Resource":"*",`
	for parameter, expected := range map[string]string{
		"DurationSeconds=899": "400 ValidationError", "DurationSeconds=43201": "400 ValidationError", "RoleSessionName=twice": "400 ValidationError",
		"Policy=": "400 MalformedPolicyDocument", statement + `"Principal":"*"}}`: "400 MalformedPolicyDocument",
		statement + `"Condition":{"Null":{"s3:ExistingObjectTag/a":"true"}}}}`: "400 MalformedPolicyDocument",
		statement + `"Sid":"` + strings.Repeat("x", 2048) + `"}}`:              "400 MalformedPolicyDocument",
		"PolicyArns.member.1.arn=a":                                            "501 NotImplemented",
	} {
		f.assumeRole(parameter).expect(expected)
	}
	f.callService("iam", "CreateRole").expect("501 NotImplemented")
	f.callService("s3", "GetSessionToken").expect("400 AuthorizationHeaderMalformed")
	f.withKey(catalog.AccessKey{}).callService("sts", "GetSessionToken").expect(denied)
	f.withKey(catalog.AccessKey{ID: f.key.ID, Secret: "wrong"}).callService("sts", "GetSessionToken").expect("403 SignatureDoesNotMatch")
}

func testWebIdentity(f *fixture) {
	signingKey, otherKey := testutil.MustSucceed(rsa.GenerateKey(rand.Reader, 2048)), testutil.MustSucceed(rsa.GenerateKey(rand.Reader, 2048))
	provider := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: signingKey.Public(), KeyID: "key", Algorithm: oidc.RS256}}}
	server := httptest.NewServer(provider)
	defer server.Close()
	provider.SetIssuer(server.URL)
	trusted := catalog.WebIdentity{Issuer: server.URL, Audience: "ringstore", Subject: "render:*"}
	role := f.withNewKey(catalog.AccessKey{IsReadOnly: true, WebIdentity: &trusted}).key
	assumeRole := func(role catalog.AccessKey, key *rsa.PrivateKey, claim string, value any, otherClaims ...string) *reply {
		claims := map[string]any{"iss": server.URL, "aud": "ringstore", "sub": "render:7", "exp": time.Now().Add(time.Hour).Unix()}
		claims[claim] = value
		members := append([]string{strings.TrimSuffix(string(testutil.MustSucceed(json.Marshal(claims))), "}")}, otherClaims...)
		token := oidctest.SignIDToken(key, "key", oidc.RS256, strings.Join(members, ",")+"}")
		return f.withKey(catalog.AccessKey{}).callService("sts", "AssumeRoleWithWebIdentity",
			"RoleArn="+formatRoleARN(&role), "RoleSessionName=job", "WebIdentityToken="+token)
	}
	client := f.withCredentials(assumeRole(role, signingKey, "jti", "1").expect("200", "render:7"))
	client.send("GET", "", "").expect("200")
	client.send("PUT", "/key", "content").expect(denied)
	for _, method := range []string{"GET", "POST"} {
		query := "?Action=AssumeRoleWithWebIdentity&RoleSessionName=job&WebIdentityToken=invalid&RoleArn=" + formatRoleARN(&role)
		f.withKey(catalog.AccessKey{}).withBucket("").send(method, query, "").expect("400 InvalidIdentityToken")
	}

	for range 2 * providerRequestBurst {
		assumeRole(role, otherKey, "jti", "1").expect("400 InvalidIdentityToken")
	}
	assumeRole(role, signingKey, "aud", "other").expect("400 InvalidIdentityToken")
	assumeRole(role, signingKey, "iss", server.URL+"/other").expect("400 InvalidIdentityToken")
	assumeRole(role, signingKey, "exp", 1).expect("400 ExpiredTokenException")
	assumeRole(role, signingKey, "sub", "editor:7").expect(denied)
	assumeRole(role, signingKey, "sub", "editor:7", `"Sub":"render:7"`).expect(denied)
	assumeRole(role, signingKey, "aud", "other", `"Aud":"ringstore"`).expect("400 InvalidIdentityToken")
	assumeRole(role, signingKey, "iss", "other", `"ISS":"`+server.URL+`"`).expect("400 InvalidIdentityToken")
	assumeRole(role, signingKey, "exp", 1, `"Exp":99999999999`).expect("400 ExpiredTokenException")
	assumeRole(role, signingKey, "exp", nil).expect("400 InvalidIdentityToken")
	assumeRole(role, signingKey, "nbf", time.Now().Add(time.Hour).Unix(), `"Nbf":1`).expect("400 InvalidIdentityToken")
	for _, subject := range []string{"render:\x01", "render:\ufffe", "render:\uffff"} {
		assumeRole(role, signingKey, "sub", subject).expect(denied)
	}
	assumeRole(role, signingKey, "jti", "1", `"Sub":"editor:7"`).expect("200", "render:7")
	assumeRole(f.key, signingKey, "jti", "1").expect(denied)
	trusted.Issuer += "/absent"
	assumeRole(f.withNewKey(catalog.AccessKey{WebIdentity: &trusted}).key, signingKey, "jti", "1").expect("400 IDPCommunicationError")

	f.administer(controlapi.AdminChange{RevokeAccessKey: role.ID})
	client.send("GET", "", "").expect(revoked)
	assumeRole(role, signingKey, "jti", "1").expect(denied)
}
