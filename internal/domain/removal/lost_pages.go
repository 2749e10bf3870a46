package removal

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

const (
	// ReasonLostPage is for a page whose loss an administrator has accepted.
	ReasonLostPage Reason = "lost-page"
	// dropTimeout bounds the time from the confirmation to the update, and so the age of the evidence.
	dropTimeout = time.Minute
)

// ListLostPages reads every copy of the pages of key. It requires the administrator's role.
func (c Client) ListLostPages(key catalog.Key) ([]LostPage, error) {
	if err := c.Environment.Maps.Current().ClusterVersion.CheckMinimum(); err != nil {
		return nil, err
	}
	reply, err := jobs.CallNode(jobs.Client(c), lostPagesMethod, &lostPagesRequest{Key: key}, jobs.StepTimeout)
	if err != nil {
		return nil, err
	}
	return reply.Pages, nil
}

// DropLostPages removes pages, a result of ListLostPages, from the record of key, provided that all are still lost.
func (c Client) DropLostPages(key catalog.Key, pages []LostPage) error {
	request := &lostPagesRequest{Key: key, Deadline: c.Environment.Maps.ReferenceTime().Add(dropTimeout).UnixMilli()}
	for _, page := range pages {
		request.Accepted = append(request.Accepted, page.ID)
	}
	_, err := jobs.CallNode(jobs.Client(c), lostPagesMethod, request, jobs.StepTimeout)
	return err
}

func (s *Server) handleLostPages(caller rpc.Peer, request *lostPagesRequest) (*lostPagesReply, error) {
	lost, err := s.findLostPages(request.Key)
	if err != nil || len(request.Accepted) == 0 {
		return &lostPagesReply{Pages: lost}, err
	}
	var entries []Entry
	for _, id := range request.Accepted {
		index := slices.IndexFunc(lost, func(page LostPage) bool { return page.ID == id })
		if index < 0 {
			return nil, rpc.Errorf(rpc.CodeConflict, "page=%x of key=%v is not proved to be lost", id, request.Key)
		}
		entries = append(entries, Entry{
			Action: ActionRemoved, Reason: ReasonLostPage, Key: request.Key, Blob: id,
			Detail: fmt.Sprintf("%d %s, accepted by %v", lost[index].EntryCount, lost[index].Contents, caller),
		})
	}
	if err := s.Objects.DropPages(request.Key, request.Accepted, request.Deadline); err != nil {
		return nil, fmt.Errorf("drop pages of key=%v: %w", request.Key, err)
	}
	s.writeLog(entries)
	return &lostPagesReply{}, nil
}

func (s *Server) findLostPages(key catalog.Key) (lost []LostPage, err error) {
	m := s.Maps.Current()
	placement, err := m.Locate(key)
	if err == nil {
		err = checkOwner(m, placement.Partition, key)
	}
	if err != nil {
		return nil, err
	}
	pages, err := s.Objects.ListPages(key)
	if err != nil {
		return nil, fmt.Errorf("read key=%v: %w", key, err)
	}
	references := make([]blob.Reference, len(pages))
	for index, page := range pages {
		references[index] = blob.Reference{Owner: key, Ref: page.Blob}
	}
	for index, status := range s.Blobs.Survey(placement, references, blob.SurveyOptions(repair.ReadContents)) {
		if inspected := (repair.Object{Blobs: []*blob.Status{status}}); inspected.ComputeHealth(m) != repair.Lost {
			continue
		}
		// A read can also combine the intact blocks of corrupt copies.
		page := pages[index]
		if _, err := s.Blobs.ReadAll(key, page.Blob, nil); err != nil {
			lost = append(lost, LostPage{ID: page.Blob.ID, Contents: page.Contents, EntryCount: page.EntryCount, ByteCount: page.ByteCount})
		}
	}
	return lost, nil
}
