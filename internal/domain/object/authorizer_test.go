package object

import (
	"testing"

	"ringstore/internal/replication/register/registertest"
)

// aclAuthorizer permits the versions that have an ACL, and then calls onPermit.
type aclAuthorizer struct {
	registertest.Authorizer
	onPermit func()
}

func (aclAuthorizer) NeedsVersion() bool { return true }

func (a aclAuthorizer) AuthorizeVersion(attributes *Attributes) error {
	if attributes == nil || len(attributes.ACL) == 0 {
		return newError(CodeAccessDenied, "the version has no ACL")
	}
	a.onPermit()
	return nil
}

func TestEditDoesNotApplyToUnauthorizedVersion(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		grantee := f.target
		grantee.Authorizer = aclAuthorizer{onPermit: func() { f.putObject([]byte("private")) }}
		_, err := f.gateway.Head(GetInput{Target: grantee})
		checkCode(t, err, CodeAccessDenied)
		f.putObject([]byte("shared"))
		_, err = f.gateway.PutACL(f.target, "", []byte("grant"))
		checkCode(t, err, "")
		checkEqual(t, "acl", string(f.checkHead("", "").ACL), "grant")

		_, err = f.gateway.PutACL(grantee, "", []byte("wider grant"))
		checkCode(t, err, CodeSlowDown)
		checkEqual(t, "acl", string(f.checkHead("", "").ACL), "")
	})
}
