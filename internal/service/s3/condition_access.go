package s3

import (
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
)

// authorizeComparison requires the permission to read the version that a conditional write compares, because the result
// discloses its ETag, size or time. failsIfAbsent means that the write gets NoSuchKey without that version.
func (a *authorizer) authorizeComparison(versionID object.VersionID, failsIfAbsent bool) error {
	action := access.GetObject.ForVersion(string(versionID))
	if !a.sharing.DependsOnVersion(a.requester.tenant(), action) {
		return a.requireAction(action)
	}
	reader := &authorizer{requester: a.requester, action: action, bucket: a.bucket, key: a.key, entryETag: a.entryETag}
	if err := reader.start(); err != nil {
		return err
	}
	_, err := a.requester.handler.objects.Head(object.GetInput{Target: reader.makeTarget(), VersionID: versionID})
	if code := object.GetCode(err); code == object.CodeNoSuchKey && !failsIfAbsent || code == object.CodeNoSuchVersion ||
		code == object.CodeMethodNotAllowed {
		return nil
	}
	return err
}

// authorizeDeleteConditions exempts If-Match=*, as Amazon S3 does.
func (a *authorizer) authorizeDeleteConditions(input *object.DeleteInput) error {
	conditions := &input.Conditions
	if (conditions.IfMatch == "" || conditions.IfMatch == "*") && conditions.IfMatchSize == nil && conditions.IfMatchLastModified == nil {
		return nil
	}
	return a.authorizeComparison(input.VersionID, conditions.IfMatch != "")
}

// parseAuthorizedConditions returns the conditions of an operation that creates an object.
func (u uploader) parseAuthorizedConditions() (object.WriteConditions, error) {
	conditions, err := u.requester.parseWriteConditions()
	if err == nil && conditions.IfMatch != "" {
		err = u.target.authorizer.authorizeComparison("", true)
	}
	return conditions, err
}

// hideAbsence turns the NoSuchKey of a conditional delete into a denial, unless the requester may list the key.
func (a *authorizer) hideAbsence(err error) error {
	if object.GetCode(err) == object.CodeNoSuchKey && !a.mayListKey(&a.sharing.Rules) {
		return a.newDenial(a.action)
	}
	return err
}
