package s3

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/s3/accesslog"
)

// logResolver implements accesslog.Resolver.
type logResolver struct{ *Handler }

func (r logResolver) SyncCatalog() error { return r.catalog.Sync() }

func (r logResolver) ConfirmSource(source accesslog.Source) error {
	return r.readQuorum(source.Tenant, source.ID)
}

func (r logResolver) FindDestination(source accesslog.Source) (*accesslog.Destination, error) {
	bucket := r.catalog.Current().FindBucketByName(source.Name)
	// The request may have preceded the deletion of its bucket, which another tenant must not learn of.
	if bucket == nil || bucket.Configurations[loggingDocument] == nil || source.ID != 0 && bucket.Tenant != source.Tenant {
		return nil, nil
	}
	destination, err := r.makeLogDestination(bucket)
	return &destination, err
}

// makeLogDestination takes a bucket that has logging. After an error, the result lacks only its Target.
func (h *Handler) makeLogDestination(bucket *catalog.Bucket) (accesslog.Destination, error) {
	destination := accesslog.Destination{Region: h.catalog.Current().Region, Tenant: bucket.Tenant, SourceID: bucket.ID, SourceName: bucket.Name}
	sharing, err := h.getSharing(bucket)
	if err == nil {
		destination.Target = *sharing.logTarget
	}
	return destination, err
}
