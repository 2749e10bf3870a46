package s3

import (
	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
)

// writeConstraints holds what a write was checked against besides the requester's permissions, so that the authorizer
// repeats those checks under a newer catalog.
type writeConstraints struct {
	// acl is the ACL that the write stores, if setsACL.
	acl     access.ACL
	setsACL bool
	// upload is nil unless the write completes an upload that has tags, a lock, an ACL or a storage class.
	upload *uploadAccess
	// quotas has a nil target unless a write of size bytes has passed under passedQuotas.
	quotas       quotaChecker
	size         int64
	passedQuotas [2]catalog.Quota
}

// checkCatalog takes the documents that the bucket has in m.
func (w *writeConstraints) checkCatalog(m *catalog.Map, current *sharing) error {
	if w.setsACL {
		if err := current.checkNewACL(w.acl); err != nil {
			return err
		}
	}
	if w.quotas.target == nil || w.quotas.listQuotas(m) == w.passedQuotas {
		return nil
	}
	return w.quotas.checkQuotasUnder(m, w.size)
}

// AuthorizeUpload implements object.UploadAuthorizer: an upload's tags, lock and ACL take effect when it completes.
func (a *authorizer) AuthorizeUpload(attributes *object.Attributes) (err error) {
	if err := a.requester.request.checkRepeatedEncryption(attributes.Envelope.Describe()); err != nil {
		return err
	}
	if len(listAttributeActions(attributes)) == 0 && len(attributes.ACL) == 0 {
		return a.AuthorizePart(attributes)
	}
	if a.constraints.acl, err = access.DecodeACL(attributes.ACL, a.bucket.Tenant); err != nil {
		return err
	}
	// An ACL without a grant to others means the same under every setting.
	a.constraints.setsACL = a.constraints.acl.IsShared(a.bucket.Tenant)
	a.constraints.upload = a.newUploadAccess(attributes, a.constraints.acl)
	return a.AuthorizePart(attributes)
}

// checkRepeatedEncryption accepts the encryption headers with which minio-go completes an upload, if they describe that upload.
func (r *request) checkRepeatedEncryption(upload encryption.Description) error {
	switch algorithm, keyName := r.header(encryptionHeader), r.header(kmsKeyHeader); {
	case algorithm == "", algorithm == aesAlgorithm && upload.Mode == encryption.ModeCluster,
		algorithm == kmsAlgorithm && upload.Mode == encryption.ModeService && (keyName == "" || keyName == upload.KeyName):
		return nil
	}
	return newError(object.CodeInvalidArgument, "The header %s does not describe the encryption of the upload.", encryptionHeader)
}
