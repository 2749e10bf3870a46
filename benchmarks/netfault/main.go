// Command netfault drops packets of one process of a local cluster until it receives SIGINT or SIGTERM.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"ringstore/internal/tools/scenario/netfault"
)

const lossPercent = 10

var errUsage = errors.New("usage: netfault loss|inbound|outbound EXEMPT_PORT PID PEER_PID [PEER_PID]")

func main() {
	if err := injectFault(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func injectFault(arguments []string) error {
	if len(arguments) < 4 {
		return errUsage
	}
	var numbers []int
	for _, argument := range arguments[1:] {
		number, err := strconv.Atoi(argument)
		if err != nil {
			return errors.Join(err, errUsage)
		}
		numbers = append(numbers, number)
	}
	exemptPort, pid, peerPIDs := numbers[0], numbers[1], numbers[2:]
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch arguments[0] {
	case "loss":
		return netfault.LosePackets(ctx, pid, peerPIDs, lossPercent, exemptPort)
	case "inbound":
		return netfault.CutProcess(ctx, pid, netfault.Inbound, exemptPort)
	case "outbound":
		for _, peer := range peerPIDs {
			if err := netfault.PreparePeer(peer); err != nil {
				return err
			}
		}
		return netfault.CutProcess(ctx, pid, netfault.Outbound, exemptPort)
	}
	return errUsage
}
