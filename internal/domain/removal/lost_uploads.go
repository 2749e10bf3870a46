package removal

import (
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// mayHaveLostUpload reports whether a rebuild, rather than a write, may explain why the record lacks the upload of the part c.
func (i *inspection) mayHaveLostUpload(c *candidate) bool {
	_, isRetired := i.retired[blob.ID(*c.headers[0].Origin.Upload)]
	return !isRetired && !c.isTrashed() && i.precedesRebuild(c)
}

// judgeLostPart judges a part of mayHaveLostUpload as an orphan. Client writes raise fences too, so a fence is evidence only
// once this removal has had a permit for the orphans of the key.
func (i *inspection) judgeLostPart(c *candidate, record *register.Record, references *object.References) object.Verdict {
	origin := c.headers[0].Origin
	origin.Upload = nil
	if record != nil && record.ExcludesBlob(c.ID, origin) && !i.permittedOwners[c.Owner] {
		origin.UploadStartVersion = record.History.BlobFences[origin.Class]
		c.isAlwaysCharged = i.placement.BlobPrimaries()[0] == i.holder
	}
	return i.classifyBlob(c.ID, origin, references)
}
