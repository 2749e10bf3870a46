package object

import (
	"testing"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/machine"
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
		return machine.NewError(CodeAccessDenied, "the version has no ACL")
	}
	a.onPermit()
	return nil
}

func TestEditDoesNotApplyToUnauthorizedVersion(t *testing.T) {
	t.Parallel()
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

// The command skips the gateway's check, as one does that races with the upload of the part.
func TestMachineKeepsPart(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		uploadID := f.createUpload(checksum.None)
		stored := f.uploadPart(uploadID, 1, []byte("original"))
		id, err := machine.ParseUploadID(uploadID)
		checkCode(t, err, "")
		m := &mutation{key: catalog.MakePartKey(f.key, id, 1), command: machine.Command{PutPart: &machine.Part{Number: 1}, KeepsPart: true}}
		_, err = f.openRequest().commitBuffered(m)
		checkCode(t, err, CodeAccessDenied)
		_, err = f.completeUpload(uploadID, stored)
		checkCode(t, err, "")
	})
}
