package s3

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/object"
	"ringstore/internal/s3/access"
)

const (
	maxDeleteCount       = 1000
	maxConcurrentDeletes = 32
)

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
		if input.Conditions.IfMatchLastModified = new(modifiedAt.Unix()); modifiedAt.IsZero() {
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

// deletion is one entry of DeleteObjects.
type deletion struct {
	input  object.DeleteInput
	output object.DeleteOutput
	err    error
}

func parseDeletions(document []byte) (deletions []deletion, isQuiet bool, err error) {
	root, err := parseXML(document, deleteShape, "Delete")
	if err != nil {
		return nil, false, err
	}
	entries := root.findChildren("Object")
	deletions = make([]deletion, len(entries))
	for index, entry := range entries {
		input := &deletions[index].input
		input.Name, input.VersionID = entry.getText("Key"), object.VersionID(entry.getToken("VersionId"))
		input.Conditions = object.DeleteConditions{IfMatch: entry.getToken("ETag"), IfMatchSize: entry.findInteger("Size")}
		if modifiedAt := entry.findTime("LastModifiedTime"); modifiedAt != nil {
			input.Conditions.IfMatchLastModified = new(modifiedAt.Unix())
		}
		deletions[index].err = validateKey(input.Name)
	}
	return deletions, root.getBoolean("Quiet"), nil
}

func (c *call) deleteObjects() error {
	deletions, isQuiet, documentErr := parseDeletions(c.document)
	_, headerErr := parseBoolean(c.request.Headers, bypassHeader)
	if err := cmp.Or(documentErr, headerErr); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentDeletes)
	for index := range deletions {
		if entry := &deletions[index]; entry.err == nil {
			group.Go(func() error {
				entry.output, entry.err = c.deleteEntry(entry.input)
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	writer := newResultWriter("DeleteResult")
	for index := range deletions {
		if entry := &deletions[index]; entry.err != nil || !isQuiet {
			c.addDeletionResult(writer, entry)
		}
	}
	return c.sendXML(200, writer)
}

func (c *call) deleteEntry(input object.DeleteInput) (output object.DeleteOutput, err error) {
	entry := &authorizer{call: c, action: access.DeleteObject.ForVersion(string(input.VersionID)), bucket: c.bucket, key: input.Name}
	if err = entry.start(); err != nil {
		return output, err
	}
	if input.BypassGovernance, err = c.parseBypass(entry); err != nil {
		return output, err
	}
	input.Target = entry.makeTarget()
	return c.handler.objects.Delete(input)
}

func (c *call) addDeletionResult(writer *xmlWriter, entry *deletion) {
	if entry.err != nil {
		writer.openElement("Error")
	} else {
		writer.openElement("Deleted")
	}
	writer.addText("Key", entry.input.Name)
	writer.addOptionalText("VersionId", string(entry.input.VersionID))
	if entry.err != nil {
		_, failure := c.describeError(entry.err)
		writer.addText("Code", string(failure.Code))
		writer.addText("Message", failure.Message)
	} else if entry.output.IsDeleteMarker {
		writer.addBoolean("DeleteMarker", true)
		writer.addText("DeleteMarkerVersionId", string(entry.output.VersionID))
	}
	writer.closeElement()
}
