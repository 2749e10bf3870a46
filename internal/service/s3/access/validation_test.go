package access

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
)

// parseStatement expands BUCKET to the bucket's ARN, and supplies the principal "*" unless members has one.
func parseStatement(t *testing.T, members ...string) *Policy {
	t.Helper()
	for index, text := range members {
		if !strings.Contains(text, `Principal"`) {
			members[index] += `,"Principal":"*"`
		}
	}
	text := strings.ReplaceAll(`{"Statement":[{`+strings.Join(members, "},{")+`}]}`, "BUCKET", resourcePrefix+"media")
	policy, err := ParsePolicy([]byte(text), "media", func(string) bool { return true })
	if err != nil {
		t.Fatal(err)
	}
	return policy
}

func TestInapplicableStatementsAreRefused(t *testing.T) {
	const onPrefix, onTag = `,"Condition":{"StringLike":{"s3:prefix":"a*"}}`, `,"Condition":{"Null":{"s3:ExistingObjectTag/a":true}}`
	for members, isValid := range map[string]bool{
		`"Action":"s3:GetObject","Resource":"BUCKET"`:                                           false,
		`"Action":"s3:GetObject","Resource":"BUCKET/"`:                                          false,
		`"Action":"s3:GetObject","Resource":"BUCKET*"`:                                          true,
		`"Action":"s3:GetObject","NotResource":"BUCKET"`:                                        true,
		`"Action":"s3:*Object","Resource":"BUCKET"`:                                             false,
		`"Action":"s3:Get*","Resource":"BUCKET"`:                                                true,
		`"Action":"s3:AbortMultipartUpload","Resource":"BUCKET"`:                                false,
		`"Action":"s3:PutBucketObjectLockConfiguration","Resource":"BUCKET"`:                    true,
		`"Action":["s3:GetObject","s3:ListBucket"],"Resource":"BUCKET/*"`:                       false,
		`"Action":["s3:GetObject","s3:ListBucket"],"Resource":["BUCKET","BUCKET/*"]`:            true,
		`"Action":"s3:CreateBucket","Resource":"*"`:                                             false,
		`"Action":"s3:ListBucket","Resource":"*"` + onPrefix:                                    true,
		`"Action":["s3:ListBucket","s3:GetObject"],"Resource":"*"` + onPrefix:                   false,
		`"Action":"s3:Get*","Resource":"*"` + onPrefix:                                          false,
		`"Action":"s3:*","Resource":"BUCKET/*"` + onPrefix:                                      true,
		`"NotAction":"s3:GetObject","Resource":"*"` + onPrefix:                                  true,
		`"Action":"s3:GetObject","Resource":"*"` + onTag:                                        true,
		`"Action":"s3:DeleteObject","Resource":"*"` + onTag:                                     false,
		`"Action":"s3:PutObject","Resource":"*"` + onTag:                                        false,
		`"Action":"*","Resource":"*","Principal":{"AWS":["1","2"]}`:                             true,
		`"Action":"*","Resource":"*","Principal":{"AWS":["1","3"]}`:                             false,
		`"Action":"*","Resource":"*","NotPrincipal":{"AWS":"3"}`:                                false,
		`"Action":"*","Resource":"*","Condition":{"StringEquals":{"aws:PrincipalAccount":"3"}}`: false,
	} {
		err := parseStatement(t, `"Effect":"Deny",`+members).Validate(func(tenant catalog.TenantID, _ string) bool { return tenant <= partner })
		if (err == nil) != isValid {
			t.Errorf("statement with %s: err=%v, expected is_valid=%t", members, err, isValid)
		}
	}
}

func TestUnvalidatedPolicyFailsClosed(t *testing.T) {
	const allow, deny = `"Effect":"Allow",`, `"Effect":"Deny",`
	const everything = `"Action":"*","Resource":"*"`
	const onTag = `,"Condition":{"Null":{"s3:ExistingObjectTag/a":`
	const denyTagged = deny + `"Action":["s3:GetObject","s3:DeleteObject"],"Resource":"*"` + onTag + `false}}`
	const allowUntagged = allow + `"Action":["s3:GetObject","s3:PutObject"],"Resource":"*"` + onTag + `true}}`
	for index, testCase := range []struct {
		statements            []string
		action                Action
		isNewTenant, expected bool
	}{
		{
			statements: []string{allow + everything, deny + `"Action":"s3:GetObject","Resource":"BUCKET"`}, action: GetObject,
			isNewTenant: false, expected: false,
		},
		{
			statements: []string{allow + everything, deny + `"Action":"s3:GetObject","Resource":"BUCKET"`}, action: PutObject,
			isNewTenant: false, expected: true,
		},
		{statements: []string{allow + everything, denyTagged}, action: DeleteObject, isNewTenant: false, expected: false},
		{statements: []string{allow + everything, denyTagged}, action: GetObject, isNewTenant: false, expected: true},
		{statements: []string{allowUntagged}, action: PutObject, isNewTenant: false, expected: false},
		{statements: []string{allowUntagged}, action: GetObject, isNewTenant: true, expected: true},
		{statements: []string{allow + everything + `,"Principal":{"AWS":"2"}`}, action: GetObject, isNewTenant: false, expected: true},
		{statements: []string{allow + everything + `,"Principal":{"AWS":"2"}`}, action: GetObject, isNewTenant: true, expected: false},
		{
			statements: []string{allow + everything + `,"Condition":{"StringEquals":{"aws:PrincipalAccount":"2"}}`},
			action:     GetObject, isNewTenant: true, expected: false,
		},
		{
			statements: []string{allow + everything, deny + everything + `,"NotPrincipal":{"AWS":"2"}`}, action: GetObject,
			isNewTenant: true, expected: false,
		},
		{
			statements: []string{allow + everything, deny + everything + `,"Principal":{"AWS":"2"}`}, action: GetObject,
			isNewTenant: true, expected: false,
		},
	} {
		rules := Rules{Owner: owner, Policy: parseStatement(t, testCase.statements...).MakeFailClosed()}
		request := Request{
			Tenant: partner, IsNewTenant: testCase.isNewTenant, Action: testCase.action, BucketName: "media", Key: "key",
			FindValue: func(key Key) (string, bool) { return partner.String(), key.Name == AccountKey },
		}
		if rules.Allows(&request) != testCase.expected {
			t.Errorf("case_index=%d: wrong decision for %+v", index, testCase)
		}
	}
}
