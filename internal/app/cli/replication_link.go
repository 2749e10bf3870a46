package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/importer"
	"ringstore/internal/service/admin"
	"ringstore/internal/service/s3source"
	"ringstore/internal/transport/rpc"
)

// linkedSite is one site of `replication link`.
type linkedSite struct {
	*admin.Site
	// address is how the other site reaches this one.
	address       s3source.Address
	authorityPath string
	properties    s3source.Properties
	isEmpty       bool
}

// linkFlags holds the flags of `replication link`.
type linkFlags struct {
	primary, replica linkedSite
	concurrency      int
}

func newLinkCommand() *cobra.Command {
	var f linkFlags
	command := addPeerFlag(newAdminCommand("link BUCKET", "Replicate a bucket to an empty one, or change the addresses of its link", f.linkSites))
	command.Example = "  AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... PEER_ACCESS_KEY_ID=... PEER_SECRET_ACCESS_KEY=... \\\n" +
		"    ringstore replication link footage --endpoint https://s3.a.example --peer-endpoint https://s3.b.example --peer-config b/admin.toml"
	flags := command.Flags()
	flags.StringVar(&f.primary.address.Endpoint, "endpoint", "", "`URL` at which the other cluster's nodes reach the gateways of this one")
	flags.StringVar(&f.replica.address.Endpoint, "peer-endpoint", "", "`URL` at which this cluster's nodes reach the gateways of the other")
	flags.StringVar(&f.replica.address.Bucket, "peer-bucket", "", "`name` of the replica (default: the same)")
	flags.StringVar(&f.primary.authorityPath, "ca-file", "", "PEM `file` with the certificate authority of --endpoint (default: the system's)")
	flags.StringVar(&f.replica.authorityPath, "peer-ca-file", "", "the same `file` for --peer-endpoint")
	flags.BoolVar(&f.primary.address.AllowsWeakerEncryption, weakerEncryptionFlag, false, weakerEncryptionHelp)
	flags.IntVar(&f.concurrency, "concurrency", 256, "most `keys` in transfer during a backfill")
	return command
}

func formatIdentity(site *admin.Site) string { return site.Map.FormatBucketIdentity(site.Bucket.ID) }

// inspectBucket requires that the endpoint serves the bucket of client to the key in the variables with variablePrefix.
func (s *linkedSite) inspectBucket(ctx context.Context, client *admin.Client, name, variablePrefix string) (err error) {
	address := &s.address
	address.AccessKey, address.SecretKey = os.Getenv(variablePrefix+"_ACCESS_KEY_ID"), os.Getenv(variablePrefix+"_SECRET_ACCESS_KEY")
	if address.AccessKey == "" || address.SecretKey == "" {
		return newUsageError("set %[1]s_ACCESS_KEY_ID and %[1]s_SECRET_ACCESS_KEY to a key of the owner of bucket=%[2]q", variablePrefix, name)
	}
	if s.Site, err = client.OpenSite(ctx, name); err != nil {
		return err
	}
	address.Bucket, address.Region, address.Identity = name, s.Map.Region, formatIdentity(s.Site)
	if err := readAuthority(s.authorityPath, address); err != nil {
		return err
	}
	source, err := s3source.Open(*address)
	if err != nil {
		return newUsageError("%w", err)
	}
	if identity, err := source.SendChanges(nil); err != nil || string(identity) != formatIdentity(s.Site) {
		return fmt.Errorf("endpoint=%s must be a gateway of the ringstore cluster with bucket=%q, because no other store can be fenced: %w",
			address.Endpoint, name, cmp.Or(err, errors.New("it serves another bucket")))
	}
	if s.properties, err = source.Inspect(ctx); err != nil {
		return err
	}
	page, err := source.ListVersions("", importer.Marker{})
	s.isEmpty = len(page.Entries) == 0 && page.Next == importer.Marker{}
	return err
}

// canFollowPrimary reports whether s may be a replica under the link id. A site in the middle of a failback may have changes of its own,
// and stays fenced. If it is empty, those are the deletions in its queue.
func (s *linkedSite) canFollowPrimary(ctx context.Context, id string) (bool, error) {
	if s.Role() != admin.RoleFenced || !s.isEmpty || s.Bucket.Import.Link.ID != id {
		return s.isEmpty && s.Role() != admin.RolePrimary || s.Role() == admin.RoleReplica, nil
	}
	link, err := s.Inspect(ctx)
	if err == nil && link.Queue == nil {
		err = fmt.Errorf("read the backlog: %s", link.QueueError)
	}
	return err == nil && link.Queue.EventCount == 0 && !link.Queue.HasGap, err
}

// selectLinkID returns a new ID unless the sites are linked to each other.
func (f *linkFlags) selectLinkID() (string, error) {
	primary, replica := f.primary.Bucket.Import.FindLink(), f.replica.Bucket.Import.FindLink()
	areLinked := primary != nil && replica != nil && primary.ID == replica.ID
	switch {
	case formatIdentity(f.primary.Site) == formatIdentity(f.replica.Site):
		return "", errors.New("a bucket cannot be its own replica")
	case f.primary.properties.IsUnversioned || f.primary.properties.IsSuspended || f.replica.properties.IsSuspended:
		return "", errors.New("replication needs enabled versioning")
	// After a failover both sites are primaries, and the failback may need another key or endpoint.
	case primary != nil && !primary.IsPrimary || replica != nil && replica.IsPrimary && !areLinked:
		return "", errors.New("only one site is writable: run this command at the primary, or run `ringstore replication failback` first")
	case f.primary.Bucket.Import.IsOpen() && primary == nil:
		return "", errors.New("the bucket has an open import: finish it first")
	case areLinked:
		return primary.ID, nil
	case !f.replica.isEmpty:
		return "", fmt.Errorf("the replica bucket=%q is not empty", f.replica.Bucket.Name)
	}
	return rand.Text(), nil
}

func (f *linkFlags) makeChange(other *linkedSite, link catalog.Link) controlapi.ImportChange {
	return controlapi.ImportChange{MissingDocuments: listRequiredDocuments(f.primary.properties), Start: &catalog.Import{
		Endpoint: other.address.Endpoint, SourceBucket: other.address.Bucket, Credential: other.address.MakeCredential(),
		Concurrency: f.concurrency, IsPaused: true, Link: &link,
	}}
}

// releaseReplica follows cause, the failure to link the primary. It unlinks the new replica if that was a refusal, and returns an error.
func (f *linkFlags) releaseReplica(ctx context.Context, cause error) error {
	isRefused := rpc.GetCode(cause) == rpc.CodeInvalid || rpc.GetCode(cause) == rpc.CodeConflict
	if isRefused && f.replica.ApplyChange(ctx, controlapi.ImportChange{Finishes: true}) == nil {
		return cause
	}
	return fmt.Errorf("%w: bucket=%q of the other site is read-only until you repeat the command, or run `ringstore replication unlink` there",
		cause, f.replica.Bucket.Name)
}

func (f *linkFlags) linkSites(in *invocation) error {
	f.replica.address.AllowsWeakerEncryption = f.primary.address.AllowsWeakerEncryption
	if f.primary.address.Endpoint == "" || f.replica.address.Endpoint == "" {
		return newUsageError("pass --endpoint and --peer-endpoint")
	}
	peer, err := in.openPeer()
	if err != nil {
		return err
	}
	defer peer.Close()
	ctx, name := in.Context(), in.arguments[0]
	inspectionContext, cancel := context.WithTimeout(ctx, sourceInspectionTimeout)
	defer cancel()
	if err := f.primary.inspectBucket(inspectionContext, in.client, name, "AWS"); err != nil {
		return err
	}
	if err := f.replica.inspectBucket(inspectionContext, peer, cmp.Or(f.replica.address.Bucket, name), "PEER"); err != nil {
		return fmt.Errorf("other site: %w", err)
	}
	id, err := f.selectLinkID()
	if err != nil {
		return err
	}
	parity := cmp.Or(f.primary.Bucket.Import.FindLink(), &catalog.Link{}).TimestampParity
	isPeerPrimary := f.replica.Role() == admin.RolePrimary
	change := f.makeChange(&f.primary, catalog.Link{ID: id, TimestampParity: 1 - parity, IsPrimary: isPeerPrimary})
	change.Start.Link.BeganAsReplica = true
	startsBackfill, err := f.replica.canFollowPrimary(ctx, id)
	if err != nil {
		return fmt.Errorf("other site: %w", err)
	}
	change.Start.IsPaused = f.replica.Role() != admin.RoleReplica
	wasLinked := f.replica.Role() != ""
	if err := f.replica.ApplyChange(ctx, change); err != nil {
		return fmt.Errorf("other site: %w", err)
	}
	if err := f.primary.ApplyChange(ctx, f.makeChange(&f.replica, catalog.Link{ID: id, TimestampParity: parity, IsPrimary: true})); err != nil {
		if wasLinked {
			return err
		}
		return f.releaseReplica(ctx, err)
	}
	// The backfill follows the first event, so that no write falls between them.
	if startsBackfill {
		if err := f.replica.SetMode(ctx, controlapi.LinkMode{}); err != nil {
			return fmt.Errorf("other site: %w", err)
		}
	}
	return printMessage(in.Command, changeResult{IsApplied: true}, "Linked. `ringstore replication list` at the replica shows its backfill.")
}
