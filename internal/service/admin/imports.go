package admin

import (
	"context"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/importer"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// The values of Import.State.
const (
	ImportRunning = "running"
	ImportPaused  = "paused"
	// ImportDone means that the latest run has covered every key. The import stays open for another.
	ImportDone     = "done"
	ImportAborted  = "aborted"
	ImportFinished = "finished"
)

// Import describes the import of a bucket and its latest run.
type Import struct {
	Bucket         string `json:"bucket"`
	Endpoint       string `json:"source_endpoint"`
	SourceBucket   string `json:"source_bucket"`
	State          string `json:"state"`
	IsVerification bool   `json:"verification"`
	// Progress is zero if it could not be read. Its LastError then has the cause.
	importer.Progress
}

// ChangeImport applies change to the bucket with bucketName.
func (c *Client) ChangeImport(ctx context.Context, bucketName string, change controlapi.ImportChange) error {
	m, err := c.FetchMap(ctx)
	if err != nil {
		return err
	}
	bucket, err := FindBucket(m, bucketName)
	if err != nil {
		return err
	}
	change.Bucket = bucket.ID
	_, err = c.Administer(controlapi.AdminChange{ChangeImport: &change})
	return err
}

// WatchImport returns a function that describes the import of the bucket with bucketName. It needs no controller.
func (c *Client) WatchImport(ctx context.Context, bucketName string) (describe func() Import, _ error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	environment := connection.Environment
	bucket, err := FindBucket(environment.Maps.Current(), bucketName)
	if err != nil {
		return nil, err
	}
	if bucket.Import == nil {
		return nil, rpc.Errorf(rpc.CodeNotFound, "bucket=%q has no import", bucketName)
	}
	router := register.NewClient(environment, blob.NewClient(environment))
	return func() Import {
		return inspectImport(environment, router, environment.Maps.Current().FindBucket(bucket.ID))
	}, nil
}

// ListImports returns the imports in order of bucket name.
func (c *Client) ListImports(ctx context.Context) ([]Import, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	environment := connection.Environment
	var buckets []*catalog.Bucket
	for bucket := range environment.Maps.Current().AllBucketsByName() {
		if bucket.Import != nil && bucket.Import.Link == nil {
			buckets = append(buckets, bucket)
		}
	}
	imports, router := make([]Import, len(buckets)), register.NewClient(environment, blob.NewClient(environment))
	sched.ForEach(environment.Runtime, len(buckets), 32, func(index int) { imports[index] = inspectImport(environment, router, buckets[index]) })
	return imports, nil
}

func inspectImport(environment catalog.Environment, router register.Router, bucket *catalog.Bucket) Import {
	imported := bucket.Import
	described := Import{Bucket: bucket.Name, Endpoint: imported.Endpoint, SourceBucket: imported.SourceBucket, IsVerification: imported.IsDryRun}
	progress, err := importer.FetchProgress(environment, router, bucket)
	if err != nil {
		progress = &importer.Progress{LastError: "read the progress: " + err.Error()}
	}
	described.Progress = *progress
	switch {
	case imported.State == catalog.ImportFinished:
		described.State = ImportFinished
	case imported.State == catalog.ImportAborted:
		described.State = ImportAborted
	case progress.IsDone:
		described.State = ImportDone
	case imported.IsPaused:
		described.State = ImportPaused
	default:
		described.State = ImportRunning
	}
	return described
}
