package object

import (
	"slices"

	"ringstore/internal/catalog"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
)

func newNoSuchUploadError(id catalog.UploadID) *Error {
	return newError(CodeNoSuchUpload, "upload_id=%x does not exist, or was completed or aborted", id)
}

func (u *update) createUpload() error {
	upload := *u.command.CreateUpload
	if err := u.checkNewLock(upload.Attributes.Lock); err != nil {
		return err
	}
	if len(u.value.Uploads) >= maxUploadCount || sumSizes(u.value.Uploads) >= maxUploadsSize {
		return newError(CodeInvalidRequest, "the key has %d open multipart uploads (limit: %d uploads, %d bytes of metadata); complete or abort one",
			len(u.value.Uploads), maxUploadCount, maxUploadsSize)
	}
	upload.Timestamp = u.issueTimestamp()
	u.value.Uploads = append(u.value.Uploads, upload)
	return nil
}

// closeUpload is final: the ID of an upload is random, and the write that opened it applies once.
func (u *update) closeUpload(id catalog.UploadID) (openUpload, error) {
	index := u.value.findUploadIndex(id)
	if index < 0 {
		return openUpload{}, newNoSuchUploadError(id)
	}
	upload := u.value.Uploads[index]
	u.value.Uploads, u.retiresUnlisted = slices.Delete(u.value.Uploads, index, index+1), true
	return upload, nil
}

func (u *update) abortUpload() error {
	u.freesSpace = true
	_, err := u.closeUpload(u.command.AbortUpload.ID)
	return err
}

func (u *update) countPart() error {
	request := u.command.CountPart
	index := u.value.findUploadIndex(request.Upload)
	if index < 0 {
		return newNoSuchUploadError(request.Upload)
	}
	u.value.Uploads[index].PartByteCount += request.Size
	return nil
}

// putPart retires no blob: a CompleteUpload that read the previous part may still commit.
func (u *update) putPart() (*register.State, error) {
	stored := *u.command.PutPart
	if _, partNumber := u.input.Key.Part(); stored.Number != int(partNumber) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "part_number=%d does not match key=%v", stored.Number, u.input.Key)
	}
	stored.Timestamp = u.issueTimestamp()
	return &register.State{Value: encode(&stored)}, nil
}
