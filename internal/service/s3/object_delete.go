package s3

import (
	"cmp"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
)

const maxDeleteCount = 1000

func (c *call) deleteObject() error {
	input := object.DeleteInput{Target: c.target()}
	var conditions object.WriteConditions
	var errs [5]error
	input.VersionID, errs[0] = c.parseVersionID()
	input.BypassGovernance, errs[1] = c.parseBypass(&c.authorizer)
	input.Conditions.IfMatchSize, errs[2] = parseOptionalSize(c.request.Headers, "x-amz-if-match-size")
	conditions, errs[3] = c.parseWriteConditions()
	input.Conditions.IfMatch = conditions.IfMatch
	if text, found := c.request.Headers.Find("x-amz-if-match-last-modified-time"); found {
		modifiedAt := parseHTTPTime(text)
		input.Conditions.IfMatchLastModified = new(modifiedAt.Unix())
		if modifiedAt.IsZero() {
			errs[4] = newArgumentError("x-amz-if-match-last-modified-time", text, "an HTTP date")
		}
	}
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	output, err := c.handler.objects.Delete(input)
	if err != nil {
		return err
	}
	c.setHeader(versionIDHeader, string(output.VersionID))
	if output.IsDeleteMarker {
		c.setHeader("x-amz-delete-marker", "true")
	}
	return c.sendEmpty(204)
}

func parseDeletions(document []byte) (deletions []object.Deletion, isQuiet bool, err error) {
	root, err := parseXML(document, deleteShape, "Delete")
	if err != nil {
		return nil, false, err
	}
	entries := root.findChildren("Object")
	deletions = make([]object.Deletion, len(entries))
	for index, entry := range entries {
		input := &deletions[index].Input
		input.Name, input.VersionID = entry.getText("Key"), object.VersionID(entry.getToken("VersionId"))
		input.Conditions = object.DeleteConditions{IfMatch: entry.getToken("ETag"), IfMatchSize: entry.findInteger("Size")}
		if modifiedAt := entry.findTime("LastModifiedTime"); modifiedAt != nil {
			input.Conditions.IfMatchLastModified = new(modifiedAt.Unix())
		}
		deletions[index].Err = validateKey(input.Name)
	}
	return deletions, root.getBoolean("Quiet"), nil
}

func (c *call) deleteObjects() error {
	deletions, isQuiet, documentErr := parseDeletions(c.document)
	_, headerErr := parseBoolean(c.request.Headers, bypassHeader)
	if err := cmp.Or(documentErr, headerErr); err != nil {
		return err
	}
	for index := range deletions {
		if entry := &deletions[index]; entry.Err == nil {
			entry.Err = c.authorizeDeletion(&entry.Input)
		}
	}
	c.handler.objects.DeleteMany(deletions)
	writer := newResultWriter("DeleteResult")
	for index := range deletions {
		if entry := &deletions[index]; entry.Err != nil || !isQuiet {
			c.addDeletionResult(writer, entry)
		}
	}
	return c.sendXML(200, writer)
}

// authorizeDeletion completes input.
func (c *call) authorizeDeletion(input *object.DeleteInput) (err error) {
	entry := &authorizer{call: c, action: access.DeleteObject.ForVersion(string(input.VersionID)), bucket: c.bucket, key: input.Name}
	if err = entry.start(); err != nil {
		return err
	}
	input.Target = entry.makeTarget()
	input.BypassGovernance, err = c.parseBypass(entry)
	return err
}

func (c *call) addDeletionResult(writer *xmlWriter, entry *object.Deletion) {
	if entry.Err != nil {
		writer.openElement("Error")
	} else {
		writer.openElement("Deleted")
	}
	writer.addText("Key", entry.Input.Name)
	writer.addOptionalText("VersionId", string(entry.Input.VersionID))
	if entry.Err != nil {
		_, failure := c.describeError(entry.Err)
		writer.addText("Code", string(failure.Code))
		writer.addText("Message", failure.Message)
	} else if entry.Output.IsDeleteMarker {
		writer.addBoolean("DeleteMarker", true)
		writer.addText("DeleteMarkerVersionId", string(entry.Output.VersionID))
	}
	writer.closeElement()
}
