package access

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"ringstore/internal/cluster/catalog"
)

const owner, partner, otherTenant catalog.TenantID = 1, 2, 3

func parseStatements(statements string) (*Policy, error) {
	return ParsePolicy([]byte(`{"Statement":[`+statements+`]}`), "media", func(name string) bool { return strings.HasPrefix(name, "aws:") })
}

func makePolicy(t *testing.T, statements string) *Policy {
	t.Helper()
	policy, err := parseStatements(statements)
	if err != nil {
		t.Fatal(err)
	}
	return policy
}

func TestPolicyDecisions(t *testing.T) {
	rules := Rules{Owner: owner, Policy: makePolicy(t, `
		{"Effect":"Allow","Principal":{"AWS":"arn:aws:iam::2:root"},"Action":"S3:get*","Resource":"arn:aws:s3:::media/*"},
		{"Effect":"Allow","Principal":{"AWS":["arn:aws:iam::3:user/KEY"]},"NotAction":"s3:Delete*","Resource":"arn:aws:s3:::media/inbox/*"},
		{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::media/public/*"},
		{"Effect":"Deny","Principal":"*","Action":"*","Resource":["arn:aws:s3:::media/*.key","arn:aws:s3:::media"]},
		{"Effect":"Deny","NotPrincipal":{"AWS":"1"},"Action":"s3:*","Resource":"arn:aws:s3:::media/internal/*"}`)}
	for _, testCase := range []struct {
		tenant      catalog.TenantID
		accessKeyID string
		action      Action
		key         string
		expected    bool
	}{
		{partner, "", GetObject, "a", true}, {partner, "", PutObject, "a", false}, {otherTenant, "", GetObject, "a", false},
		{otherTenant, "KEY", PutObject, "inbox/a", true}, {otherTenant, "OTHER", PutObject, "inbox/a", false},
		{otherTenant, "KEY", DeleteObject, "inbox/a", false},
		{Anonymous, "", GetObject, "public/a", true}, {Anonymous, "", GetObject.ForVersion("v"), "public/a", false},
		{Anonymous, "", GetObject, "Public/a", false},
		{Anonymous, "", GetObject, "public/a.key", false}, {owner, "", GetObject, "a.key", false},
		{owner, "", GetObject, "internal/a", true}, {partner, "", GetObject, "internal/a", false},
		{owner, "ROOT", ListBucket, "", false}, {owner, "ROOT", "DeleteBucketPolicy", "", true},
		{owner, "KEY", "DeleteBucketPolicy", "", false}, {partner, "ROOT", "DeleteBucketPolicy", "", false},
	} {
		request := Request{
			Tenant: testCase.tenant, AccessKeyID: testCase.accessKeyID, Action: testCase.action, BucketName: "media", Key: testCase.key,
		}
		request.IsRootKey = testCase.accessKeyID == "ROOT"
		if rules.Allows(&request) != testCase.expected {
			t.Errorf("wrong decision for %+v", testCase)
		}
	}
	rules.Block.RestrictsPolicy = true
	if rules.Allows(&Request{Tenant: partner, Action: GetObject, BucketName: "media", Key: "a"}) {
		t.Error("a restricted public policy allowed a request")
	}
}

func TestConditions(t *testing.T) {
	const absent = ""
	for _, testCase := range []struct {
		operator, values, actual string
		expected, isPublic       bool
	}{
		{operator: "StringEquals", values: `["a","b"]`, actual: "b", expected: true, isPublic: true},
		{operator: "StringEquals", values: `"a"`, actual: absent, expected: false, isPublic: true},
		{operator: "StringEqualsIfExists", values: `"a"`, actual: absent, expected: true, isPublic: true},
		{operator: "StringNotEquals", values: `["a","b"]`, actual: "b", expected: false, isPublic: true},
		{operator: "StringNotEquals", values: `"a"`, actual: absent, expected: true, isPublic: true},
		{operator: "StringEqualsIgnoreCase", values: `"a"`, actual: "A", expected: true, isPublic: true},
		{operator: "StringLike", values: `"a*z"`, actual: "abz", expected: true, isPublic: true},
		{operator: "StringNotLike", values: `"a*"`, actual: "ab", expected: false, isPublic: true},
		{operator: "NumericLessThan", values: `10`, actual: "9", expected: true, isPublic: true},
		{operator: "NumericLessThan", values: `10`, actual: "10", expected: false, isPublic: true},
		{operator: "NumericGreaterThanEquals", values: `"10"`, actual: "10", expected: true, isPublic: true},
		{operator: "DateGreaterThan", values: `"2020-01-01"`, actual: "2020-01-01T00:00:01Z", expected: true, isPublic: true},
		{operator: "DateNotEquals", values: `1577836800`, actual: "2020-01-01T00:00:00Z", expected: false, isPublic: true},
		{operator: "Bool", values: `false`, actual: "false", expected: true, isPublic: true},
		{operator: "Bool", values: `"true"`, actual: "false", expected: false, isPublic: true},
		{operator: "Null", values: `true`, actual: absent, expected: true, isPublic: true},
		{operator: "Null", values: `true`, actual: "a", expected: false, isPublic: true},
		{operator: "IpAddress", values: `"192.0.2.0/24"`, actual: "::ffff:192.0.2.7", expected: true, isPublic: false},
		{operator: "IpAddress", values: `"192.0.2.1"`, actual: "192.0.2.2", expected: false, isPublic: false},
		{operator: "IpAddress", values: `"0.0.0.0/0"`, actual: "192.0.2.2", expected: true, isPublic: true},
		{operator: "NotIpAddress", values: `"192.0.2.0/24"`, actual: "192.0.2.7", expected: false, isPublic: true},
	} {
		rules := Rules{Owner: owner, Policy: makePolicy(t, fmt.Sprintf(
			`{"Effect":"Allow","Principal":"*","Action":"*","Resource":"*","Condition":{%q:{"aws:SourceIp":%s}}}`, testCase.operator,
			testCase.values))}
		request := Request{Action: GetObject, FindValue: func(Key) (string, bool) { return testCase.actual, testCase.actual != absent }}
		if rules.Allows(&request) != testCase.expected || rules.Policy.IsPublic() != testCase.isPublic {
			t.Errorf("wrong result for %+v", testCase)
		}
	}
}

func TestUnenforceablePoliciesAreRefused(t *testing.T) {
	const valid = `{"Effect":"Allow","Principal":"*","Action":"s3:*","Resource":"arn:aws:s3:::media/*","Condition":{"Bool":{"aws:a":true}}}`
	makePolicy(t, valid)
	for _, edit := range [][2]string{
		{valid, ""}, {"Allow", "Permit"}, {"Principal", "NotPrincipal"}, {`"*"`, `{"Service":"a"}`}, {`"*"`, `{"AWS":"0"}`}, {`"*"`, "null"},
		{"s3:*", "ec2:*"},
		{"media/*", "other/*"},
		{"media/*", "media/${aws:username}"},
		{"Condition", "Conditions"},
		{"Bool", "ForAllValues:Bool"},
		{"aws:a", "other:a"},
		{"true", `"maybe"`},
		{"true", "[]"},
		{"true", "{}"},
		{"true", "null"},
		{`"Bool"`, `"Bool":{"aws:b":true},"Bool"`}, {`"Action"`, `"NotAction":"*","Action"`},
	} {
		if _, err := parseStatements(strings.Replace(valid, edit[0], edit[1], 1)); err == nil {
			t.Errorf("edit=%q was accepted", edit)
		}
	}
}

func TestActionNamesAreValidated(t *testing.T) {
	for elements, isValid := range map[string]bool{
		`"Deny","Action":"s3:deleteobject"`:                   true,
		`"Deny","Action":"s3:*Obj?ct"`:                        true,
		`"Deny","Action":"s3:PutBucketWebsite"`:               true,
		`"Allow","Action":"s3:GetObjectAttributes"`:           true,
		`"Deny","Action":"s3:GetObjectAttributes"`:            false,
		`"Deny","Action":["s3:PutObject","s3:DeleteObjects"]`: false,
		`"Deny","Action":"s3:Remove*"`:                        false,
		`"Allow","Action":"s3:HeadObject"`:                    false,
		`"Allow","NotAction":"s3:DeleteObject "`:              false,
		`"Allow","NotAction":"s3:GetObjectAttributes"`:        false,
	} {
		if _, err := parseStatements(`{"Principal":"*","Resource":"*","Effect":` + elements + `}`); (err == nil) != isValid {
			t.Errorf("statement with %s: err=%v, expected is_valid=%t", elements, err, isValid)
		}
	}
}

func TestACLDecisions(t *testing.T) {
	acl := ACL{{AuthenticatedUsers, Read}, {Grantee(partner), Write}}
	public, _ := MakeCannedACL("public-read", owner)
	for _, testCase := range []struct {
		rules    Rules
		request  Request
		expected bool
	}{
		{Rules{}, Request{Tenant: otherTenant, Action: ListBucket}, true},
		{Rules{}, Request{Action: ListBucket}, false},
		{Rules{}, Request{Tenant: otherTenant, Action: GetObject}, false},
		{Rules{}, Request{Action: GetObject, VersionACL: public}, true},
		{Rules{}, Request{Action: "GetObjectTagging", VersionACL: ACL{{AllUsers, FullControl}}}, false},
		{Rules{}, Request{Tenant: partner, Action: DeleteObject.ForVersion("v")}, false},
		{Rules{}, Request{Tenant: partner, Action: PutObjectACL, IsUpload: true}, true},
		{Rules{}, Request{Tenant: partner, Action: PutObjectACL}, false},
		{Rules{}, Request{Tenant: partner, Action: PutObjectRetention, IsUpload: true}, false},
		{Rules{Block: PublicAccessBlock{IgnoresACLs: true}}, Request{Action: GetObject, VersionACL: public}, false},
		{Rules{Block: PublicAccessBlock{IgnoresACLs: true}}, Request{Tenant: partner, Action: PutObject}, true},
		{Rules{AreACLsDisabled: true}, Request{Tenant: partner, Action: PutObject}, false},
	} {
		testCase.rules.Owner, testCase.rules.ACL = owner, acl
		if testCase.rules.Allows(&testCase.request) != testCase.expected {
			t.Errorf("wrong decision for %+v", testCase)
		}
	}
}

func FuzzACLEncoding(f *testing.F) {
	f.Add(ACL{{AllUsers, Read}, {1 << 40, FullControl}}.Encode(owner))
	f.Add(ACL{}.Encode(owner))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if acl, err := DecodeACL(encoded, owner); err == nil {
			if decoded, err := DecodeACL(acl.Encode(owner), owner); err != nil || !slices.Equal(decoded, acl) {
				t.Fatalf("decoded=%v err=%v, expected %v", decoded, err, acl)
			}
		}
	})
}

func TestWildcardMatchesRegexp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pattern, text := rapid.StringMatching(`[aé*?]{0,5}`).Draw(t, "pattern"), rapid.StringMatching(`[aé*]{0,6}`).Draw(t, "text")
		expected := regexp.MustCompile("^" + strings.NewReplacer("*", ".*", "?", ".").Replace(pattern) + "$").MatchString(text)
		if MatchWildcard(pattern, text) != expected {
			t.Fatalf("expected %v", expected)
		}
	})
}
