package s3

import (
	"cmp"
	"slices"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
)

const (
	// taggingDocument holds the tags of a bucket in S3's XML.
	taggingDocument = "tagging"
	maxBucketTags   = 50
)

func parseTagElements(elements []*s3xml.Element) (tags []object.Tag) {
	for _, entry := range elements {
		tags = append(tags, object.Tag{Key: entry.GetText("Key"), Value: entry.GetText("Value")})
	}
	return tags
}

func parseTagging(document []byte) ([]object.Tag, error) {
	root, err := s3xml.Parse(document, s3xml.TaggingShape, "Tagging")
	if err != nil {
		return nil, err
	}
	return parseTagElements(root.FindChild("TagSet").FindChildren("Tag")), nil
}

func addTags(w *s3xml.Writer, tags []object.Tag) {
	for _, tag := range tags {
		w.OpenElement("Tag")
		w.AddText("Key", tag.Key)
		w.AddText("Value", tag.Value)
		w.CloseElement()
	}
}

func formatTagging(tags []object.Tag) *s3xml.Writer {
	writer := s3xml.NewResultWriter("Tagging")
	writer.OpenElement("TagSet")
	addTags(writer, slices.SortedFunc(slices.Values(tags), func(a, b object.Tag) int { return cmp.Compare(a.Key, b.Key) }))
	return writer
}

// headVersion reads the version that the request names, without conditions.
func (h objectHandler) headVersion() (object.GetOutput, error) {
	versionID, err := h.request.parseVersionID()
	if err != nil {
		return object.GetOutput{}, err
	}
	return h.objects.Head(object.GetInput{Target: h.target.makeObjectTarget(), VersionID: versionID})
}

func (h objectHandler) getObjectTagging() error {
	output, err := h.headVersion()
	if err != nil {
		return err
	}
	h.response.setHeader(versionIDHeader, string(output.VersionID))
	return h.response.sendXML(200, formatTagging(output.Tags))
}

func (h objectHandler) putObjectTagging() error {
	tags, err := parseTagging(h.request.document)
	if err != nil {
		return err
	}
	h.request.tags = tags
	if err := h.target.authorizer.finishProvisional(); err != nil {
		return err
	}
	return h.replaceObjectTags(200, tags)
}

func (h objectHandler) deleteObjectTagging() error { return h.replaceObjectTags(204, nil) }

func (h objectHandler) replaceObjectTags(status int, tags []object.Tag) error {
	versionID, err := h.request.parseVersionID()
	if err != nil {
		return err
	}
	if versionID, err = h.objects.PutTags(h.target.makeObjectTarget(), versionID, tags); err != nil {
		return err
	}
	h.response.setHeader(versionIDHeader, string(versionID))
	return h.response.sendEmpty(status)
}

func (h configurationHandler) putBucketTagging() error {
	tags, err := parseTagging(h.request.document)
	if err := cmp.Or(err, object.ValidateTags(tags, maxBucketTags)); err != nil {
		return err
	}
	if len(tags) == 0 {
		return h.storeDocument(204, taggingDocument, nil)
	}
	return h.storeDocument(204, taggingDocument, formatTagging(tags).Finish())
}
