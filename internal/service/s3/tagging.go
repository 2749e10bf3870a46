package s3

import (
	"cmp"
	"slices"

	"ringstore/internal/domain/object"
)

const (
	// taggingDocument holds the tags of a bucket in S3's XML.
	taggingDocument = "tagging"
	maxBucketTags   = 50
)

func parseTagElements(elements []*element) (tags []object.Tag) {
	for _, entry := range elements {
		tags = append(tags, object.Tag{Key: entry.getText("Key"), Value: entry.getText("Value")})
	}
	return tags
}

func parseTagging(document []byte) ([]object.Tag, error) {
	root, err := parseXML(document, taggingShape, "Tagging")
	if err != nil {
		return nil, err
	}
	return parseTagElements(root.findChild("TagSet").findChildren("Tag")), nil
}

func (w *xmlWriter) addTags(tags []object.Tag) {
	for _, tag := range tags {
		w.openElement("Tag")
		w.addText("Key", tag.Key)
		w.addText("Value", tag.Value)
		w.closeElement()
	}
}

func formatTagging(tags []object.Tag) *xmlWriter {
	writer := newResultWriter("Tagging")
	writer.openElement("TagSet")
	writer.addTags(slices.SortedFunc(slices.Values(tags), func(a, b object.Tag) int { return cmp.Compare(a.Key, b.Key) }))
	return writer
}

// headVersion reads the version that the request names, without conditions.
func (c *call) headVersion() (object.GetOutput, error) {
	versionID, err := c.parseVersionID()
	if err != nil {
		return object.GetOutput{}, err
	}
	return c.handler.objects.Head(object.GetInput{Target: c.target(), VersionID: versionID})
}

func (c *call) getObjectTagging() error {
	output, err := c.headVersion()
	if err != nil {
		return err
	}
	c.setHeader(versionIDHeader, string(output.VersionID))
	return c.sendXML(200, formatTagging(output.Tags))
}

func (c *call) putObjectTagging() error {
	tags, err := parseTagging(c.document)
	if err != nil {
		return err
	}
	c.requestTags = tags
	if err := c.authorizer.finishProvisional(); err != nil {
		return err
	}
	return c.replaceObjectTags(200, tags)
}

func (c *call) deleteObjectTagging() error { return c.replaceObjectTags(204, nil) }

func (c *call) replaceObjectTags(status int, tags []object.Tag) error {
	versionID, err := c.parseVersionID()
	if err != nil {
		return err
	}
	if versionID, err = c.handler.objects.PutTags(c.target(), versionID, tags); err != nil {
		return err
	}
	c.setHeader(versionIDHeader, string(versionID))
	return c.sendEmpty(status)
}

func (c *call) putBucketTagging() error {
	tags, err := parseTagging(c.document)
	if err := cmp.Or(err, object.ValidateTags(tags, maxBucketTags)); err != nil {
		return err
	}
	if len(tags) == 0 {
		return c.storeDocument(204, taggingDocument, nil)
	}
	return c.storeDocument(204, taggingDocument, formatTagging(tags).finish())
}
