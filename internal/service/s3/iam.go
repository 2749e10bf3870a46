package s3

import (
	"strings"
	"time"
	"unicode"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/transport/rpc"
)

// errorCodesOfKeyChanges translates the controllers' refusals of a controlapi.TenantKeyChange.
var errorCodesOfKeyChanges = map[rpc.Code]object.Code{
	rpc.CodeForbidden: object.CodeAccessDenied, rpc.CodeNotFound: "NoSuchEntity", rpc.CodeInvalid: codeValidationError,
	rpc.CodeConflict: "LimitExceeded",
}

func (r *requester) authorizeKeyManagement(sigv4.Fields) error {
	if !r.isRootKey() {
		return newError(object.CodeAccessDenied, "Only a root key may perform iam:%s.", r.request.operation.name)
	}
	return nil
}

// refreshKeys makes r.catalog reflect every key that was created before the request.
func (r *requester) refreshKeys() error {
	if err := r.syncCatalog(); err != nil {
		return err
	}
	return r.checkCredential(r.catalog)
}

func (r *requester) changeTenantKey(change controlapi.TenantKeyChange) error {
	if err := r.request.checkCanceled(); err != nil {
		return err
	}
	change.RootKeyID = r.credential.ID
	_, err := r.handler.controller.ChangeTenantKey(change)
	if code, found := errorCodesOfKeyChanges[rpc.GetCode(err)]; found {
		return newError(code, "%s", rpc.ToError(err).Message)
	}
	return err
}

// addKeyMetadata reports the label of key as its UserName.
func addKeyMetadata(result *s3xml.Writer, key *catalog.AccessKey, now time.Time) {
	status := "Active"
	if key.HasExpired(now) {
		status = "Expired"
	}
	// An operator or an earlier release can have stored a label that XML cannot hold.
	result.AddText("UserName", strings.Map(func(character rune) rune {
		if strings.ContainsRune(nonXMLCharacters, character) {
			return unicode.ReplacementChar
		}
		return character
	}, key.Label))
	result.AddText("AccessKeyId", key.ID)
	result.AddText("Status", status)
	if key.CreatedAt != 0 {
		result.AddTime("CreateDate", time.UnixMilli(key.CreatedAt))
	}
}

func (c *call) listAccessKeys(parameters sigv4.Fields, result *s3xml.Writer) error {
	if err := c.requester.refreshKeys(); err != nil {
		return err
	}
	label, hasLabel := parameters.Find("UserName")
	result.OpenElement("AccessKeyMetadata")
	for key := range c.requester.catalog.AllAccessKeys() {
		if key.Tenant == c.requester.tenant() && (!hasLabel || key.Label == label) {
			result.OpenElement("member")
			addKeyMetadata(result, key, c.request.startedAt)
			result.CloseElement()
		}
	}
	result.CloseElement()
	result.AddBoolean("IsTruncated", false)
	return nil
}

func (c *call) createAccessKey(parameters sigv4.Fields, result *s3xml.Writer) error {
	if label := parameters.Get("UserName"); strings.ContainsAny(label, nonXMLCharacters) {
		return newError(codeValidationError, "UserName=%+.140q has a character that XML cannot hold.", label)
	}
	if err := c.requester.refreshKeys(); err != nil {
		return err
	}
	key := controlapi.GenerateAccessKey(c.requester.tenant())
	key.ID = c.requester.catalog.MakeTenantKeyID(key.ID)
	key.Label, key.ExpiresAt = parameters.Get("UserName"), c.requester.credential.ExpiresAt
	if err := c.requester.changeTenantKey(controlapi.TenantKeyChange{Create: new(key)}); err != nil {
		return err
	}
	result.OpenElement("AccessKey")
	addKeyMetadata(result, &key, c.request.startedAt)
	result.AddText("SecretAccessKey", key.Secret)
	result.CloseElement()
	return nil
}

func (c *call) deleteAccessKey(parameters sigv4.Fields, _ *s3xml.Writer) error {
	if err := c.requester.refreshKeys(); err != nil {
		return err
	}
	id := parameters.Get("AccessKeyId")
	if id == "" {
		return newError(codeValidationError, "AccessKeyId is missing.")
	}
	label, hasLabel := parameters.Find("UserName")
	if key := c.requester.catalog.FindAccessKey(id); key != nil && hasLabel && key.Label != label {
		return newError("NoSuchEntity", "access_key=%.140q does not exist", id)
	}
	return c.requester.changeTenantKey(controlapi.TenantKeyChange{Revoke: id})
}
