package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

func newEncryptionCommand() *cobra.Command {
	enable := newAdminCommand("enable RECOVERY_KEY_FILE", "Write a recovery key, and encrypt new objects and all S3 secret keys",
		func(in *invocation) error {
			return in.printMasterKeyID(in.client.EnableEncryption(in.Context(), in.arguments[0]))
		})
	var options admin.RotationOptions
	rotate := newAdminCommand("rotate RECOVERY_KEY_FILE", "Replace the master key, also a lost one, and the keys for new writes",
		func(in *invocation) error {
			options.RecoveryKeyPath = in.arguments[0]
			return in.printMasterKeyID(in.client.RotateMasterKey(in.Context(), options))
		})
	rotate.Flags().BoolVar(&options.IsNewRecoveryKey, "new-recovery-key", false,
		"change to another recovery key, and create its file if it is missing; keep the earlier ones too")
	rotate.Flags().StringSliceVar(&options.LostKeyIDs, "lost-key", nil,
		"stop reporting this missing master key of an earlier recovery key; its objects stay unreadable")
	return newGroupCommand("encryption", "Enable encryption at rest, and rotate or recover its keys", enable, rotate)
}

func (in *invocation) printMasterKeyID(id catalog.MasterKeyID, err error) error {
	if err != nil {
		return err
	}
	return printMessage(in.Command, map[string]any{"master_key_id": id.String(), "recovery_key": in.arguments[0]},
		fmt.Sprintf("New writes use master key %v.\n%s", id, describeRecoveryKey(in.arguments[0])))
}

func describeRecoveryKey(path string) string {
	return fmt.Sprintf("Move %s offline and keep it: if the controllers' hosts are lost, nothing else decrypts the data.", path)
}

func describeEncryption(status *controlapi.Status) string {
	switch {
	case status.MasterKeyID != "":
		return "on, master key " + status.MasterKeyID
	case status.Revision == 0:
		return "unknown"
	}
	return "off; run `ringstore encryption enable RECOVERY_KEY_FILE`"
}
