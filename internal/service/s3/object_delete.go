package s3

import (
	"cmp"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/s3xml"
)

// objectHandler deletes objects, and serves their tags, ACLs, retention and legal holds.
type objectHandler struct {
	request   *request
	requester *requester
	target    *target
	response  *response
	objects   *object.Service
}

func bindObject(method func(objectHandler) error) func(*call) error {
	return func(c *call) error {
		return method(objectHandler{
			request: &c.request, requester: &c.requester, target: &c.target, response: &c.response, objects: c.handler.objects,
		})
	}
}

func (h objectHandler) deleteObject() error {
	input := object.DeleteInput{Target: h.target.makeObjectTarget()}
	var conditions object.WriteConditions
	var errs [5]error
	input.VersionID, errs[0] = h.request.parseVersionID()
	input.BypassGovernance, errs[1] = h.target.authorizer.parseBypass()
	input.Conditions.IfMatchSize, errs[2] = parseOptionalSize(h.request.Headers, "x-amz-if-match-size")
	conditions, errs[3] = h.requester.parseWriteConditions()
	input.Conditions.IfMatch = conditions.IfMatch
	if text, found := h.request.Headers.Find("x-amz-if-match-last-modified-time"); found {
		modifiedAt := http1.ParseTime(text)
		input.Conditions.IfMatchLastModified = new(modifiedAt.Unix())
		if modifiedAt.IsZero() {
			errs[4] = newArgumentError("x-amz-if-match-last-modified-time", text, "an HTTP date")
		}
	}
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if err := h.target.authorizer.authorizeDeleteConditions(&input); err != nil {
		return err
	}
	if err := h.requester.finishAuthorization(); err != nil {
		return err
	}
	output, err := h.objects.Delete(input)
	if err != nil {
		return h.target.authorizer.hideAbsence(err)
	}
	h.response.setHeader(versionIDHeader, string(output.VersionID))
	if output.IsDeleteMarker {
		h.response.setHeader("x-amz-delete-marker", "true")
	}
	return h.response.sendEmpty(204)
}

func parseDeletions(document []byte) (deletions []object.Deletion, isQuiet bool, err error) {
	root, err := s3xml.Parse(document, s3xml.DeleteShape, "Delete")
	if err != nil {
		return nil, false, err
	}
	entries := root.FindChildren("Object")
	deletions = make([]object.Deletion, len(entries))
	for index, entry := range entries {
		input := &deletions[index].Input
		input.Name, input.VersionID = entry.GetText("Key"), object.VersionID(entry.GetToken("VersionId"))
		input.Conditions = object.DeleteConditions{IfMatch: entry.GetToken("ETag"), IfMatchSize: entry.FindInteger("Size")}
		if modifiedAt := entry.FindTime("LastModifiedTime"); modifiedAt != nil {
			input.Conditions.IfMatchLastModified = new(modifiedAt.Unix())
		}
		deletions[index].Err = validateKey(input.Name)
	}
	return deletions, root.GetBoolean("Quiet"), nil
}

func (h objectHandler) deleteObjects() error {
	deletions, isQuiet, documentErr := parseDeletions(h.request.document)
	_, headerErr := parseBoolean(h.request.Headers, bypassHeader)
	if err := cmp.Or(documentErr, headerErr); err != nil {
		return err
	}
	for index := range deletions {
		entry := &deletions[index]
		if entry.Err == nil {
			entry.Err = h.authorizeDeletion(&entry.Input)
		}
		// The first grant applies the rate limits. Clients repeat only a request that fails as a whole.
		chargeErr := h.target.chargeInvalidRequest(entry.Err)
		if entry.Err == nil {
			chargeErr = h.requester.finishAuthorization()
		}
		if chargeErr != nil {
			return chargeErr
		}
	}
	if err := h.requester.confirmDenyingBucket(); err != nil {
		return err
	}
	if err := h.runDeletions(deletions); err != nil {
		return err
	}
	h.request.deletions = deletions
	writer := s3xml.NewResultWriter("DeleteResult")
	for index := range deletions {
		if entry := &deletions[index]; entry.Err != nil || !isQuiet {
			h.addDeletionResult(writer, entry)
		}
	}
	return h.response.sendXML(200, writer)
}

// runDeletions admits the updates that DeleteMany runs at once. After an error no deletion has begun.
func (h objectHandler) runDeletions(deletions []object.Deletion) error {
	if len(deletions) > 1 {
		isCanceled := func() bool { return h.request.checkConnection() != nil }
		release, isAdmitted := h.request.permit.AcquireUpdates(min(len(deletions), object.DeleteConcurrency), isCanceled)
		if !isAdmitted {
			return cmp.Or(h.request.checkConnection(), errSlowDown)
		}
		defer release()
	}
	h.objects.DeleteMany(deletions)
	return nil
}

// authorizeDeletion completes input.
func (h objectHandler) authorizeDeletion(input *object.DeleteInput) (err error) {
	entry := &authorizer{
		requester: h.requester, action: access.DeleteObject.ForVersion(string(input.VersionID)), bucket: h.target.bucket, key: input.Name,
		entryETag: input.Conditions.IfMatch,
	}
	if err = entry.start(); err != nil {
		return err
	}
	if err = entry.authorizeDeleteConditions(input); err != nil {
		return err
	}
	input.Target = entry.makeTarget()
	input.BypassGovernance, err = entry.parseBypass()
	return err
}

func (h objectHandler) addDeletionResult(writer *s3xml.Writer, entry *object.Deletion) {
	if entryAuthorizer, found := entry.Input.Authorizer.(*authorizer); found {
		entry.Err = entryAuthorizer.hideAbsence(entryAuthorizer.repeatComparison(entry.Err))
	}
	if entry.Err != nil {
		writer.OpenElement("Error")
	} else {
		writer.OpenElement("Deleted")
	}
	writer.AddRequestKey(entry.Input.Name)
	writer.AddOptionalText("VersionId", string(entry.Input.VersionID))
	if entry.Err != nil {
		_, failure := h.response.describeError(entry.Err)
		writer.AddText("Code", string(failure.Code))
		writer.AddText("Message", failure.Message)
	} else if entry.Output.IsDeleteMarker {
		writer.AddBoolean("DeleteMarker", true)
		writer.AddText("DeleteMarkerVersionId", string(entry.Output.VersionID))
	}
	writer.CloseElement()
}
