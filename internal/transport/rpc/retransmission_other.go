//go:build !linux

package rpc

import "net"

func lowerRetransmissionTimeout(net.Conn) {}
