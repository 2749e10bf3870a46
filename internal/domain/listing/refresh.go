package listing

import (
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

// refreshEntry returns once the index durably holds the latest record of target. A page that shows more of a record than its entry does
// must call it first. Otherwise a failure could hide that change from later pages.
func (c *Client) refreshEntry(target object.Target) error {
	t := c.startTraversal(target.Bucket)
	t.refreshedName = target.Name
	_, err := t.scanItems(Query{Bucket: target.Bucket, Authorizer: target.Authorizer, Prefix: target.Name}, versionView, target.Name, 1)
	return err
}

// handleRefresh commits the latest record of the name request.From if the shard owns it.
func (s *Server) handleRefresh(peer rpc.Peer, request *scanRequest) (*scanReply, error) {
	if err := validateName(request.From); err != nil {
		return nil, err
	}
	target, err := s.openShard(peer, request.Address, request.Access)
	if err != nil {
		return nil, err
	}
	return target.refreshEntry(request.From)
}

// refreshEntry returns a reply without items, which resumes at name if a later shard owns it.
func (s *shard) refreshEntry(name string) (*scanReply, error) {
	if err := s.waitUntilReady(); err != nil {
		return nil, err
	}
	if lower := s.getHeader().Lower; name < lower {
		return nil, rpc.Errorf(rpc.CodeInvalid, "name=%q is below lower=%q of %v", name, lower, s.key)
	}
	if err := s.readHinted([]update{{Name: name}}); err != nil {
		return nil, err
	}
	contents, err := s.takeSnapshot()
	if err != nil {
		return nil, err
	}
	reply := &scanReply{Resume: endOfNames, Next: contents.header.Next}
	if name >= reply.Next.Name {
		reply.Resume = name
	}
	return reply, s.waitForCommit(contents.sequence)
}
